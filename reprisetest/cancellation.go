package reprisetest

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// maxRequestWait bounds the time for which a cancellation waits for replies. It equals the constant of the leader's
// cancellationGate.
const maxRequestWait = 2 * time.Second

// awaitFetchesBeforeCancellation is the part of the leader's cancellationGate that concerns fetches. The other work
// that the gate waits for takes no time here. The caller must cancel x afterwards, if that is still possible.
func (x *Transaction) awaitFetchesBeforeCancellation() {
	c := x.cluster
	c.t.Helper()
	if !x.hasAwaitedFetch() {
		return
	}
	t := x.findOpen() // Applies the writes that RunConcurrently has queued.
	if t == nil {
		return
	}
	// Each pending fetch has reached its mock. Without a claim, Apply would treat it as suspended.
	entry := x.home.nextEntry
	for _, pending := range t.Pending {
		if engine.IsFetch(pending) {
			entry.FetchClaims = append(entry.FetchClaims, &enginepb.FetchClaim{Transaction: t.Number, Operation: pending.Id})
		}
	}
	entry.CancellationRequests = append(entry.CancellationRequests, x.id)
	x.hasCancellationRequest = true
	c.runUntilIdle()
	for endTime := c.time + maxRequestWait.Microseconds(); c.time < endTime && x.hasAwaitedFetch(); {
		c.skipToNextEvent(endTime)
	}
}

// hasAwaitedFetch reports whether x can be cancelled, has received a message, and has a request in flight.
func (x *Transaction) hasAwaitedFetch() bool {
	number, isOpen := x.home.state.FindTransactionNumber(x.id)
	if !isOpen {
		return false
	}
	t := x.home.state.FindTransaction(number)
	isInFlight := func(pending *enginepb.PendingOperation) bool {
		return engine.IsFetch(pending) && (pending.Claimed || !x.hasCancellationRequest)
	}
	return !t.CancellationDisabled && !t.IsHeld() && slices.ContainsFunc(t.Pending, isInFlight) &&
		engine.GetMessagePhase(t.Record) != engine.NoMessage
}

// suspendsFetches reports whether a waiting cancellation prevents new requests of t. They are never resumed: Apply
// aborts a transaction that disables cancellation while it has one.
func (c *Cluster) suspendsFetches(t *engine.Transaction) bool {
	return c.transactions[t.Id].hasCancellationRequest && !t.CancellationDisabled
}
