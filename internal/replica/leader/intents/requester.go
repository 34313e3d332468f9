package intents

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// Config holds the dependencies of a Requester and a Responder.
type Config struct {
	Group     int
	Loop      platform.Loop
	State     *stateview.Summary
	Proposals *proposals.Queue
	// SendFrame sends frame to the leader of group, with this group's backup and archive epochs.
	SendFrame func(group int, frame *peerpb.Frame)
	// ProbeGroup asks group for its leader.
	ProbeGroup func(group int)
}

// Requester obtains the intents of this group's transactions, and ends them, during one term.
type Requester struct {
	Config
	// owners is indexed by group. It is empty until the first entry of the term is applied.
	owners []*owner
	// changedOwners waits for the next call of FlushRequests.
	changedOwners []*owner
	// stepCounters holds the counters of the steps that are queued for the log, in the order of their entries.
	stepCounters fifo.Queue[stepCounter]
	// transactions holds those that await a decision with intents, by number. expiryQueue has them in order of creation.
	transactions map[uint64]*transaction
	expiryQueue  fifo.Queue[*transaction]
	addresses    [][]byte
}

type stepCounter struct {
	entry   *enginepb.Entry
	counter *counter
}

// NewRequester must precede the first entry of the term, which it lets end the intents of all earlier leaders.
func NewRequester(config Config) *Requester {
	config.Proposals.ReserveEntry(0).ResetsIntents = true
	return &Requester{Config: config, transactions: map[uint64]*transaction{}}
}

// RequestForStep asks for the intents that step, which is queued in entry, will need if it finishes its transaction.
// remoteReservations is that of stateview.Transaction.
func (r *Requester) RequestForStep(entry *enginepb.Entry, remoteReservations []byte, step *enginepb.Step) {
	if len(r.owners) <= 1 || !r.State.MayRequestIntents {
		return
	}
	r.addresses = engine.PredictIntentAddresses(r.addresses[:0], r.State.ShardMap, r.Group, remoteReservations, step.Progress)
	for _, address := range r.addresses {
		if c := r.acquireCounter(address); c != nil {
			r.stepCounters.Push(stepCounter{entry, c})
		}
	}
}

func (r *Requester) acquireCounter(address []byte) *counter {
	o := r.owners[r.State.ShardMap.GetOwner(address)]
	r.markChanged(o)
	return o.acquireCounter(address, r.Loop.Now())
}

func (r *Requester) markChanged(o *owner) {
	if !o.isQueued {
		o.isQueued, r.changedOwners = true, append(r.changedOwners, o)
	}
}

// HandleApplied must be called for each applied entry, before a decision on one of applied.Replays.
func (r *Requester) HandleApplied(entry *enginepb.Entry, applied *stateview.AppliedEntry) {
	for group, stream := range r.State.Streams {
		if group == len(r.owners) {
			r.owners = append(r.owners, &owner{group: group, nextID: 1, counters: map[string]*counter{}})
		}
		if o := r.owners[group]; stream.IntentFloor > o.floor {
			o.floor, o.nextID = stream.IntentFloor, max(o.nextID, stream.IntentFloor)
			r.resumeWaiters(o)
		}
	}
	for i := range applied.Replays {
		r.addTransaction(&applied.Replays[i])
	}
	for r.stepCounters.Len() > 0 && r.stepCounters.Peek().entry == entry {
		r.stepCounters.Pop().counter.releaseCounter(r.Loop.Now())
	}
}

// ReceiveFrame handles a frame of another group. mayHaveLostRequests is set if that group has a new leader.
func (r *Requester) ReceiveFrame(group int, frame *peerpb.Frame, mayHaveLostRequests bool) {
	if group >= len(r.owners) || len(frame.IntentAnswers) == 0 && !mayHaveLostRequests {
		return
	}
	o := r.owners[group]
	for _, answer := range frame.IntentAnswers {
		o.recordAnswer(answer, r.Loop.Now())
	}
	if mayHaveLostRequests {
		o.sentCount = 0
	}
	r.resumeWaiters(o)
}

// HandleTick runs the timeouts, and renews the intents that are due.
func (r *Requester) HandleTick(now time.Duration) {
	r.expireTransactions(now)
	for _, o := range r.owners {
		// An answer takes two round trips and an fsync, and an entry of this group one of each.
		if o.expireRequests(now, 2*r.Proposals.GetReplicationDelay()) {
			r.ProbeGroup(o.group)
			r.resumeWaiters(o)
		}
		if len(o.counterList) > 0 {
			o.expireCounters(now)
			o.renewIntents(now)
			r.markChanged(o)
		}
	}
}

// FlushRequests must be called after each batch of events, before the entries are proposed. It sends the new requests, and
// raises each floor that can share a chunk with a commit or that an overdue intent waits for.
func (r *Requester) FlushRequests() {
	for _, o := range r.changedOwners {
		if requests := o.takeUnsentRequests(); len(requests) > 0 {
			r.SendFrame(o.group, &peerpb.Frame{IntentRequests: requests})
		}
		if o.hasCommit || o.floor < o.overdueFloor {
			r.raiseFloor(o)
		}
		o.hasCommit, o.isQueued = false, false
	}
	r.changedOwners = slices.Delete(r.changedOwners, 0, len(r.changedOwners))
}

func (r *Requester) raiseFloor(o *owner) {
	floor := o.findHighestFloor()
	if floor <= o.floor {
		return
	}
	if o.floorEntry == nil || o.floorEntry != r.Proposals.GetOpenEntry() {
		o.floorEntry, o.queuedFloor = r.Proposals.ReserveEntry(0), &enginepb.IntentFloor{Group: uint32(o.group)}
		o.floorEntry.IntentFloors = append(o.floorEntry.IntentFloors, o.queuedFloor)
	}
	o.floor, o.queuedFloor.Floor = floor, floor
}
