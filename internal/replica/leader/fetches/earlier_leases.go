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
// each write of its attempt. Timers wait with them, because under load a deadline would often end one. So the outputs of new
// work are rarely delayed.

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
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

// DefersTimers reports whether inherited fetches wait for an earlier lease.
func (f *Scheduler) DefersTimers() bool {
	return !f.Lease.IsExclusive() && (f.deferredJobs.Len() > 0 || f.GetClaimantSlots() != 0)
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
