package leader

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	maxRecentMismatches = 1024

	// The parts of the error message of a mismatch, which is the only durable record of a mismatch.
	mismatchPrefix           = "the replay differs on "
	mismatchingReplicaFormat = "replica %v: "
	mismatchSeparator        = "; "
	attestersSeparator       = "; the logged execution is attested by ["
)

// Attestations is the answer of each replica for one transaction, by slot.
type Attestations [platform.GroupSize]struct {
	State  reprisev1.AttestationState
	Detail string
}

func (a *Attestations) setAnswer(slot int, state reprisev1.AttestationState, detail string) {
	a[slot].State, a[slot].Detail = state, strings.Clone(detail)
}

type recentMismatch struct {
	hash        engine.Digest
	slot        int
	description string
}

func (v *decisionCollector) rememberMismatches(r *round, slot int) {
	for _, mismatch := range r.attestations[slot].Mismatches {
		if int(mismatch.Position) < len(r.candidates) {
			kept := v.mismatches[max(0, len(v.mismatches)+1-maxRecentMismatches):]
			v.mismatches = append(kept, recentMismatch{r.candidates[mismatch.Position].hash, slot, strings.Clone(mismatch.Description)})
		}
	}
}

func (r *round) describeMismatch(slot, position int) string {
	for _, mismatch := range r.attestations[slot].Mismatches {
		if int(mismatch.Position) == position {
			return mismatch.Description
		}
	}
	return "its input or record differs"
}

func (v *decisionCollector) describeMismatch(
	matching, mismatching slotSet, describeMismatch func(slot int) string,
) string {
	var agreeing, reasons []string
	for slot := range platform.GroupSize {
		node := platform.NodeID{Group: v.Self.Group, Slot: slot}
		if matching.containsSlot(slot) {
			agreeing = append(agreeing, node.String())
		} else if mismatching.containsSlot(slot) {
			reasons = append(reasons, fmt.Sprintf(mismatchingReplicaFormat, node)+describeMismatch(slot))
		}
	}
	return mismatchPrefix + strings.Join(reasons, mismatchSeparator) + attestersSeparator + strings.Join(agreeing, " ") + "]"
}

// parseMismatch is the inverse of describeMismatch. It ignores any other message.
func (a *Attestations) parseMismatch(group int, message string) {
	end := strings.LastIndex(message, attestersSeparator)
	if !strings.HasPrefix(message, mismatchPrefix) || end < len(mismatchPrefix) {
		return
	}
	reasons, agreeing := mismatchSeparator+message[len(mismatchPrefix):end], strings.Fields(strings.TrimSuffix(message[end+len(attestersSeparator):], "]"))
	for slot := platform.GroupSize - 1; slot >= 0; slot-- {
		node := platform.NodeID{Group: group, Slot: slot}
		marker := mismatchSeparator + fmt.Sprintf(mismatchingReplicaFormat, node)
		if slices.Contains(agreeing, node.String()) {
			a.setAnswer(slot, reprisev1.AttestationState_ATTESTATION_STATE_ATTESTED, "")
		} else if start := strings.LastIndex(reasons, marker); start >= 0 {
			a.setAnswer(slot, reprisev1.AttestationState_ATTESTATION_STATE_DISSENTED, reasons[start+len(marker):])
			reasons = reasons[:start]
		}
	}
}

// GetPendingAttestations returns the answers so far for a transaction that waits for its decision.
func (l *Leader) GetPendingAttestations(transaction uint64) (answers Attestations) {
	for _, index := range slices.Sorted(maps.Keys(l.decisions.rounds)) {
		r := l.decisions.rounds[index]
		position := slices.IndexFunc(r.candidates, func(c candidate) bool { return c.transaction == transaction })
		if position < 0 {
			continue
		}
		matching, mismatching := r.countAttestations(position)
		for slot := range platform.GroupSize {
			switch {
			case matching.containsSlot(slot):
				answers.setAnswer(slot, reprisev1.AttestationState_ATTESTATION_STATE_ATTESTED, "")
			case mismatching.containsSlot(slot):
				answers.setAnswer(slot, reprisev1.AttestationState_ATTESTATION_STATE_DISSENTED, r.describeMismatch(slot, position))
			case r.counted.containsSlot(slot):
				answers.setAnswer(slot, reprisev1.AttestationState_ATTESTATION_STATE_ABSTAINED, "its replay could not run to the end")
			case r.answered.containsSlot(slot):
				answers.setAnswer(slot, reprisev1.AttestationState_ATTESTATION_STATE_ABSTAINED, "its group state differs from the leader's")
			}
		}
	}
	return answers
}

// GetDecidedAttestations returns the answers for the transaction with the given hash, from the attesters of its
// decision or else from its errorMessage, and from the mismatches that this Leader remembers.
func (l *Leader) GetDecidedAttestations(hash engine.Digest, attesters uint32, errorMessage string) (answers Attestations) {
	for slot := range answers {
		answers[slot].State = reprisev1.AttestationState_ATTESTATION_STATE_ABSENT
	}
	for _, mismatch := range l.decisions.mismatches {
		if mismatch.hash == hash {
			answers.setAnswer(mismatch.slot, reprisev1.AttestationState_ATTESTATION_STATE_DISSENTED, mismatch.description)
		}
	}
	for slot := range answers {
		if slotSet(attesters).containsSlot(slot) {
			answers.setAnswer(slot, reprisev1.AttestationState_ATTESTATION_STATE_ATTESTED, "")
		}
	}
	if attesters == 0 {
		answers.parseMismatch(l.Self.Group, errorMessage)
	}
	return answers
}
