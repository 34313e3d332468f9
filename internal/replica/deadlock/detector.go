package deadlock

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// tickInterval is the period of a detector whose group has lock waits. Any other has no timer.
	tickInterval = 20 * time.Millisecond
	// The pause after a round grows with its size, which bounds the detector's share of a stage.
	pausePerRequest = 10 * time.Microsecond
	pausePerGroup   = time.Millisecond
	// repeatInterval is added to the pause while the lock queues are unchanged. Such a round makes up for a failed one.
	repeatInterval = time.Second
	// A query times out after minReplyTimeout plus twice the latency of the group's last reply, up to maxReplyTimeout.
	minReplyTimeout = time.Second
	maxReplyTimeout = 8 * time.Second
	// maxReleaseWait limits an owner's wait for the chunks of LockRequest.release_sequence.
	maxReleaseWait = minReplyTimeout / 2
)

// Config holds the dependencies of a Detector. Every callback runs on Loop.
type Config struct {
	// Self is the number of the group whose state is State.
	Self          int
	State         Group
	Loop          platform.Loop
	GetGroupCount func() int
	// IsEmptyGroup, unless nil, selects the groups without shards. They get no query, and may be stopped.
	IsEmptyGroup func(group int) bool
	// SendQuery encodes query for the presumed leader of group, which may be Self. It may lose it.
	SendQuery func(group int, query *peerpb.DeadlockQuery)
	// FindLeader starts a search for the leader of a group that does not reply.
	FindLeader func(group int)
	// ConfirmLeadership calls done once State has everything that was committed before the call, or never.
	ConfirmLeadership func(done func())
	// ProposeVictims calls done once victims are applied, or never.
	ProposeVictims func(victims []*enginepb.DeadlockVictim, done func())
}

// Detector runs the rounds of one leader in one term, and answers the queries of all.
type Detector struct {
	config Config
	groups []groupStatus
	// round is nil between rounds, and while a background job owns it.
	round                          *round
	isInRound, isTicking, isClosed bool
	// scannedHash is the State.GetLockWaitHash of the last scan that counts as a round of this detector.
	scannedHash                   uint64
	roundStartTime, nextRoundTime time.Duration
	// roundPeriod is the duration of the last round and its pause.
	roundPeriod time.Duration
}

type groupStatus struct {
	// isSilent is set from a timeout until the next reply. Rounds omit such a group.
	isSilent             bool
	latency, timeoutTime time.Duration
}

// NewDetector returns a detector that has noticed the present lock waits.
func NewDetector(config Config) *Detector {
	d := &Detector{config: config}
	d.HandleApplied()
	return d
}

// Close ends the term.
func (d *Detector) Close() { d.isClosed, d.round = true, nil }

// HandleApplied must be called after each entry.
func (d *Detector) HandleApplied() {
	if !d.isTicking && (d.isInRound || d.config.State.GetLockWaitHash() != 0) {
		d.isTicking = true
		d.config.Loop.After(tickInterval, d.handleTick)
	}
}

func (d *Detector) handleTick() {
	if d.isClosed {
		return
	}
	switch now, hash := d.config.Loop.Now(), d.config.State.GetLockWaitHash(); {
	case d.round != nil:
		d.expireQueries(now)
	case d.isInRound || hash == 0 || now < d.nextRoundTime:
	case hash != d.scannedHash || now >= d.nextRoundTime+repeatInterval:
		d.scannedHash = hash
		d.startRound(now)
	}
	d.isTicking = false
	d.HandleApplied()
}

func (d *Detector) startRound(now time.Duration) {
	groupCount := d.config.GetGroupCount()
	d.groups = append(d.groups, make([]groupStatus, max(0, groupCount-len(d.groups)))...)[:groupCount]
	for group, status := range d.groups {
		if d.isEmptyGroup(group) {
			d.groups[group] = groupStatus{}
		} else if status.isSilent && now >= status.timeoutTime {
			d.pingGroup(group)
		}
	}
	d.isInRound, d.roundStartTime = true, now
	d.startPhase(newRound(groupCount, d.config.Loop.Random().Uint64()))
}

func (d *Detector) isEmptyGroup(group int) bool {
	return d.config.IsEmptyGroup != nil && d.config.IsEmptyGroup(group)
}

// pingGroup sends a query that only a leader with a majority answers.
func (d *Detector) pingGroup(group int) {
	d.config.FindLeader(group)
	d.sendQuery(group, &peerpb.DeadlockQuery{Phase: phaseConfirmAtHomes})
}

