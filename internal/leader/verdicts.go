package leader

import (
	"crypto/sha256"
	"math/bits"
	"time"

	"github.com/gendry-freight/reprise/internal/allocator"
	"github.com/gendry-freight/reprise/internal/engine"
	"github.com/gendry-freight/reprise/internal/fifo"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// replayRequestDelay is when undecided transactions are replayed again, in case attestations were lost.
	replayRequestDelay = time.Second
	// roundLifetime is for how long late attestations can still decide a round.
	roundLifetime = 10 * time.Second
	// maxEarlyAttestations bounds the attestations of entries that this node has not yet applied.
	maxEarlyAttestations = 1024
	// lagSmoothing is the weight of the average against a new sample of a replica's lag.
	lagSmoothing = 8
)

// slotSet has bit i set for slot i.
type slotSet uint32

func (s slotSet) containsSlot(slot int) bool { return s&(1<<slot) != 0 }
func (s slotSet) getCount() int              { return bits.OnesCount32(uint32(s)) }

// verdictCollector turns attestations into verdicts. A transaction is certified if a majority attests its
// hash, on the same group state, and no replica has dissented by then. After the majority it waits a
// bounded time for the replicas that are in sync, which means that they usually answer within that time.
type verdictCollector struct {
	*Leader
	rounds map[uint64]*round
	// young and old hold the rounds before and after their replayRequestDelay, in order of index.
	young, old   fifo.Queue[*round]
	early        []earlyAttestation
	appliedIndex uint64
	// undecidedCount covers the young rounds.
	undecidedCount int
	// lags is each replica's average delay behind the majority.
	lags        [platform.GroupSize]time.Duration
	exclusion   exclusionPolicy
	newVerdicts allocator.Values[enginepb.Verdict]
	// dissents holds the latest dissents, including the late and the ignored ones, which are in no verdict.
	dissents []recentDissent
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
	// answered includes the replicas with another state hash, whose attestations are not kept.
	answered, counted slotSet
	startTime         time.Duration
	// waitStartTime is set when a majority has answered or one replica has dissented.
	waitStartTime                  time.Duration
	isWaiting, waitHasEnded, isOld bool
}

type candidate struct {
	transaction uint64
	deployment  uint32
	isDecided   bool
	// hash is the transaction hash of the logged completion.
	hash engine.Digest
}

func (r *round) getHash(slot, position int) engine.Digest {
	return engine.Digest(r.attestations[slot].Hashes[position*sha256.Size:])
}

func (v *verdictCollector) attachLeader(l *Leader) {
	v.Leader, v.rounds = l, map[uint64]*round{}
	v.exclusion.attachLeader(l)
}

// requestReplay makes every replica attest a transaction again, if it still needs a verdict.
func (v *verdictCollector) requestReplay(number uint64) {
	if t := v.State.FindTransaction(number); t != nil && t.NeedsVerdict() {
		entry := &v.proposer.reserveBytes(len(t.Record)).entry
		entry.ReplayRequests = append(entry.ReplayRequests, number)
	}
}

// HasExecuted reports whether the Leader's own steps produced all the completions that entry asks to
// replay. Those executions are then its attestation; otherwise it replays like a follower.
func HasExecuted(entry *enginepb.Entry) bool { return len(entry.ReplayRequests) == 0 }

