package attestation

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	maxRecentMismatches = 1024

	// The parts of the error message of a mismatch, which is its only durable record. They are a stored format:
	// parseMismatch reads them from the outcomes in the history.
	mismatchPrefix           = "the replay differs on "
	mismatchingReplicaFormat = "replica %v: "
	mismatchSeparator        = "; "
	attestersSeparator       = "; the logged execution is attested by ["
)

// AnswerState is what a replica has said about a transaction. The values are those of the API's AttestationState.
type AnswerState uint8

// The states of an Answer.
const (
	Pending    AnswerState = iota // The leader has no answer yet.
	Attested                      // The replay has the logged hash.
	Mismatched                    // The replay has another hash.
	Abstained                     // The replica could not replay, or has another group state.
	Absent                        // The transaction was decided without an answer from the replica.
)

// Answer is the answer of one replica for one transaction. Detail gives the reason for Mismatched or Abstained.
type Answer struct {
	State  AnswerState
	Detail string
}

// Answers is indexed by slot.
type Answers [platform.GroupSize]Answer

func (a *Answers) setAnswer(slot int, state AnswerState, detail string) {
	a[slot].State, a[slot].Detail = state, strings.Clone(detail)
}

type recentMismatch struct {
	hash        engine.Digest
	slot        int
	description string
}

func (c *Collector) rememberMismatches(r *attestationRound, slot int) {
	for _, mismatch := range r.attestations[slot].Mismatches {
		if int(mismatch.Position) < len(r.candidates) {
			kept := c.mismatches[max(0, len(c.mismatches)+1-maxRecentMismatches):]
			hash := r.candidates[mismatch.Position].hash
			c.mismatches = append(kept, recentMismatch{hash, slot, strings.Clone(mismatch.Description)})
		}
	}
}

// formatMismatch returns the error message of a transaction that is aborted for a mismatch.
func formatMismatch(group int, matching, mismatching slotSet, describeMismatch func(slot int) string) string {
	var agreeing, reasons []string
	for slot := range platform.GroupSize {
		node := platform.NodeID{Group: group, Slot: slot}
		if matching.containsSlot(slot) {
			agreeing = append(agreeing, node.String())
		} else if mismatching.containsSlot(slot) {
			reasons = append(reasons, fmt.Sprintf(mismatchingReplicaFormat, node)+describeMismatch(slot))
		}
	}
	return mismatchPrefix + strings.Join(reasons, mismatchSeparator) +
		attestersSeparator + strings.Join(agreeing, " ") + "]"
}

// parseMismatch is the inverse of formatMismatch. It ignores any other message.
func (a *Answers) parseMismatch(group int, message string) {
	end := strings.LastIndex(message, attestersSeparator)
	if !strings.HasPrefix(message, mismatchPrefix) || end < len(mismatchPrefix) {
		return
	}
	reasons := mismatchSeparator + message[len(mismatchPrefix):end]
	agreeing := strings.Fields(strings.TrimSuffix(message[end+len(attestersSeparator):], "]"))
	for slot := platform.GroupSize - 1; slot >= 0; slot-- {
		node := platform.NodeID{Group: group, Slot: slot}
		marker := mismatchSeparator + fmt.Sprintf(mismatchingReplicaFormat, node)
		if slices.Contains(agreeing, node.String()) {
			a.setAnswer(slot, Attested, "")
		} else if start := strings.LastIndex(reasons, marker); start >= 0 {
			a.setAnswer(slot, Mismatched, reasons[start+len(marker):])
			reasons = reasons[:start]
		}
	}
}

// GetPendingAnswers returns the answers so far for a transaction that waits for its decision.
func (c *Collector) GetPendingAnswers(transaction uint64) (answers Answers) {
	for _, index := range slices.Sorted(maps.Keys(c.rounds)) {
		r := c.rounds[index]
		position := slices.IndexFunc(r.candidates, func(other candidate) bool {
			return other.transaction == transaction
		})
		if position < 0 {
			continue
		}
		matching, mismatching := r.countAttestations(position)
		for slot := range platform.GroupSize {
			switch {
			case matching.containsSlot(slot):
				answers.setAnswer(slot, Attested, "")
			case mismatching.containsSlot(slot):
				answers.setAnswer(slot, Mismatched, r.describeMismatch(slot, position))
			case r.counted.containsSlot(slot):
				answers.setAnswer(slot, Abstained, "its replay could not run to the end")
			case r.answered.containsSlot(slot):
				answers.setAnswer(slot, Abstained, "its group state differs from the leader's")
			}
		}
	}
	return answers
}

// GetDecidedAnswers returns the answers for the transaction with the given hash, from the attesters of its
// decision or else from its errorMessage, and from the mismatches that this Collector remembers.
func (c *Collector) GetDecidedAnswers(hash engine.Digest, attesters uint32, errorMessage string) (answers Answers) {
	for slot := range answers {
		answers[slot].State = Absent
	}
	for _, mismatch := range c.mismatches {
		if mismatch.hash == hash {
			answers.setAnswer(mismatch.slot, Mismatched, mismatch.description)
		}
	}
	for slot := range answers {
		if slotSet(attesters).containsSlot(slot) {
			answers.setAnswer(slot, Attested, "")
		}
	}
	if attesters == 0 {
		answers.parseMismatch(c.config.Self.Group, errorMessage)
	}
	return answers
}
