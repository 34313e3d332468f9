package attestation

import (
	"cmp"
	"crypto/sha256"
	"log/slog"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// replayRequestDelay is when undecided transactions are replayed again, in case attestations were lost.
	replayRequestDelay = time.Second
	// maxBackoffSteps is how often that delay doubles for one transaction.
	maxBackoffSteps = 2
	// roundTimeout is for how long late attestations can still decide a retried round. A replay that takes longer
	// also answers the later rounds of its transaction.
	roundTimeout = 10 * time.Second
	// maxCountedTickInterval is how much of the time since the previous tick counts towards a replica's timeout.
	maxCountedTickInterval = 10 * time.Millisecond
	// maxBufferedAttestations bounds the attestations of entries that this node has not yet applied.
	maxBufferedAttestations = 1024
)

// CollectorConfig holds the dependencies of a Collector.
type CollectorConfig struct {
	Self platform.NodeID
	// AttestationTimeout, plus allowedRoundTrips, is how long a decision waits for a replica after the majority.
	AttestationTimeout time.Duration
	Loop               platform.Loop
	Logger             *slog.Logger
	// State is kept current by the caller.
	State *stateview.Summary
	// RequestReplay adds a transaction of byteCount bytes to the ReplayRequests of an entry.
	RequestReplay func(transaction uint64, byteCount int)
	// DescribeMember returns the health and the distance of the replica in slot.
	DescribeMember func(slot int) Member
	// ReserveEntry returns the next log entry, to which the caller adds one command of about byteCount bytes.
	ReserveEntry func(byteCount int) *enginepb.Entry
	// ProposeDecision queues the decision on a finished transaction for the log, possibly later. It takes the size of its row.
	ProposeDecision func(decision *enginepb.Decision, rowBytes int)
	// ReserveEntryWithCallback also calls done once that entry is applied, or the term has ended.
	ReserveEntryWithCallback func(done func(isApplied bool)) *enginepb.Entry
}

// Collector turns attestations into decisions, on the leader and for one term. A transaction is certified if a
// majority attests its hash, on the same group state, and no replica has mismatched by then. After the majority it
// waits for every replica that attesters awaits.
type Collector struct {
	config CollectorConfig
	rounds map[uint64]*attestationRound
	// activeRounds holds the rounds that are not yet retried, by retryCount, and retriedRounds the others.
	activeRounds  [maxBackoffSteps + 1]fifo.Queue[*attestationRound]
	retriedRounds fifo.Queue[*attestationRound]
	// requestedReplays has each transaction whose replay request is not yet applied.
	requestedReplays     map[uint64]replayRequest
	decisionCount        uint64
	bufferedAttestations []bufferedAttestation
	appliedIndex         uint64
	// undecidedCount covers activeRounds, and firstRoundCount the first of its queues.
	undecidedCount, firstRoundCount, firstRoundBytes int
	attesters                                        attesterSet
	// confirmationTimes holds the time of the last call of RecordConfirmation for each replica.
	confirmationTimes [platform.GroupSize]time.Duration
	// timedRounds lists the rounds whose wait has begun, until each replica has answered or timed out.
	timedRounds  []*attestationRound
	lastTickTime time.Duration
	exclusion    *exclusionPolicy
	newDecisions allocator.Values[enginepb.Decision]
	// mismatches holds the latest mismatches, including the late and the ignored ones, which are in no decision.
	mismatches []recentMismatch
}

// replayRequest carries the fields of an attestationRound and a candidate to the next round. startTime may be zero.
type replayRequest struct {
	retryCount int
	startTime  time.Duration
}

type bufferedAttestation struct {
	slot        int
	attestation *peerpb.Attestation
}

// NewCollector returns a Collector without rounds.
func NewCollector(config CollectorConfig) *Collector {
	return &Collector{
		config:           config,
		rounds:           map[uint64]*attestationRound{},
		requestedReplays: map[uint64]replayRequest{},
		attesters:        attesterSet{attestationTimeout: config.AttestationTimeout},
		exclusion:        newExclusionPolicy(config.Loop, config.Logger, config.State, config.ReserveEntryWithCallback),
	}
}

