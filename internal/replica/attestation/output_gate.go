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
// Only a read-only request leaves without that, because nothing depends on it until its reply is logged.
// Followers apply entries before the leader does, so a hash on which a majority agrees is logged without waiting for the
// leader's. It releases the outputs once the leader has had it too.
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
	// matchedIndex is the last entry after which a peer has had the same hash. It may be ahead of confirmedIndex.
	matchedIndex uint64
	requests     []requestWaiter
	// unlogged is the latest confirmation that has not been proposed, or zero.
	unlogged    Confirmation
	requiresLog bool
	// lastChosenIndex is the Index of the latest confirmation that has been in unlogged.
	lastChosenIndex uint64
	// votes holds the followers' hashes of entries after appliedIndex and lastChosenIndex.
	votes []hashVote
	// logged holds the committed confirmations that have not yet released their outputs.
	logged fifo.Queue[Confirmation]
	// deferred is the latest confirmation that has matched while isPaused was set.
	isPaused bool
	deferred indexedHash
}

type indexedHash struct {
	index, hash uint64
}

type hashVote struct {
	indexedHash
	slots slotSet
}

type outputWaiter struct {
	index uint64
	done  func(isConfirmed bool)
}

type requestWaiter struct {
	index      uint64
	isReadOnly bool
	send       func()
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

// ReleaseRequest calls send once a request that follows from the entry at index may leave, unless the term ends first.
// It waits for no later entry. The index zero stands for the inherited state. send must not call the gate.
func (g *OutputGate) ReleaseRequest(index uint64, isReadOnly bool, send func()) {
	if waiter := (requestWaiter{max(index, 1), isReadOnly, send}); !g.trySendRequest(waiter) && !g.isClosed {
		g.requests = append(g.requests, waiter)
	}
}

func (g *OutputGate) trySendRequest(waiter requestWaiter) (isSent bool) {
	isSent = waiter.index <= g.confirmedIndex || waiter.isReadOnly && waiter.index <= g.matchedIndex
	if isSent {
		waiter.send()
	}
	return isSent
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
	g.releaseLoggedOutputs()
}

// ReceiveConfirmation handles the state hash that another replica of the group had after the entry at index.
func (g *OutputGate) ReceiveConfirmation(index, stateHash uint64) {
	g.addConfirmation(indexedHash{index: index, hash: stateHash})
}

func (g *OutputGate) addConfirmation(confirmation indexedHash) {
	if confirmation.index > g.appliedIndex && len(g.buffered) < g.maxBufferedCount {
		g.buffered = append(g.buffered, confirmation)
	}
	if confirmation.index <= g.matchedIndex || !g.hasOwnHash(confirmation) {
		return
	}
	if g.isPaused {
		if confirmation.index > g.deferred.index {
			g.deferred = confirmation
		}
		return
	}
	g.matchedIndex = confirmation.index
	if g.requiresLog {
		g.chooseConfirmation(confirmation)
		g.requests = slices.DeleteFunc(g.requests, g.trySendRequest)
	} else {
		g.releaseOutputs(confirmation.index)
	}
}

func (g *OutputGate) hasOwnHash(other indexedHash) bool {
	position, exists := slices.BinarySearchFunc(g.unconfirmed, other, func(a, b indexedHash) int {
		return cmp.Compare(a.index, b.index)
	})
	return exists && g.unconfirmed[position].hash == other.hash
}

// CountFollowerHash follows ReceiveConfirmation if the follower's entry at index is certainly the leader's.
func (g *OutputGate) CountFollowerHash(slot int, index, stateHash uint64) {
	obsoleteIndex, reported := max(g.appliedIndex, g.lastChosenIndex), indexedHash{index, stateHash}
	g.votes = slices.DeleteFunc(g.votes, func(vote hashVote) bool { return vote.index <= obsoleteIndex })
	if index <= obsoleteIndex || g.isPaused {
		return
	}
	position := slices.IndexFunc(g.votes, func(vote hashVote) bool { return vote.indexedHash == reported })
	if position < 0 {
		position, g.votes = len(g.votes), append(g.votes, hashVote{indexedHash: reported})
	}
	g.votes[position].slots |= 1 << slot
	// Two followers with the same defect must not stop the other three replicas.
	if g.votes[position].slots.getCount() >= platform.Majority {
		g.chooseConfirmation(reported)
	}
}

func (g *OutputGate) chooseConfirmation(chosen indexedHash) {
	if chosen.index > g.lastChosenIndex {
		g.lastChosenIndex = chosen.index
		g.unlogged = Confirmation{Index: chosen.index, Hash: chosen.hash, LeaderIndex: g.appliedIndex}
	}
}

// PauseConfirmations defers all further confirmations until ResumeConfirmations.
func (g *OutputGate) PauseConfirmations() { g.isPaused = true }

// ResumeConfirmations has no effect unless the confirmations are paused.
func (g *OutputGate) ResumeConfirmations() {
	if g.isPaused {
		g.isPaused = false
		g.addConfirmation(g.deferred)
		g.releaseLoggedOutputs()
	}
}

// RequireLoggedConfirmations makes the caller responsible for logging GetUnloggedConfirmation.
func (g *OutputGate) RequireLoggedConfirmations() { g.requiresLog = true }

// GetUnloggedConfirmation returns the confirmation that the next log entry must carry, or zero.
func (g *OutputGate) GetUnloggedConfirmation() Confirmation { return g.unlogged }

// HandleProposed is called when the log has accepted GetUnloggedConfirmation.
func (g *OutputGate) HandleProposed() { g.unlogged = Confirmation{} }

// HandleCommitted is called when the entry at index has committed. It carries confirmation, which may be zero.
func (g *OutputGate) HandleCommitted(confirmation Confirmation, index uint64) {
	if confirmation.Index != 0 && index-confirmation.Index < MaxConfirmationAge && !g.isClosed {
		g.logged.Push(confirmation)
		g.releaseLoggedOutputs()
	}
}

func (g *OutputGate) releaseLoggedOutputs() {
	for ; g.logged.Len() > 0; g.logged.Pop() {
		next := g.logged.Peek()
		if next.Index > g.appliedIndex || g.isPaused && next.Index > next.LeaderIndex {
			return
		}
		if g.hasOwnHash(indexedHash{next.Index, next.Hash}) {
			g.releaseOutputs(next.Index)
		}
	}
}

// releaseOutputs marks the state after the entry at index as confirmed.
func (g *OutputGate) releaseOutputs(index uint64) {
	g.confirmedIndex = index
	g.unconfirmed = slices.DeleteFunc(g.unconfirmed, func(own indexedHash) bool { return own.index <= index })
	g.requests = slices.DeleteFunc(g.requests, g.trySendRequest)
	for g.waiters.Len() > 0 && g.waiters.Peek().index <= index {
		g.waiters.Pop().done(true)
	}
}

// Close refuses the outputs that wait, and all later ones whose state is not yet confirmed.
func (g *OutputGate) Close() {
	g.isClosed, g.requests = true, nil
	for g.waiters.Len() > 0 {
		g.waiters.Pop().done(false)
	}
}

// StopTracking follows Close, once the leader has produced its last output. A query that is still running may then
// see later entries, which nobody confirms to this gate, so AwaitConfirmation refuses it.
func (g *OutputGate) StopTracking() { g.isTracking = false }
