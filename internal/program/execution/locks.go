package execution

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// lockedEntry is a map entry that the transaction has locked.
type lockedEntry struct {
	exclusive bool
	// value is what the transaction sees. It is empty if the entry is absent.
	value []byte
	// write is nil until the first write.
	write *programpb.Effect
}

// LockEntry locks the map entry at address unless the transaction already holds a sufficient lock, and
// returns its value including the transaction's own writes. timeout is in microseconds. If the lock is
// refused, detail is empty for a timeout, and otherwise names the cause.
func (e *Execution) LockEntry(address []byte, exclusive bool, timeout int64) (value []byte, granted bool, detail string) {
	e.requireActive()
	if entry := e.effects.lockedEntries[string(address)]; entry != nil && (entry.exclusive || !exclusive) {
		return entry.value, true, ""
	}
	choice := e.AwaitChoice(&programpb.Operation{
		Kind: programpb.OperationKind_OPERATION_KIND_LOCK, Address: address, Exclusive: exclusive, Timeout: timeout,
	})
	if choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
		return nil, false, choice.Detail
	}
	// Another branch may have locked and written the entry in the meantime.
	entry := e.effects.lockedEntries[string(address)]
	if entry == nil {
		if e.effects.lockedEntries == nil {
			e.effects.lockedEntries = map[string]*lockedEntry{}
		}
		entry = &lockedEntry{value: choice.Value}
		e.effects.lockedEntries[string(address)] = entry
	}
	entry.exclusive = entry.exclusive || exclusive
	return entry.value, true, ""
}

// Write replaces the value of an entry that Lock has granted exclusively. An empty value deletes.
func (e *Execution) Write(address, value []byte) {
	e.requireActive()
	entry := e.effects.lockedEntries[string(address)]
	if entry.write == nil {
		entry.write = &programpb.Effect{Kind: programpb.EffectKind_EFFECT_KIND_WRITE, Address: address}
		e.AddEffect(entry.write)
	}
	e.addBufferedBytes(len(value) - len(entry.write.Value))
	entry.value, entry.write.Value = value, value
}

// HoldForMigration ends the step without progress, so that the transaction continues on another deployment.
func (e *Execution) HoldForMigration(diagnostic string) {
	e.requireActive()
	e.state, e.diagnostic = stateHeld, truncateMessage(diagnostic)
	e.cancelPendingOperations()
	panic(unwinding{})
}