// SetAttestationTimeout changes CollectorConfig.AttestationTimeout, also for the waits in progress.
func (c *Collector) SetAttestationTimeout(timeout time.Duration) {
	c.config.AttestationTimeout, c.attesters.attestationTimeout = timeout, timeout
}

// GetUndecidedCount returns the number of transactions that wait for attestations.
func (c *Collector) GetUndecidedCount() int { return c.undecidedCount + len(c.requestedReplays) }

// MeasureFirstRounds returns the number and the size of the undecided transactions whose replay has not been requested again.
func (c *Collector) MeasureFirstRounds() (transactionCount, byteCount int) {
	return c.firstRoundCount, c.firstRoundBytes
}

func (c *Collector) addUndecided(r *attestationRound, count int) {
	c.undecidedCount += count
	if r.retryCount == 0 {
		c.firstRoundCount += count
		c.firstRoundBytes += count * (r.byteCount / len(r.candidates))
	}
}

// GetDecisionCount returns the number of decisions that the Collector has proposed.
func (c *Collector) GetDecisionCount() uint64 { return c.decisionCount }

// AddInherited opens a round for a transaction of byteCount bytes whose attestations went to an earlier leader.
func (c *Collector) AddInherited(transaction uint64, byteCount int) {
	c.requestReplay(transaction, byteCount, replayRequest{})
}

func (c *Collector) requestReplay(transaction uint64, byteCount int, request replayRequest) {
	if _, isRequested := c.requestedReplays[transaction]; !isRequested {
		c.requestedReplays[transaction] = request
		c.config.RequestReplay(transaction, byteCount)
	}
}

// HasExecuted reports whether the leader's own steps produced all the completions that entry asks to
// replay. Those executions are then its attestation; otherwise it replays like a follower.
func HasExecuted(entry *enginepb.Entry) bool { return len(entry.ReplayRequests) == 0 }

// HandleApplied must be called for each applied entry. It opens a round for the transactions that the entry asks to
// replay.
func (c *Collector) HandleApplied(entry *enginepb.Entry, applied *stateview.AppliedEntry) {
	index, stateHash := applied.Index, applied.StateHash
	c.appliedIndex = index
	if count := len(applied.Replays); count > 0 {
		now := c.config.Loop.Now()
		r := &attestationRound{
			index: index, stateHash: stateHash, retryCount: maxBackoffSteps, undecidedCount: count,
			candidates: make([]candidate, count), startTime: now,
		}
		own := &peerpb.Attestation{Index: index, StateHash: stateHash, Hashes: make([]byte, 0, count*sha256.Size)}
		for i := range applied.Replays {
			t := &applied.Replays[i]
			executionHash := t.HashExecution(c.config.State.GetDeployment(t.Deployment).Digest)
			hash := engine.HashTransaction(executionHash, t.Completion)
			r.candidates[i] = candidate{
				transaction: t.Number, deployment: t.Deployment, programHash: xxh3.HashString(t.Program), hash: hash,
				byteCount: t.GetByteCount(),
			}
			r.byteCount += r.candidates[i].byteCount
			requested := c.requestedReplays[t.Number]
			r.retryCount = min(r.retryCount, requested.retryCount)
			r.candidates[i].startTime = cmp.Or(requested.startTime, now)
			r.startTime = min(r.startTime, r.candidates[i].startTime)
			own.Hashes = append(own.Hashes, hash[:]...)
		}
		c.rounds[index] = r
		r.dueTime = now + replayRequestDelay<<r.retryCount
		c.activeRounds[r.retryCount].Push(r)
		c.addUndecided(r, r.undecidedCount)
		if HasExecuted(entry) {
			c.ReceiveAttestation(c.config.Self.Slot, own)
		}
	}
	for _, transaction := range entry.ReplayRequests {
		delete(c.requestedReplays, transaction)
	}
	buffered := c.bufferedAttestations
	c.bufferedAttestations = nil
	for _, e := range buffered {
		c.ReceiveAttestation(e.slot, e.attestation)
	}
}

