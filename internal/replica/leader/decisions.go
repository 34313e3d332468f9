package leader

import (
	"crypto/sha256"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

const (
	// replayRequestDelay is when undecided transactions are replayed again, in case attestations were lost.
	replayRequestDelay = time.Second
	// roundTimeout is for how long late attestations can still decide a round.
	roundTimeout = 10 * time.Second
	// maxEarlyAttestations bounds the attestations of entries that this node has not yet applied.
	maxEarlyAttestations = 1024
)

// slotSet has bit i set for slot i.
type slotSet uint32

func (s slotSet) containsSlot(slot int) bool { return s&(1<<slot) != 0 }
func (s slotSet) getCount() int              { return bits.OnesCount32(uint32(s)) }

// decisionCollector turns attestations into decisions. A transaction is certified if a majority attests its
// hash, on the same group state, and no replica has mismatched by then. After the majority it waits for every
// replica that attesters awaits.
type decisionCollector struct {
	*Leader
	rounds map[uint64]*round
	// young and old hold the rounds before and after their replayRequestDelay, in order of index.
	young, old   fifo.Queue[*round]
	early        []earlyAttestation
	appliedIndex uint64
	// undecidedCount covers the young rounds.
	undecidedCount int
	attesters      attesterSet
	// timed lists the rounds whose wait has begun, until each replica has answered or timed out.
	timed        []*round
	lastTickTime time.Duration
	exclusion    exclusionPolicy
	newDecisions allocator.Values[enginepb.Decision]
	// mismatches holds the latest mismatches, including the late and the ignored ones, which are in no decision.
	mismatches []recentMismatch
}

type earlyAttestation struct {
	slot        int
	attestation *peerpb.Attestation
}

// round is the collection of attestations for the transactions that one entry asked to replay.
type round struct {
	index, stateHash uint64
	candidates       []candidate
	undecidedCount   int
	attestations     [platform.GroupSize]*peerpb.Attestation
	// answered includes the replicas with another state hash, whose attestations are not kept. timedOut holds
	// those that had not answered at their timeout.
	answered, counted, timedOut slotSet
	startTime                   time.Duration
	// waitStartTime is when a majority had answered. Until then it is when one replica had mismatched.
	waitStartTime  time.Duration
	isTimed, isOld bool
}

type candidate struct {
	transaction uint64
	deployment  uint32
	isDecided   bool
	programHash uint64
	// hash is the transaction hash of the logged completion.
	hash engine.Digest
}

func (r *round) getHash(slot, position int) engine.Digest {
	return engine.Digest(r.attestations[slot].Hashes[position*sha256.Size:])
}

func (v *decisionCollector) attachLeader(l *Leader) {
	v.Leader, v.rounds = l, map[uint64]*round{}
	v.attesters.attestationTimeout = l.Settings.AttestationTimeout
	v.exclusion.attachLeader(l)
}

// requestReplay makes every replica attest a transaction again, if it still needs a decision.
func (v *decisionCollector) requestReplay(number uint64) {
	if t := v.State.FindTransaction(number); t != nil && t.NeedsDecision() {
		entry := &v.proposer.reserveBytes(len(t.Record)).entry
		entry.ReplayRequests = append(entry.ReplayRequests, number)
	}
}

// HasExecuted reports whether the Leader's own steps produced all the completions that entry asks to
// replay. Those executions are then its attestation; otherwise it replays like a follower.
func HasExecuted(entry *enginepb.Entry) bool { return len(entry.ReplayRequests) == 0 }

func (v *decisionCollector) handleApplied(index uint64, entry *enginepb.Entry, result *engine.Result, stateHash uint64) {
	v.appliedIndex = index
	if len(result.Replays) > 0 {
		r := &round{index: index, stateHash: stateHash, startTime: v.Loop.Now(), undecidedCount: len(result.Replays)}
		r.candidates = make([]candidate, len(result.Replays))
		own := &peerpb.Attestation{Index: index, StateHash: stateHash, Hashes: make([]byte, 0, len(result.Replays)*sha256.Size)}
		for i, t := range result.Replays {
			hash := engine.HashTransaction(v.State.HashExecutionOf(t), t.Ending.Completion)
			r.candidates[i] = candidate{
				transaction: t.Number, deployment: t.Deployment, programHash: xxh3.HashString(t.Program), hash: hash,
			}
			own.Hashes = append(own.Hashes, hash[:]...)
		}
		v.rounds[index] = r
		v.young.Push(r)
		v.undecidedCount += r.undecidedCount
		if HasExecuted(entry) {
			v.receiveAttestation(v.Self.Slot, own)
		}
	}
	early := v.early
	v.early = nil
	for _, e := range early {
		v.receiveAttestation(e.slot, e.attestation)
	}
}

func (v *decisionCollector) receiveAttestation(slot int, attestation *peerpb.Attestation) {
	if attestation.Index > v.appliedIndex && len(v.early) < maxEarlyAttestations {
		v.early = append(v.early, earlyAttestation{slot, attestation})
	}
	r := v.rounds[attestation.Index]
	if r == nil || r.answered.containsSlot(slot) {
		return
	}
	now, hadMajority := v.Loop.Now(), r.hasMajority()
	r.answered |= 1 << slot
	if !hadMajority {
		v.attesters.recordLag(slot, 0, now)
	} else if !r.timedOut.containsSlot(slot) {
		v.attesters.recordLag(slot, now-r.waitStartTime, now)
	}
	if attestation.StateHash == r.stateHash && len(attestation.Hashes) == len(r.candidates)*sha256.Size {
		r.counted |= 1 << slot
		r.attestations[slot] = attestation
		v.rememberMismatches(r, slot)
	}
	if r.undecidedCount == 0 {
		v.reviewLateAttestation(r, attestation)
		return
	}
	if !hadMajority && (r.hasMajority() || (!r.isTimed && len(attestation.Mismatches) > 0)) {
		v.beginWait(r, now)
	}
	if r.hasMajority() && v.getAwaited(r) == 0 {
		v.decideRound(r)
	}
}

func (r *round) hasMajority() bool { return r.counted.getCount() >= platform.Majority }

// beginWait also restarts a wait that a mismatch began, since the round's other candidates may still commit.
func (v *decisionCollector) beginWait(r *round, now time.Duration) {
	if !r.isTimed {
		v.timed = append(v.timed, r)
	}
	r.isTimed, r.waitStartTime, r.timedOut = true, now, 0
}

// getAwaited returns the replicas for which the round's decisions still wait.
func (v *decisionCollector) getAwaited(r *round) slotSet {
	awaited := v.attesters.getAwaited() &^ r.answered &^ r.timedOut
	excluded := awaited
	for position := 0; position < len(r.candidates) && excluded != 0; position++ {
		excluded &= v.exclusion.getExcluded(r.candidates[position].deployment)
	}
	return awaited &^ excluded
}

// checkTimeouts ends the waits that had timed out at expiryTime, and reports whether none is left.
func (v *decisionCollector) checkTimeouts(r *round, expiryTime time.Duration) bool {
	lag := expiryTime - r.waitStartTime
	for slot := range platform.GroupSize {
		if (r.answered | r.timedOut).containsSlot(slot) || lag < v.attesters.getTimeout(slot) {
			continue
		}
		r.timedOut |= 1 << slot
		if r.hasMajority() {
			v.attesters.recordTimeout(slot, v.Loop.Now())
		}
	}
	r.isTimed = (r.answered | r.timedOut).getCount() < platform.GroupSize
	if r.undecidedCount > 0 && v.getAwaited(r) == 0 {
		v.decideRound(r)
	}
	return !r.isTimed
}

// countAttestations returns the replicas that attested the logged hash of a candidate, and those that attested another.
func (r *round) countAttestations(position int) (matching, mismatching slotSet) {
	for slot := range platform.GroupSize {
		if !r.counted.containsSlot(slot) {
			continue
		}
		if hash := r.getHash(slot, position); hash == r.candidates[position].hash {
			matching |= 1 << slot
		} else if hash != (engine.Digest{}) {
			mismatching |= 1 << slot
		}
	}
	return matching, mismatching
}

func (v *decisionCollector) decideRound(r *round) {
	// Until a peer has had the same state, this replica's own mismatch may come from damage to its copy of a record.
	if r.counted&^(1<<v.Self.Slot) == 0 {
		return
	}
	for position := range r.candidates {
		c := &r.candidates[position]
		if c.isDecided {
			continue
		}
		matching, mismatching := r.countAttestations(position)
		if mismatching != 0 {
			v.exclusion.recordMismatch(r, position, matching, mismatching)
			mismatching &^= v.exclusion.getExcluded(c.deployment)
		}
		decision := v.newDecisions.New()
		decision.Transaction, decision.Attesters = c.transaction, uint32(matching)
		if mismatching != 0 {
			decision.Mismatch = v.describeMismatch(matching, mismatching, func(slot int) string {
				return r.describeMismatch(slot, position)
			})
		} else if matching.getCount() < platform.Majority {
			continue
		}
		c.isDecided = true
		r.undecidedCount--
		if !r.isOld {
			v.undecidedCount--
		}
		entry := &v.proposer.reserveBytes(len(decision.Mismatch)).entry
		entry.Decisions = append(entry.Decisions, decision)
	}
	v.exclusion.recordAgreements(r)
}

// reviewLateAttestation lets a replica that always answers after the decision be excluded and reported too.
func (v *decisionCollector) reviewLateAttestation(r *round, attestation *peerpb.Attestation) {
	for _, mismatch := range attestation.Mismatches {
		if position := int(mismatch.Position); position < len(r.candidates) {
			matching, mismatching := r.countAttestations(position)
			v.exclusion.recordMismatch(r, position, matching, mismatching)
		}
	}
	v.exclusion.recordAgreements(r)
}

func (v *decisionCollector) handleTick(now time.Duration) {
	for slot := range platform.GroupSize {
		v.attesters.updateMember(slot, v.DescribeMember(slot), now)
	}
	// Timeouts are judged as of the previous tick: after a stall of this process, the attestations that arrived
	// meanwhile have then been read.
	v.timed = slices.DeleteFunc(v.timed, func(r *round) bool { return v.checkTimeouts(r, v.lastTickTime) })
	v.lastTickTime = now
	for v.young.Len() > 0 && now-v.young.Peek().startTime >= replayRequestDelay+v.Settings.AttestationTimeout {
		r := v.young.Pop()
		if r.undecidedCount == 0 {
			delete(v.rounds, r.index)
			continue
		}
		v.undecidedCount -= r.undecidedCount
		r.isOld = true
		v.old.Push(r)
		for _, c := range r.candidates {
			if !c.isDecided {
				v.requestReplay(c.transaction)
			}
		}
	}
	for v.old.Len() > 0 && now-v.old.Peek().startTime >= roundTimeout+v.Settings.AttestationTimeout {
		delete(v.rounds, v.old.Pop().index)
	}
	v.exclusion.handleTick(now)
}