func (v *verdictCollector) handleApplied(index uint64, entry *enginepb.Entry, result *engine.Result, stateHash uint64) {
	v.appliedIndex = index
	if len(result.Replays) > 0 {
		r := &round{index: index, stateHash: stateHash, startTime: v.Loop.Now(), undecidedCount: len(result.Replays)}
		r.candidates = make([]candidate, len(result.Replays))
		own := &peerpb.Attestation{Index: index, StateHash: stateHash, Hashes: make([]byte, 0, len(result.Replays)*sha256.Size)}
		for i, t := range result.Replays {
			hash := engine.HashTransaction(v.State.HashExecutionOf(t), t.Ending.Completion)
			r.candidates[i] = candidate{transaction: t.Number, deployment: t.Deployment, hash: hash}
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

func (v *verdictCollector) receiveAttestation(slot int, attestation *peerpb.Attestation) {
	if attestation.Index > v.appliedIndex && len(v.early) < maxEarlyAttestations {
		v.early = append(v.early, earlyAttestation{slot, attestation})
	}
	r := v.rounds[attestation.Index]
	if r == nil || r.answered.containsSlot(slot) {
		return
	}
	r.answered |= 1 << slot
	if !r.isWaiting {
		v.recordLag(slot, 0)
	} else {
		v.recordLag(slot, v.Loop.Now()-r.waitStartTime)
	}
	if attestation.StateHash == r.stateHash && len(attestation.Hashes) == len(r.candidates)*sha256.Size {
		r.counted |= 1 << slot
		r.attestations[slot] = attestation
		v.rememberDissents(r, slot)
	}
	if r.undecidedCount == 0 {
		v.reviewLateDissent(r, attestation)
		return
	}
	startsWaiting := !r.isWaiting && (r.counted.getCount() >= platform.Majority || len(attestation.Dissents) > 0)
	if startsWaiting {
		r.isWaiting, r.waitStartTime = true, v.Loop.Now()
	}
	switch {
	case r.waitHasEnded || (r.counted.getCount() >= platform.Majority && v.getAwaited(r) == 0):
		v.decideRound(r)
	case startsWaiting:
		v.scheduleCallback(v.Settings.AttestationWait, func() { v.endWait(r) })
	}
}

func (v *verdictCollector) recordLag(slot int, lag time.Duration) {
	v.lags[slot] += (min(lag, v.Settings.AttestationWait) - v.lags[slot]) / lagSmoothing
}

// getAwaited returns the in-sync replicas that have not answered.
func (v *verdictCollector) getAwaited(r *round) (awaited slotSet) {
	for slot, lag := range v.lags {
		if lag < v.Settings.AttestationWait/2 {
			awaited |= 1 << slot
		}
	}
	return awaited &^ r.answered
}

func (v *verdictCollector) endWait(r *round) {
	r.waitHasEnded = true
	if r.undecidedCount == 0 {
		return
	}
	for slot := range v.lags {
		if !r.answered.containsSlot(slot) && r.counted.getCount() >= platform.Majority {
			v.lags[slot] = max(v.lags[slot], v.Settings.AttestationWait*3/4)
		}
	}
	v.decideRound(r)
}

// countAttestations returns the replicas that attested the logged hash of a candidate, and those that attested another.
func (r *round) countAttestations(position int) (matching, dissenting slotSet) {
	for slot := range platform.GroupSize {
		if !r.counted.containsSlot(slot) {
			continue
		}
		if hash := r.getHash(slot, position); hash == r.candidates[position].hash {
			matching |= 1 << slot
		} else if hash != (engine.Digest{}) {
			dissenting |= 1 << slot
		}
	}
	return matching, dissenting
}

func (v *verdictCollector) decideRound(r *round) {
	for position := range r.candidates {
		c := &r.candidates[position]
		if c.isDecided {
			continue
		}
		matching, dissenting := r.countAttestations(position)
		if dissenting != 0 {
			v.exclusion.recordDissent(r, position, matching, dissenting)
			dissenting &^= v.exclusion.getExcluded(c.deployment)
		}
		verdict := v.newVerdicts.New()
		verdict.Transaction, verdict.Attesters = c.transaction, uint32(matching)
		if dissenting != 0 {
			verdict.Mismatch = v.describeMismatch(r, position, matching, dissenting)
		} else if matching.getCount() < platform.Majority {
			continue
		}
		c.isDecided = true
		r.undecidedCount--
		if !r.isOld {
			v.undecidedCount--
		}
		entry := &v.proposer.reserveBytes(len(verdict.Mismatch)).entry
		entry.Verdicts = append(entry.Verdicts, verdict)
	}
}

// reviewLateDissent lets a replica that always answers after the verdict be excluded and reported too.
func (v *verdictCollector) reviewLateDissent(r *round, attestation *peerpb.Attestation) {
	for _, dissent := range attestation.Dissents {
		if position := int(dissent.Position); position < len(r.candidates) {
			matching, dissenting := r.countAttestations(position)
			v.exclusion.recordDissent(r, position, matching, dissenting)
		}
	}
}

func (v *verdictCollector) handleTick(now time.Duration) {
	for v.young.Len() > 0 && now-v.young.Peek().startTime >= replayRequestDelay+v.Settings.AttestationWait {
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
	for v.old.Len() > 0 && now-v.old.Peek().startTime >= roundLifetime+v.Settings.AttestationWait {
		delete(v.rounds, v.old.Pop().index)
	}
	v.exclusion.handleTick(now)
}