// ReceiveAttestation counts the first answer of the replica in slot for a round.
func (c *Collector) ReceiveAttestation(slot int, attestation *peerpb.Attestation) {
	if attestation.Index > c.appliedIndex && len(c.bufferedAttestations) < maxBufferedAttestations {
		c.bufferedAttestations = append(c.bufferedAttestations, bufferedAttestation{slot, attestation})
	}
	r := c.rounds[attestation.Index]
	if r == nil || r.answered.containsSlot(slot) {
		return
	}
	now, hadMajority := c.config.Loop.Now(), r.hasMajority()
	r.answered |= 1 << slot
	if hadMajority {
		c.attesters.recordSlowdown(slot, now-r.waitStartTime, r.majorityDuration, now)
		lag := max(0, now-r.waitStartTime-c.attesters.limitAllowance(slot, r.loadAllowance))
		c.attesters.recordAttestation(slot, lag, now, r.timedOut.containsSlot(slot))
	} else {
		c.attesters.recordAttestation(slot, 0, now, false)
	}
	if attestation.StateHash == r.stateHash && len(attestation.Hashes) == len(r.candidates)*sha256.Size {
		r.counted |= 1 << slot
		r.attestations[slot] = attestation
		c.rememberMismatches(r, slot)
	}
	if r.undecidedCount == 0 {
		c.reviewLateAttestation(r)
		return
	}
	if !hadMajority && (r.hasMajority() || (!r.isTimed && len(attestation.Mismatches) > 0)) {
		c.beginWait(r, now)
	}
	if r.hasMajority() && c.getAwaited(r) == 0 {
		c.decideRound(r)
	}
}

// beginWait also restarts a wait that a mismatch began, since the round's other candidates may still commit.
func (c *Collector) beginWait(r *attestationRound, now time.Duration) {
	if !r.isTimed {
		c.timedRounds = append(c.timedRounds, r)
	}
	r.isTimed, r.waitStartTime, r.timedOut = true, now, 0
	if r.hasMajority() {
		duration := now - r.startTime
		for _, attestation := range r.attestations {
			duration = max(duration, time.Duration(attestation.GetReusedReplayDuration()))
		}
		r.majorityDuration, r.loadAllowance = duration, c.attesters.getLoadAllowance(duration)
		for slot := range platform.GroupSize {
			if r.answered.containsSlot(slot) {
				c.attesters.recordSlowdown(slot, 0, duration, now)
			}
		}
	}
}

// getAwaited returns the replicas for which the round's decisions still wait.
func (c *Collector) getAwaited(r *attestationRound) slotSet {
	awaited := c.attesters.getAwaited() &^ r.answered &^ r.timedOut
	excluded := awaited
	for position := 0; position < len(r.candidates) && excluded != 0; position++ {
		excluded &= c.exclusion.getExcluded(r.candidates[position].deployment)
	}
	return awaited &^ excluded
}

// checkTimeouts ends the waits that had timed out at expiryTime, and reports whether none is left.
func (c *Collector) checkTimeouts(r *attestationRound, expiryTime time.Duration) bool {
	lag := expiryTime - r.waitStartTime
	for slot := range platform.GroupSize {
		if (r.answered | r.timedOut).containsSlot(slot) {
			continue
		}
		c.attesters.recordPendingLag(slot, lag)
		if lag < c.attesters.getTimeout(slot) {
			continue
		}
		if lag < c.attesters.getTimeout(slot)+c.attesters.limitAllowance(slot, r.loadAllowance) && c.isResponsive(slot, expiryTime) {
			continue
		}
		r.timedOut |= 1 << slot
		if r.hasMajority() {
			c.attesters.recordTimeout(slot, c.config.Loop.Now())
		}
	}
	r.isTimed = (r.answered | r.timedOut).getCount() < platform.GroupSize
	if r.undecidedCount > 0 && c.getAwaited(r) == 0 {
		c.decideRound(r)
	}
	return !r.isTimed
}

