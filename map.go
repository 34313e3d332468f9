package reprise

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// DefaultLockTimeout is the lock timeout of a map without [Map.WithLockTimeout].
const DefaultLockTimeout = time.Minute

// MapKey lists the key types of a [Map]. Clients address an integer key by its decimal form.
type MapKey interface {
	~string | ~int | ~int32 | ~int64 | ~uint | ~uint32 | ~uint64
}

// UnknownFields keeps the fields of a stored map value that another release has added. Embed it, without a tag, in
// each struct of a map's value type:
//
//	type Customer struct {
//		Name string
//		reprise.UnknownFields
//	}
//
// A read from a [Map] fills it, assignments copy it with its struct, and [Map.Set] stores it. It has no effect on
// inputs, messages, requests and results, or within a type that has its own JSON or text methods.
type UnknownFields = payload.UnknownFields

// declaration makes the types that embed it a reprisetest.Declaration.
type declaration = execution.Declaration

// Map stores values by key under shared and exclusive locks, which are held until the transaction ends.
// Waiters are served in order, and get [ErrLockTimeout] at the lock timeout, or earlier to end a deadlock.
// Reads by clients never wait for a lock.
//
// In a deadlock, each transaction of a cycle waits, in any branch, for a lock that the next one holds. The wait with the
// earliest timeout fails. A cycle that involves an unreachable group ends by its timeouts.
type Map[Key MapKey, Value any] struct {
	*declaration
	name        string
	lockTimeout time.Duration
	codec       execution.Codec[Value]
}

// NewMap declares a map. Call it in the initializer of a package-level variable.
func NewMap[Key MapKey, Value any](name string) Map[Key, Value] {
	return Map[Key, Value]{execution.DeclareMap[Value](name), name, DefaultLockTimeout, execution.NewCodec[Value]()}
}

// GetName returns the name under which clients read the map.
func (m Map[Key, Value]) GetName() string { return m.name }

// WithLockTimeout returns a handle to the same map that waits for a lock for at most timeout.
func (m Map[Key, Value]) WithLockTimeout(timeout time.Duration) Map[Key, Value] {
	m.lockTimeout = timeout
	return m
}

// Get takes a shared lock and returns the value at key, including this transaction's own writes.
// It returns [ErrLockTimeout] or [ErrUndecodableValue].
func (m Map[Key, Value]) Get(tx *Tx, key Key) (value Value, found bool, err error) {
	return m.getLocked(tx, key, false)
}

// GetForUpdate is like [Map.Get], but takes an exclusive lock. Use it before [Map.Set]: two transactions
// that both upgrade a shared lock deadlock, and one of them gets [ErrLockTimeout].
func (m Map[Key, Value]) GetForUpdate(tx *Tx, key Key) (value Value, found bool, err error) {
	return m.getLocked(tx, key, true)
}

// GetMany is like [Map.Get] for several keys, but requests their locks together, so it waits only for the slowest.
// The result has the keys that exist. After an error, the locks that were granted remain.
func (m Map[Key, Value]) GetMany(tx *Tx, keys ...Key) (map[Key]Value, error) {
	return m.getManyLocked(tx, keys, false)
}

// GetManyForUpdate is like [Map.GetMany], but takes exclusive locks, so that [Map.Set] and [Map.Delete] of these keys
// do not wait. Calls that share several keys can deadlock; lock such keys one at a time, in a fixed order.
func (m Map[Key, Value]) GetManyForUpdate(tx *Tx, keys ...Key) (map[Key]Value, error) {
	return m.getManyLocked(tx, keys, true)
}

// GetUnlocked returns the committed value at key, without this transaction's own writes. It takes no
// lock, so the value may change before the commit. It returns [ErrUndecodableValue].
func (m Map[Key, Value]) GetUnlocked(tx *Tx, key Key) (value Value, found bool, err error) {
	address := m.buildAddress(tx, key)
	choice := tx.execution.AwaitChoice(&programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_READ, Address: address})
	return m.decodeValue(tx, key, choice.Value)
}

