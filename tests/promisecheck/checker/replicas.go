package checker

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// checkAttesters requires that each commit names a majority of attesters and always the same hash, and
// that no attester was unreachable for the transaction's whole life.
func checkAttesters(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		if !t.isCommitted() || t.final == nil {
			continue
		}
		audit := t.final.Audit
		if audit == nil {
			e.addViolation("%s has no audit", t.id)
			continue
		}
		attesters := slices.Compact(slices.Sorted(slices.Values(audit.Attesters)))
		e.require(len(attesters) >= record.Majority && audit.Hash != "", "%s committed with attesters %v and hash %q", t.id, attesters, audit.Hash)
		for _, observation := range t.observations {
			if observation.IsFinished() && observation.Audit != nil && observation.Audit.Hash != audit.Hash {
				e.addViolation("%s has the hashes %s and %s", t.id, observation.Audit.Hash, audit.Hash)
			}
		}
		for _, fault := range x.Faults {
			isAffected := func(slot uint32) bool { return fault.Affects(record.Node{Group: t.outcome.Group, Slot: int(slot)}) }
			if fault.DisablesNodes() && fault.Contains(t.start.Sent, t.outcome.Received) && slices.ContainsFunc(attesters, isAffected) {
				e.addViolation("%s has the attesters %v during %+v", t.id, attesters, fault)
			}
		}
	}
}

// checkDivergence requires that a transaction on which nodes disagree either aborts with replay_mismatch,
// or commits what a majority computed and attested.
func checkDivergence(x *index, e *Evaluation) {
	for _, t := range x.transactions {
		slots := t.start.Input.DivergingSlots
		if len(slots) == 0 || t.outcome == nil {
			continue
		}
		if !t.isCommitted() {
			e.require(t.getCode() == "replay_mismatch", "%s diverges on slots %v and ended as %+v", t.id, slots, t.outcome)
			continue
		}
		hasDivergingAttester := t.final != nil && t.final.Audit != nil &&
			slices.ContainsFunc(t.final.Audit.Attesters, func(slot uint32) bool { return slices.Contains(slots, int(slot)) })
		e.require(record.GroupSize-len(slots) >= record.Majority && t.outcome.Result.Choice == "" && !hasDivergingAttester,
			"%s diverges on slots %v and committed as %+v", t.id, slots, t.final)
	}
}

// groupPosition is a log index or a term of a group.
type groupPosition struct {
	group  int
	number uint64
}

// checkStateHashes requires that nodes report the same state hash for the same applied index. During a conversion, one
// index has a hash in each format.
func checkStateHashes(x *index, e *Evaluation) {
	type statePosition struct {
		groupPosition
		isConverted bool
	}
	firstStatuses := map[statePosition]*record.Status{}
	conversions := x.getCommands(record.RaiseVersion)
	for _, status := range x.Statuses {
		isConverting := len(conversions) > 0 && status.Received >= conversions[0].Began && status.Sent <= x.upgraded
		if status.AppliedIndex == 0 || status.StateHash == "" || isConverting && status.FormatVersion == 0 {
			continue
		}
		isConverted := len(conversions) == 0 || status.FormatVersion == formatversion.Latest ||
			status.FormatVersion == 0 && status.Sent > x.upgraded
		position := statePosition{groupPosition{status.Node.Group, status.AppliedIndex}, isConverted}
		if first := firstStatuses[position]; first == nil {
			firstStatuses[position] = status
		} else if *first.Node != *status.Node || first.StateHash != status.StateHash {
			e.require(first.StateHash == status.StateHash, "two state hashes at one index: %+v and %+v", first, status)
		}
	}
}

func checkLeaders(x *index, e *Evaluation) {
	leaders := map[groupPosition]record.Node{}
	for _, status := range x.Statuses {
		if status.Role != "leader" {
			continue
		}
		position := groupPosition{status.Node.Group, status.Term}
		if leader, found := leaders[position]; !found {
			leaders[position] = *status.Node
			e.EvidenceCount++
		} else if leader != *status.Node {
			e.addViolation("nodes %v and %v both lead term %d", leader, status.Node, status.Term)
		}
	}
}

// checkFullDisks requires that a node whose disk is full names the cause and then is no serving leader.
func checkFullDisks(x *index, e *Evaluation) {
	for _, fault := range x.Faults {
		if fault.Kind != record.FullDisk {
			continue
		}
		for _, slot := range fault.Slots {
			node := record.Node{Group: fault.Group, Slot: slot}
			e.require(slices.ContainsFunc(x.Statuses, func(status *record.Status) bool {
				text := status.Reason + " " + strings.Join(status.Alarms, " ")
				namesCause := strings.Contains(text, "space") || strings.Contains(text, "full")
				return *status.Node == node && fault.Contains(status.Sent, status.Received) && namesCause && !status.Serving
			}), "node %v never reported its full disk and stopped serving during %+v", node, fault)
		}
	}
}

func checkMisbehavingPrograms(x *index, e *Evaluation) {
	checkExpectedCodes(x, e, schema.MisbehaveProgram)
}