// isResponsive reports whether a replica has been silent for less than its timeout at expiryTime. One that sends no
// heartbeats always counts as responsive.
func (c *Collector) isResponsive(slot int, expiryTime time.Duration) bool {
	return slot == c.config.Self.Slot ||
		expiryTime-c.confirmationTimes[slot] < c.attesters.getTimeout(slot)
}

func (c *Collector) decideRound(r *attestationRound) {
	// Until a peer has had the same state, this replica's own mismatch may come from damage to its copy of a record.
	if r.counted&^(1<<c.config.Self.Slot) == 0 {
		return
	}
	for position := range r.candidates {
		candidate := &r.candidates[position]
		if candidate.isDecided {
			continue
		}
		matching, mismatching := r.countAttestations(position)
		c.exclusion.recordAttestations(r, position, matching, mismatching)
		if mismatching != 0 {
			mismatching &^= c.exclusion.getExcluded(candidate.deployment)
		}
		decision := c.newDecisions.New()
		decision.Transaction, decision.Attesters = candidate.transaction, uint32(matching)
		if mismatching != 0 {
			decision.Mismatch = formatMismatch(c.config.Self.Group, matching, mismatching, func(slot int) string {
				return r.describeMismatch(slot, position)
			})
		} else if matching.getCount() < platform.Majority {
			continue
		}
		candidate.isDecided = true
		c.attesters.recordDecision(r, c.config.Loop.Now())
		c.decisionCount++
		r.undecidedCount--
		if !r.isRetried {
			c.addUndecided(r, -1)
		}
		c.config.ProposeDecision(decision, candidate.byteCount)
	}
	c.exclusion.recordAgreements(r)
}

// reviewLateAttestation lets a replica that always answers after the decision be excluded and reported too.
func (c *Collector) reviewLateAttestation(r *attestationRound) {
	for position := range r.candidates {
		matching, mismatching := r.countAttestations(position)
		c.exclusion.recordAttestations(r, position, matching, mismatching)
	}
	c.exclusion.recordAgreements(r)
}

// HandleTick ends the waits that have timed out, and requests the replay of transactions that remain undecided.
func (c *Collector) HandleTick(now time.Duration) {
	c.attesters.updateMembers(c.config.DescribeMember, now)
	// A stall of this process counts only at the next tick, when the attestations that arrived meanwhile have been
	// read.
	expiryTime := min(now, c.lastTickTime+maxCountedTickInterval)
	c.timedRounds = slices.DeleteFunc(c.timedRounds, func(r *attestationRound) bool {
		return c.checkTimeouts(r, expiryTime)
	})
	c.lastTickTime = now
	dueTime := now - c.config.AttestationTimeout
	for i := range c.activeRounds {
		for rounds := &c.activeRounds[i]; rounds.Len() > 0 && rounds.Peek().dueTime <= dueTime; {
			c.retryRound(rounds.Pop())
		}
	}
	for c.retriedRounds.Len() > 0 && c.retriedRounds.Peek().dueTime <= now {
		delete(c.rounds, c.retriedRounds.Pop().index)
	}
	c.exclusion.handleTick(now, &c.attesters)
}

// retryRound requests the replay of the undecided candidates of r. That repeats no execution; see Replayer.
func (c *Collector) retryRound(r *attestationRound) {
	if r.undecidedCount == 0 {
		delete(c.rounds, r.index)
		return
	}
	c.addUndecided(r, -r.undecidedCount)
	r.isRetried, r.dueTime = true, c.lastTickTime+roundTimeout
	c.retriedRounds.Push(r)
	for i := range r.candidates {
		if candidate := &r.candidates[i]; !candidate.isDecided {
			c.requestReplay(candidate.transaction, candidate.byteCount, replayRequest{r.retryCount + 1, candidate.startTime})
		}
	}
}
