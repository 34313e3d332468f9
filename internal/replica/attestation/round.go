package attestation

import (
	"crypto/sha256"
	"math/bits"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// slotSet has bit i set for slot i.
type slotSet uint8

func (s slotSet) containsSlot(slot int) bool { return s&(1<<slot) != 0 }
func (s slotSet) getCount() int              { return bits.OnesCount8(uint8(s)) }
func (s slotSet) getFirstSlot() int          { return bits.TrailingZeros8(uint8(s)) }

// attestationRound is the collection of attestations for the transactions that one entry asked to replay.
type attestationRound struct {
	index, stateHash uint64
	candidates       []candidate
	// byteCount is the sum of that of the candidates.
	byteCount      int
	undecidedCount int
	attestations   [platform.GroupSize]*peerpb.Attestation
	// answered includes the replicas with another state hash, whose attestations are not kept. timedOut holds
	// those that had not answered at their timeout.
	answered, counted, timedOut slotSet
	// confirmed holds the replicas that have reported applying the entry.
	confirmed slotSet
	// retryCount is the least number of earlier rounds of any candidate.
	retryCount int
	// startTime is the earliest startTime of the candidates.
	startTime time.Duration
	// loadAllowance is the lag that the load of the group explains. It is set with the majority, as is majorityDuration.
	loadAllowance, majorityDuration time.Duration
	// dueTime is when the round leaves its queue in the Collector.
	dueTime time.Duration
	// waitStartTime is when a majority had answered. Until then it is when one replica had mismatched.
	waitStartTime      time.Duration
	isTimed, isRetried bool
}

type candidate struct {
	transaction uint64
	deployment  uint32
	isDecided   bool
	programHash uint64
	// byteCount is stateview.Transaction.GetByteCount.
	byteCount int
	// startTime is when its first round in this term began.
	startTime time.Duration
	// hash is the transaction hash of the logged completion.
	hash engine.Digest
}

func (r *attestationRound) getHash(slot, position int) engine.Digest {
	return engine.Digest(r.attestations[slot].Hashes[position*sha256.Size:])
}

func (r *attestationRound) hasMajority() bool { return r.counted.getCount() >= platform.Majority }

// countAttestations returns the replicas that attested the logged hash of a candidate, and those that attested
// another.
func (r *attestationRound) countAttestations(position int) (matching, mismatching slotSet) {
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

func (r *attestationRound) describeMismatch(slot, position int) string {
	for _, mismatch := range r.attestations[slot].Mismatches {
		if int(mismatch.Position) == position {
			return mismatch.Description
		}
	}
	return "its input or record differs"
}
