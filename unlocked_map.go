package reprise

import "github.com/gendry-freight/reprise/internal/program/execution"

// UnlockedMap stores values by key without locks, so any number of transactions can write one key at the same time. Use it
// for writes that do not depend on the old value, such as the last position of a vessel. Clients read it like a [Map].
//
// Writes take effect at commit, with the transaction's other effects. A key has the value of the write with the highest
// commit timestamp, or among equal timestamps the highest transaction ID in bytewise order. A transaction that starts after
// another's commit was reported is later in that order.
//
// A cluster refuses a deployment that would make one name both a Map and an UnlockedMap.
type UnlockedMap[Key MapKey, Value any] struct {
	*declaration
	entries Map[Key, Value]
}

// NewUnlockedMap declares a map without locks. Call it in the initializer of a package-level variable.
func NewUnlockedMap[Key MapKey, Value any](name string) UnlockedMap[Key, Value] {
	return UnlockedMap[Key, Value]{execution.DeclareUnlockedMap(name), Map[Key, Value]{name: name, codec: execution.NewCodec[Value]()}}
}

// GetName returns the name under which clients read the map.
func (m UnlockedMap[Key, Value]) GetName() string { return m.entries.name }

// Get returns the committed value at key, without this transaction's own writes. The value may change before the
// commit. It returns [ErrUndecodableValue].
func (m UnlockedMap[Key, Value]) Get(tx *Tx, key Key) (value Value, found bool, err error) {
	return m.entries.GetUnlocked(tx, key)
}

// Set stores exactly value at key at commit. It does not read the old value, so it keeps none of its fields.
func (m UnlockedMap[Key, Value]) Set(tx *Tx, key Key, value Value) {
	data := m.entries.codec.EncodeMapValue(tx.execution, &value)
	tx.execution.WriteWithoutLock(m.entries.buildAddress(tx, key), data)
}

// Delete removes key at commit.
func (m UnlockedMap[Key, Value]) Delete(tx *Tx, key Key) {
	tx.execution.WriteWithoutLock(m.entries.buildAddress(tx, key), nil)
}