func (d *Detector) startPhase(r *round) {
	d.round = r
	for group, status := range d.groups {
		if status.isSilent || d.isEmptyGroup(group) {
			r.queries[group] = nil
		} else if query := r.getQuery(group); query != nil {
			d.sendQuery(group, query)
		}
	}
	d.finishPhaseIfComplete()
}

func (d *Detector) sendQuery(group int, query *peerpb.DeadlockQuery) {
	now, status := d.config.Loop.Now(), &d.groups[group]
	status.timeoutTime = now + min(minReplyTimeout+2*status.latency, maxReplyTimeout)
	query.Id, query.SendTime, query.RoundPeriod = d.config.Loop.Random().Uint64(), int64(now), 0
	if query.Phase == phaseScan && !slices.ContainsFunc(d.groups, func(other groupStatus) bool { return other.isSilent }) {
		query.RoundPeriod = int64(d.roundPeriod + 2*tickInterval)
	}
	d.config.SendQuery(group, query)
}

func (d *Detector) expireQueries(now time.Duration) {
	for group := range d.groups {
		if status := &d.groups[group]; d.round.getQuery(group) != nil && now >= status.timeoutTime {
			status.isSilent, d.round.queries[group] = true, nil
			d.pingGroup(group)
		}
	}
	d.finishPhaseIfComplete()
}

// ReceiveReply handles a reply from a leader of group.
func (d *Detector) ReceiveReply(group int, reply *peerpb.DeadlockReply) {
	if group >= len(d.groups) {
		return
	}
	status := &d.groups[group]
	if status.isSilent {
		d.scannedHash = 0 // The last round has omitted the group.
	}
	status.isSilent, status.latency = false, max(0, d.config.Loop.Now()-time.Duration(reply.SendTime))
	if d.round == nil || d.round.getQuery(group) == nil || d.round.getQuery(group).Id != reply.Id {
		return
	}
	d.round.addReply(group, reply)
	if query := d.round.getQuery(group); query != nil {
		d.sendQuery(group, query)
	}
	d.finishPhaseIfComplete()
}

func (d *Detector) finishPhaseIfComplete() {
	r := d.round
	if slices.ContainsFunc(r.queries, func(pages []*peerpb.DeadlockQuery) bool { return len(pages) > 0 }) {
		return
	}
	d.round = nil
	d.config.Loop.Submit(platform.QueueDeadlock, func() func() {
		hasQueries := r.beginNextPhase()
		return func() {
			if hasQueries && !d.isClosed {
				d.startPhase(r)
			} else {
				d.finishRound(r)
			}
		}
	})
}

func (d *Detector) finishRound(r *round) {
	endTime := d.config.Loop.Now() + time.Duration(r.requestCount)*pausePerRequest + time.Duration(len(d.groups))*pausePerGroup
	d.isInRound, d.nextRoundTime, d.roundPeriod = false, max(d.nextRoundTime, endTime), endTime-d.roundStartTime
}

// ReceiveQuery handles a query from a leader of group. It calls sendReply at most once.
func (d *Detector) ReceiveQuery(group int, query *peerpb.DeadlockQuery, sendReply func(*peerpb.DeadlockReply)) {
	c := &d.config
	switch query.Phase {
	case phaseScan:
		if group < c.Self && query.RoundPeriod > 0 && query.Cursor == nil {
			d.scannedHash, d.nextRoundTime = c.State.GetLockWaitHash(), c.Loop.Now()+time.Duration(query.RoundPeriod)
		}
		sendReply(answerQuery(c.State, query))
	case phaseFailVictims:
		c.ProposeVictims(listVictims(query), func() { sendReply(answerQuery(c.State, query)) })
	default:
		c.ConfirmLeadership(func() { d.confirmRequests(query, c.Loop.Now()+maxReleaseWait, sendReply) })
	}
}

// confirmRequests answers query once the chunks that may release its requests are applied, or at timeoutTime.
func (d *Detector) confirmRequests(query *peerpb.DeadlockQuery, timeoutTime time.Duration, sendReply func(*peerpb.DeadlockReply)) {
	c := &d.config
	awaitsChunk := func(r *peerpb.LockRequest) bool { return !c.State.HasAppliedReleases(r) }
	switch {
	case d.isClosed:
	case c.Loop.Now() < timeoutTime && slices.ContainsFunc(query.Requests, awaitsChunk):
		c.Loop.After(tickInterval, func() { d.confirmRequests(query, timeoutTime, sendReply) })
	default:
		sendReply(answerQuery(c.State, query))
	}
}
