package fetches

// A leader serves before the leases of earlier leaders have ended. Until then, one of those may still write a request, for
// a fetch that is pending in the state that it has applied, under that state's configuration. Nothing else depends on a
// lease: reads and look-ups confirm the leadership with a majority, and all other outputs follow a committed entry.
//
// An entry revokes such a request if it changes the configuration or ends the fetch, for example by a cancellation, a
// deadline or the reply to another leader's attempt. The rule is that no such entry is confirmed while an earlier leader
// may hold a lease. Every output waits for a confirmation, so no client, endpoint or other group learns of the entry while
// the request can still be written.
//
//   - An earlier leader knows no fetch of this term, because it loses its lease before it applies an entry of this term.
//   - A leader revokes its own requests before it logs a confirmation. By induction, no leader can write a request that an
//     entry up to a logged LeaderIndex has revoked. RevocationTracker finds the inherited entries that none covers.
//
// Inherited fetches are not sent, and their claims are not ended, until the lease is exclusive. A claim therefore outlasts
// each write of its attempt. The deadlines of their transactions wait with them: under load one would often pass, and its
// abort could not be reported earlier anyway. So the outputs of other work are rarely delayed, and no other timer is.

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// RevocationTracker sees every entry that a replica applies.
type RevocationTracker struct {
	// lastIndex is that of the last entry that may have revoked a request of its own leader.
	lastIndex uint64
	// coveredIndex is the highest attestation.Confirmation.LeaderIndex in the log.
	coveredIndex uint64
}

// HandleSnapshot is called when the state is replaced by that after the entry at index.
func (t *RevocationTracker) HandleSnapshot(index uint64) { t.lastIndex = index }

// HandleApplied ignores the fetches that end by a reply, which their leader has logged after its last attempt.
func (t *RevocationTracker) HandleApplied(index uint64, entry *enginepb.Entry, result *engine.Result) {
	ended := result.EndedFetches
	for _, reply := range entry.FetchReplies {
		if len(ended) > 0 && ended[0].Transaction.Number == reply.Transaction && ended[0].Operation.Id == reply.Choice.GetOperation() {
			ended = ended[1:]
		}
	}
	if len(ended) > 0 || entry.Configuration != nil {
		t.lastIndex = index
	}
}

// HandleConfirmation takes the LeaderIndex of each logged confirmation.
func (t *RevocationTracker) HandleConfirmation(leaderIndex uint64) {
	t.coveredIndex = max(t.coveredIndex, leaderIndex)
}

// HasUncoveredRevocation reports whether a new leader must call AwaitEarlierLeases.
func (t *RevocationTracker) HasUncoveredRevocation() bool { return t.lastIndex > t.coveredIndex }

// AwaitEarlierLeases is called for a revoking entry, before the OutputGate learns of it.
func (f *Scheduler) AwaitEarlierLeases() {
	if !f.Lease.IsExclusive() {
		f.Outputs.PauseConfirmations()
	}
}

// maxDeferredDeadlines bounds the size and the work of an entry.
const maxDeferredDeadlines = 256

type inheritedDeadline struct {
	time        int64
	transaction uint64
	// fetches are the transaction's inherited fetches that have not ended.
	fetches []stateview.FetchKey
}

// deferDeadline keeps the earliest deadlines of the transactions with inherited fetches.
func (f *Scheduler) deferDeadline(fetch *stateview.Fetch) {
	deadline := inheritedDeadline{time: fetch.Deadline, transaction: fetch.Transaction.Number}
	index, exists := slices.BinarySearchFunc(f.deferredDeadlines, deadline, func(a, b inheritedDeadline) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.transaction, b.transaction))
	})
	switch {
	case f.Lease.IsExclusive():
	case exists:
		f.deferredDeadlines[index].fetches = append(f.deferredDeadlines[index].fetches, fetch.GetKey())
	default:
		deadline.fetches = []stateview.FetchKey{fetch.GetKey()}
		f.deferredDeadlines = slices.Insert(f.deferredDeadlines, index, deadline)
		f.deferredDeadlines = f.deferredDeadlines[:min(len(f.deferredDeadlines), maxDeferredDeadlines)]
	}
}

// endDeferral lets a deadline fire once it can revoke no inherited fetch, because the fetch identified by key was the last.
func (f *Scheduler) endDeferral(key stateview.FetchKey) {
	if f.Lease.IsExclusive() {
		return
	}
	for index := range f.deferredDeadlines {
		deadline := &f.deferredDeadlines[index]
		deadline.fetches = slices.DeleteFunc(deadline.fetches, func(other stateview.FetchKey) bool { return other == key })
	}
	f.deferredDeadlines = slices.DeleteFunc(f.deferredDeadlines, func(deadline inheritedDeadline) bool { return len(deadline.fetches) == 0 })
}

// ListDeferredDeadlines returns Entry.DeferredDeadlines.
func (f *Scheduler) ListDeferredDeadlines() (transactions []uint64) {
	if f.Lease.IsExclusive() {
		return nil
	}
	for _, deadline := range f.deferredDeadlines {
		transactions = append(transactions, deadline.transaction)
	}
	slices.Sort(transactions)
	return transactions
}

// resumeAfterEarlierLeases reports whether the lease is exclusive, and then starts what has waited for that.
func (f *Scheduler) resumeAfterEarlierLeases() (isExclusive bool) {
	if !f.Lease.IsExclusive() {
		return false
	}
	f.Outputs.ResumeConfirmations()
	for f.deferredJobs.Len() > 0 {
		if job := f.deferredJobs.Pop(); job.isOperationEnded {
			f.endJob(job)
		} else {
			f.gate.HoldInheritedFetch(job)
		}
	}
	return true
}
