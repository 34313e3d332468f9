package core

// Reference identifies a transaction in any group: its number above HomeBits, and its home below.
type Reference = uint64

const HomeBits = 12

// NewReference combines a transaction's home and number.
func NewReference(home int, number uint64) Reference { return number<<HomeBits | uint64(home) }

// SplitReference reverses NewReference.
func SplitReference(r Reference) (home int, number uint64) {
	return int(r & (1<<HomeBits - 1)), r >> HomeBits
}

// TransactionReference identifies a transaction in any group.
type TransactionReference struct {
	Home   int
	Number uint64
}

// NewTransactionReference is SplitReference for callers outside the engine.
func NewTransactionReference(r Reference) TransactionReference {
	home, number := SplitReference(r)
	return TransactionReference{home, number}
}
