package reprise

import (
	"bytes"
	"fmt"
	"reflect"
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

// Map stores values by key under shared and exclusive locks, which are held until the transaction ends.
// Waiters are served in order, and get [ErrLockTimeout] at the lock timeout, or earlier to end a deadlock.
// Reads by clients never wait for a lock.
type Map[Key MapKey, Value any] struct {
	name        string
	lockTimeout time.Duration
	codec       execution.Codec[Value]
}

// NewMap declares a map. Call it in the initializer of a package-level variable.
func NewMap[Key MapKey, Value any](name string) Map[Key, Value] {
	execution.DeclareName(keyspace.Map, name)
	return Map[Key, Value]{name: name, lockTimeout: DefaultLockTimeout, codec: execution.NewCodec[Value]()}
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

// GetUnlocked returns the committed value at key, without this transaction's own writes. It takes no
// lock, so the value may change before the commit. It returns [ErrUndecodableValue].
func (m Map[Key, Value]) GetUnlocked(tx *Tx, key Key) (value Value, found bool, err error) {
	address := m.buildAddress(tx, key)
	choice := tx.execution.AwaitChoice(&programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_READ, Address: address})
	return m.decodeValue(tx, key, address, choice.Value)
}

// Set takes an exclusive lock and stores value at key at commit. Fields of the stored value that Value does not
// declare are kept, because another deployment may have written them; call [Map.Delete] first to remove them.
//
// It returns [ErrLockTimeout]. It returns [ErrUndecodableValue] and stores nothing if value changes an element of a
// slice that has such fields, because they might belong to no element of value, if a pointer that was read elsewhere would
// get those of the object that it replaces, or if the stored value has fields and does not decode as Value.
func (m Map[Key, Value]) Set(tx *Tx, key Key, value Value) error {
	updated := m.codec.EncodeDecodablePayload(tx.execution, "map value", &value)
	address := m.buildAddress(tx, key)
	stored, err := m.lockEntry(tx, key, address, true)
	if err != nil {
		return err
	}
	data, err := payload.KeepUnknownFields[Value](stored, updated)
	if err == nil && !bytes.Equal(data, updated) {
		err = payload.CheckPointers(tx.execution.GetPointerOrigins(), address, data, value)
	}
	if err != nil {
		return m.newUndecodableError(key, err)
	}
	tx.execution.RequireNoError(execution.CheckPayloadSize("map value", data))
	tx.execution.Write(address, data)
	return nil
}

// Delete takes an exclusive lock and removes key at commit. It returns [ErrLockTimeout].
func (m Map[Key, Value]) Delete(tx *Tx, key Key) error {
	address := m.buildAddress(tx, key)
	_, err := m.lockEntry(tx, key, address, true)
	if err == nil {
		tx.execution.Write(address, nil)
	}
	return err
}

func (m Map[Key, Value]) getLocked(tx *Tx, key Key, exclusive bool) (value Value, found bool, err error) {
	address := m.buildAddress(tx, key)
	data, err := m.lockEntry(tx, key, address, exclusive)
	if err != nil {
		return value, false, err
	}
	return m.decodeValue(tx, key, address, data)
}

func (m Map[Key, Value]) lockEntry(tx *Tx, key Key, address []byte, exclusive bool) ([]byte, error) {
	data, granted, detail := tx.execution.LockEntry(address, exclusive, tx.convertDuration("lock timeout", m.lockTimeout))
	if detail != "" {
		return nil, fmt.Errorf("%s: key %q: %w: %s", m.name, formatMapKey(key), ErrLockTimeout, detail)
	}
	if !granted {
		return nil, fmt.Errorf("%s: key %q: %w after %v", m.name, formatMapKey(key), ErrLockTimeout, m.lockTimeout)
	}
	return data, nil
}

func (m Map[Key, Value]) decodeValue(tx *Tx, key Key, address, data []byte) (value Value, found bool, err error) {
	if len(data) == 0 {
		return value, false, nil
	}
	decoded, err := m.codec.DecodeUnvalidated(data, tx.execution.GetStringArena())
	execution.RecordReading(tx.execution, execution.MapValue, m.name, data, decoded, err)
	if err != nil {
		return value, false, m.newUndecodableError(key, err)
	}
	payload.RecordPointers(tx.execution.GetPointerOrigins(), address, data, decoded)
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
