package attestation

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

// OutputGate holds back whatever the leader derives from applied state, until a peer has had the same state hash
// after that entry or a later one. The hash includes a chain over the outputs of all earlier entries. One peer
// suffices, because two replicas are damaged only independently, and then differently.
//
// After RequireLoggedConfirmations, the log must also have that hash, so that every later replay is compared with it.
type OutputGate struct {
	getDataHash func() uint64
	// maxBufferedCount covers every follower at every unapplied entry.
	maxBufferedCount int
	isClosed         bool
	// isTracking is set from the leader's first entry, whose confirmation covers the inherited state, to StopTracking.
	isTracking bool
	// unconfirmed is in order of index. buffered holds confirmations of entries that are not yet applied here.
	unconfirmed, buffered        []indexedHash
	appliedIndex, confirmedIndex uint64
	// dataHash is the hash of the data store at appliedIndex.
	dataHash uint64
	waiters  fifo.Queue[outputWaiter]
	// unlogged is the latest confirmation that ProposeConfirmation has not passed on, or zero.
	unlogged    Confirmation
	requiresLog bool
	// deferred is the latest confirmation that has matched while isPaused was set.
	isPaused bool
	deferred indexedHash
}

type indexedHash struct {
	index, hash uint64
}

type outputWaiter struct {
	index uint64
	done  func(isConfirmed bool)
}

// NewOutputGate returns the gate for one term of a leader that proposes at most maxUnappliedEntries ahead.
// getDataHash returns the present hash of the data store.
func NewOutputGate(maxUnappliedEntries int, getDataHash func() uint64) *OutputGate {
	return &OutputGate{getDataHash: getDataHash, maxBufferedCount: platform.GroupSize * maxUnappliedEntries}
}

// AwaitConfirmation calls done with true once a peer has confirmed the present state, which may be at once, or
// with false if the term ends first. The calls keep their order. The state may have advanced by then, so the caller
// derives its output beforehand.
func (g *OutputGate) AwaitConfirmation(done func(isConfirmed bool)) {
	requiredIndex := g.appliedIndex
	if !g.isTracking || g.getDataHash() != g.dataHash {
		// Only the next entry's hash covers data that has changed outside Apply.
		requiredIndex++
	}
	switch {
	case requiredIndex <= g.confirmedIndex && g.waiters.Len() == 0:
		done(true)
	case g.isClosed:
		done(false)
	default:
		g.waiters.Push(outputWaiter{requiredIndex, done})
	}
}

// IsConfirmed reports whether a peer has confirmed the state after the entry at index, or a later one. The index zero
// stands for the inherited state.
func (g *OutputGate) IsConfirmed(index uint64) bool {
	return g.confirmedIndex >= max(index, 1)
}

// RunIfConfirmed is AwaitConfirmation for an output that the next leader produces again.
func (g *OutputGate) RunIfConfirmed(done func()) {
	g.AwaitConfirmation(func(isConfirmed bool) {
		if isConfirmed {
			done()
		}
	})
}

// HandleApplied must be called for each applied entry, before any output is derived from it.
func (g *OutputGate) HandleApplied(index, stateHash uint64) {
	g.isTracking, g.appliedIndex, g.dataHash = true, index, g.getDataHash()
	g.unconfirmed = append(g.unconfirmed, indexedHash{index: index, hash: stateHash})
	buffered := g.buffered
	g.buffered = nil
	for _, confirmation := range buffered {
		g.addConfirmation(confirmation)
	}
}

// ReceiveConfirmation handles the state hash that another replica of the group had after the entry at index.
func (g *OutputGate) ReceiveConfirmation(index, stateHash uint64) {
	g.addConfirmation(indexedHash{index: index, hash: stateHash})
}

func (g *OutputGate) addConfirmation(confirmation indexedHash) {
	if confirmation.index > g.appliedIndex && len(g.buffered) < g.maxBufferedCount {
		g.buffered = append(g.buffered, confirmation)
	}
	position, exists := slices.BinarySearchFunc(g.unconfirmed, confirmation, func(a, b indexedHash) int {
		return cmp.Compare(a.index, b.index)
	})
	if !exists || g.unconfirmed[position].hash != confirmation.hash {
		return
	}
	if g.isPaused {
		if confirmation.index > g.deferred.index {
			g.deferred = confirmation
		}
		return
	}
	g.unconfirmed = slices.Delete(g.unconfirmed, 0, position+1)
	if g.requiresLog {
		g.unlogged = Confirmation{confirmation.index, confirmation.hash}
	} else {
		g.ReleaseOutputs(confirmation.index)
	}
}

// PauseConfirmations defers all further confirmations until ResumeConfirmations.
func (g *OutputGate) PauseConfirmations() { g.isPaused = true }

// ResumeConfirmations has no effect unless the confirmations are paused.
func (g *OutputGate) ResumeConfirmations() {
	if g.isPaused {
		g.isPaused = false
		g.addConfirmation(g.deferred)
	}
}

// RequireLoggedConfirmations makes the caller responsible for ProposeConfirmation, and for ReleaseOutputs at each
// applied confirmation entry.
func (g *OutputGate) RequireLoggedConfirmations() { g.requiresLog = true }

// ProposeConfirmation passes the entry of a new confirmation to propose. After an error, the next call tries again.
func (g *OutputGate) ProposeConfirmation(propose func(data []byte) error) {
	if g.unlogged.Index != 0 && propose(g.unlogged.EncodeEntry()) == nil {
		g.unlogged = Confirmation{}
	}
}

// ReleaseOutputs marks the state after the entry at index as confirmed.
func (g *OutputGate) ReleaseOutputs(index uint64) {
	g.confirmedIndex = index
	for g.waiters.Len() > 0 && g.waiters.Peek().index <= index {
		g.waiters.Pop().done(true)
	}
}

// Close refuses the outputs that wait, and all later ones whose state is not yet confirmed.
func (g *OutputGate) Close() {
	g.isClosed = true
	for g.waiters.Len() > 0 {
		g.waiters.Pop().done(false)
	}
}

// StopTracking follows Close, once the leader has produced its last output. A query that is still running may then
// see later entries, which nobody confirms to this gate, so AwaitConfirmation refuses it.
func (g *OutputGate) StopTracking() { g.isTracking = false }
