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

// lockRequest is a call of LockEntries that waits for its operations, whose IDs are consecutive.
type lockRequest struct {
	firstID      uint32
	addresses    [][]byte
	isExclusive  bool
	pendingCount int
}

// LockEntries requests the locks of the distinct addresses together, except those that the transaction holds. timeout is in
// microseconds. The first refusal cancels the other requests; its detail is empty for a timeout, and otherwise names the cause.
func (e *Execution) LockEntries(addresses [][]byte, isExclusive bool, timeout int64) (refusedAddress []byte, detail string) {
	e.requireActive()
	request := &lockRequest{firstID: uint32(len(e.operations)), isExclusive: isExclusive}
	for _, address := range addresses {
		if entry := e.effects.lockedEntries[string(address)]; entry == nil || isExclusive && !entry.exclusive {
			request.addresses, request.pendingCount = append(request.addresses, address), request.pendingCount+1
			e.issueOperation(&programpb.Operation{
				Kind: programpb.OperationKind_OPERATION_KIND_LOCK, Address: address, Exclusive: isExclusive, Timeout: timeout,
			}, e.current)
		}
	}
	if request.pendingCount > 0 {
		e.current.lockRequest = request
		e.blockBranch()
	}
	if choice := &e.workspace.choice; request.pendingCount > 0 {
		return request.addresses[choice.Operation-request.firstID], choice.Detail
	}
	return nil, ""
}

// receiveLock passes the present choice to request, and reports whether that has ended.
func (e *Execution) receiveLock(request *lockRequest) bool {
	choice := &e.workspace.choice
	if choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
		return true
	}
	// Another branch may have locked and written the entry in the meantime.
	address := string(request.addresses[choice.Operation-request.firstID])
	entry := e.effects.lockedEntries[address]
	if entry == nil {
		if e.effects.lockedEntries == nil {
			e.effects.lockedEntries = map[string]*lockedEntry{}
		}
		entry = &lockedEntry{value: choice.Value}
		e.effects.lockedEntries[address] = entry
	}
	entry.exclusive = entry.exclusive || request.isExclusive
	request.pendingCount--
	return request.pendingCount == 0
}

// GetLockedValue returns the value of an entry that LockEntries has locked, including the transaction's own writes.
func (e *Execution) GetLockedValue(address []byte) []byte {
	return e.effects.lockedEntries[string(address)].value
}

// Write replaces the value of an entry that LockEntries has locked exclusively. An empty value deletes.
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
