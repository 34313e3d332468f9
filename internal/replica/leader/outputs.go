package leader

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

// maxEarlyConfirmations covers every follower at every unapplied entry.
const maxEarlyConfirmations = platform.GroupSize * maxUnappliedEntries

// outputGate holds back whatever the leader derives from applied state, until a peer has had the same state hash
// after that entry or a later one. The hash includes a chain over the outputs of all earlier entries. One peer
// suffices, because two replicas are damaged only independently, and then differently.
type outputGate struct {
	// isEnabled is false under a format version whose followers do not confirm.
	isEnabled, isClosed bool
	// isTracking is set from the Leader's first entry, whose confirmation covers the inherited state, to its end.
	isTracking bool
	// unconfirmed is in order of index. early holds confirmations of entries that are not yet applied here.
	unconfirmed, early           []indexedHash
	appliedIndex, confirmedIndex uint64
	// dataHash is the hash of the data store at appliedIndex.
	dataHash uint64
	waiters  fifo.Queue[outputWaiter]
}

type indexedHash struct{ index, hash uint64 }

type outputWaiter struct {
	index   uint64
	release func(isConfirmed bool)
}

// AwaitConfirmation calls release with true once a peer has confirmed the present state, which may be at once, or
// with false if the term ends first. The calls keep their order. The state may have advanced by then, so the caller
// derives its output beforehand.
func (l *Leader) AwaitConfirmation(release func(isConfirmed bool)) {
	g := &l.outputs
	requiredIndex := g.appliedIndex
	if !g.isTracking || l.Data.GetHash() != g.dataHash {
		// Only the next entry's hash covers data that has changed outside Apply.
		requiredIndex++
	}
	switch {
	case !g.isEnabled || (requiredIndex <= g.confirmedIndex && g.waiters.Len() == 0):
		release(true)
	case g.isClosed:
		release(false)
	default:
		g.waiters.Push(outputWaiter{requiredIndex, release})
	}
}

// runIfConfirmed is AwaitConfirmation for an output that the next leader produces again.
func (l *Leader) runIfConfirmed(release func()) {
	l.AwaitConfirmation(func(isConfirmed bool) {
		if isConfirmed {
			release()
		}
	})
}

func (g *outputGate) handleApplied(applied indexedHash, dataHash uint64) {
	if !g.isEnabled {
		return
	}
	g.isTracking, g.appliedIndex, g.dataHash = true, applied.index, dataHash
	g.unconfirmed = append(g.unconfirmed, applied)
	early := g.early
	g.early = nil
	for _, confirmation := range early {
		g.receiveConfirmation(confirmation)
	}
}

func (g *outputGate) receiveConfirmation(confirmation indexedHash) {
	if g.isEnabled && confirmation.index > g.appliedIndex && len(g.early) < maxEarlyConfirmations {
		g.early = append(g.early, confirmation)
	}
	position, exists := slices.BinarySearchFunc(g.unconfirmed, confirmation, func(a, b indexedHash) int {
		return cmp.Compare(a.index, b.index)
	})
	if !exists || g.unconfirmed[position] != confirmation {
		return
	}
	g.unconfirmed, g.confirmedIndex = slices.Delete(g.unconfirmed, 0, position+1), confirmation.index
	for g.waiters.Len() > 0 && g.waiters.Peek().index <= confirmation.index {
		g.waiters.Pop().release(true)
	}
}

func (g *outputGate) close() {
	g.isClosed = true
	for g.waiters.Len() > 0 {
		g.waiters.Pop().release(false)
	}
}

// confirmedFetcher sends a request once the state that it was built from is confirmed.
type confirmedFetcher struct {
	platform.Fetcher
	awaitConfirmation func(release func(isConfirmed bool))
}

func (f confirmedFetcher) Fetch(request platform.FetchRequest, done func(platform.FetchResult)) {
	f.awaitConfirmation(func(isConfirmed bool) {
		if isConfirmed {
			f.Fetcher.Fetch(request, done)
		}
	})
}