// Set takes an exclusive lock and stores exactly value at key at commit.
//
// If the stored value has a field that Value neither declares nor keeps in [UnknownFields], the transaction is held
// until it migrates to a deployment that does. Call [Map.Delete] first to permit that loss.
//
// Set returns [ErrLockTimeout]. It returns [ErrUndecodableValue] and stores nothing if the stored value has fields and
// does not decode as Value.
func (m Map[Key, Value]) Set(tx *Tx, key Key, value Value) error {
	data := m.codec.EncodeMapValue(tx.execution, &value)
	address := m.buildAddress(tx, key)
	if err := m.lockEntries(tx, true, address); err != nil {
		return err
	}
	path, err := m.codec.FindDroppedField(tx.execution.GetLockedValue(address))
	if err != nil {
		return m.newUndecodableError(key, err)
	}
	if path != "" {
		tx.execution.HoldForMigration(fmt.Sprintf("a Set that would drop the stored field %q of %s[%q]; "+
			"declare the field or embed reprise.UnknownFields, and migrate", payload.Abbreviate(path), m.name, formatMapKey(key)))
	}
	tx.execution.Write(address, data)
	return nil
}

// Delete takes an exclusive lock and removes key at commit. It returns [ErrLockTimeout].
func (m Map[Key, Value]) Delete(tx *Tx, key Key) error {
	address := m.buildAddress(tx, key)
	err := m.lockEntries(tx, true, address)
	if err == nil {
		tx.execution.Write(address, nil)
	}
	return err
}

func (m Map[Key, Value]) getLocked(tx *Tx, key Key, exclusive bool) (value Value, found bool, err error) {
	address := m.buildAddress(tx, key)
	if err := m.lockEntries(tx, exclusive, address); err != nil {
		return value, false, err
	}
	return m.decodeValue(tx, key, tx.execution.GetLockedValue(address))
}

func (m Map[Key, Value]) getManyLocked(tx *Tx, keys []Key, exclusive bool) (map[Key]Value, error) {
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	addresses := make([][]byte, len(keys))
	for index, key := range keys {
		addresses[index] = m.buildAddress(tx, key)
	}
	if err := m.lockEntries(tx, exclusive, addresses...); err != nil {
		return nil, err
	}
	values := make(map[Key]Value, len(keys))
	for index, key := range keys {
		value, found, err := m.decodeValue(tx, key, tx.execution.GetLockedValue(addresses[index]))
		if err != nil {
			return nil, err
		}
		if found {
			values[key] = value
		}
	}
	return values, nil
}

func (m Map[Key, Value]) lockEntries(tx *Tx, exclusive bool, addresses ...[]byte) error {
	refusedAddress, detail := tx.execution.LockEntries(addresses, exclusive, tx.convertDuration("lock timeout", m.lockTimeout))
	if refusedAddress == nil {
		return nil
	}
	_, key := keyspace.SplitAddress(refusedAddress)
	if detail != "" {
		return fmt.Errorf("%s: key %q: %w: %s", m.name, key[0], ErrLockTimeout, detail)
	}
	return fmt.Errorf("%s: key %q: %w after %v", m.name, key[0], ErrLockTimeout, m.lockTimeout)
}

func (m Map[Key, Value]) decodeValue(tx *Tx, key Key, data []byte) (value Value, found bool, err error) {
	if len(data) == 0 {
		return value, false, nil
	}
	decoded, err := m.codec.DecodeUnvalidated(data, tx.execution.GetStringArena())
	execution.RecordReading(tx.execution, execution.MapValue, m.name, data, decoded, err)
	if err != nil {
		return value, false, m.newUndecodableError(key, err)
	}
	return decoded, true, nil
}

func (m Map[Key, Value]) newUndecodableError(key Key, cause error) error {
	return fmt.Errorf("%s: key %q: %w: %w", m.name, formatMapKey(key), ErrUndecodableValue, cause)
}

func (m Map[Key, Value]) buildAddress(tx *Tx, key Key) []byte {
	text := formatMapKey(key)
	tx.execution.RequireNoError(execution.CheckKey(m.name, text))
	return tx.execution.BuildAddress(keyspace.Map, m.name, text)
}

// formatMapKey ignores a String method of the key, so that adding one does not move stored entries.
func formatMapKey[Key MapKey](key Key) string {
	switch value := reflect.ValueOf(key); {
	case value.CanInt():
		return strconv.FormatInt(value.Int(), 10)
	case value.CanUint():
		return strconv.FormatUint(value.Uint(), 10)
	default:
		return value.String()
	}
}
