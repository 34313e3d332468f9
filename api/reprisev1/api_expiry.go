package reprisev1

// ExpiredResult is Payload.Cbor in the result of a commit whose retention period has passed. It is malformed CBOR, so
// a client that ignores Transaction.Expired gets a decoding error instead of a zero value.
const ExpiredResult = "\xff"

// MarkExpired sets Expired in a finished transaction, and replaces its details for clients that ignore that field.
func (x *Transaction) MarkExpired() {
	x.Expired = true
	if x.ErrorCode == "" {
		x.Result = &Payload{Cbor: []byte(ExpiredResult)}
	} else {
		x.ErrorMessage = "the error message is past the retention period"
	}
}
