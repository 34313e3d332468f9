package monitoring

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/platform"
)

// assessGroup derives the report of a group, except for its activity, from the answers of its nodes.
func assessGroup(index int, addresses []string, answers [platform.GroupSize]nodeAnswer) *reprisev1.GroupReport {
	group := &reprisev1.GroupReport{Group: uint32(index), StateHashIndex: findComparableIndex(answers)}
	var mostApplied *reprisev1.ReplicaState
	for slot, answer := range answers {
		replica := &reprisev1.ReplicaReport{Slot: uint32(slot), Address: addresses[slot], State: answer.report.GetState()}
		group.Replicas = append(group.Replicas, replica)
		if answer.err != nil {
			replica.Error = answer.err.Error()
			continue
		}
		for _, hash := range answer.report.StateHashes {
			if hash.Index == group.StateHashIndex {
				replica.StateHash = fmt.Sprintf("%016x", hash.Hash)
			}
		}
		state := replica.State
		group.Term, group.CommitIndex = max(group.Term, state.Term), max(group.CommitIndex, state.CommitIndex)
		// A deposed leader may not know it yet.
		if state.Serving && (group.LeaderSlot == nil || state.Term > group.Replicas[*group.LeaderSlot].State.Term) {
			group.LeaderSlot = new(uint32(slot))
		}
		if state.AppliedIndex > mostApplied.GetAppliedIndex() {
			mostApplied = state
		}
	}
	if group.LeaderSlot != nil {
		group.OpenTransactionCount = new(mostApplied.GetOpenTransactionCount())
		group.HeldTransactionCount = new(mostApplied.GetHeldTransactionCount())
	}
	for slot, replica := range group.Replicas {
		if replica.State != nil {
			replica.Lag = group.CommitIndex - min(group.CommitIndex, replica.State.AppliedIndex)
		}
		replica.SafeToStop = findReasonNotToStop(group, slot) == ""
	}
	markSkippedReplicas(group)
	group.Problems = listProblems(group)
	switch {
	case group.LeaderSlot == nil:
		group.Health = reprisev1.Health_HEALTH_UNAVAILABLE
	case len(group.Problems) > 0:
		group.Health = reprisev1.Health_HEALTH_DEGRADED
	default:
		group.Health = reprisev1.Health_HEALTH_HEALTHY
	}
	return group
}

// markSkippedReplicas copies the leader's list into the reports of the replicas that it names.
func markSkippedReplicas(group *reprisev1.GroupReport) {
	if group.LeaderSlot == nil {
		return
	}
	for _, skipped := range group.Replicas[*group.LeaderSlot].State.SkippedReplicas {
		if int(skipped.Slot) < len(group.Replicas) {
			group.Replicas[skipped.Slot].Skipped = skipped
		}
	}
}

// findComparableIndex returns the highest of the log indexes for which the most replicas have a state hash, or 0.
func findComparableIndex(answers [platform.GroupSize]nodeAnswer) (bestIndex uint64) {
	replicaCounts := map[uint64]int{}
	for _, answer := range answers {
		for _, hash := range answer.report.GetStateHashes() {
			replicaCounts[hash.Index]++
			if count, bestCount := replicaCounts[hash.Index], replicaCounts[bestIndex]; count > bestCount || (count == bestCount && hash.Index > bestIndex) {
				bestIndex = hash.Index
			}
		}
	}
	return bestIndex
}

func getNodeID(group *reprisev1.GroupReport, replica *reprisev1.ReplicaReport) platform.NodeID {
	return platform.NodeID{Group: int(group.Group), Slot: int(replica.Slot)}
}

// describeDeficiency says why a replica could not take over from a failed one, or returns "". The text is public.
func describeDeficiency(group *reprisev1.GroupReport, replica *reprisev1.ReplicaReport) string {
	switch id := getNodeID(group, replica); {
	case replica.State == nil:
		return fmt.Sprintf("node %v is unreachable", id)
	case replica.State.UnreadyCause != "":
		return fmt.Sprintf("node %v is not ready: %s", id, replica.State.UnreadyCause)
	case !replica.State.HistoryComplete:
		return fmt.Sprintf("node %v is still copying the history", id)
	case slices.ContainsFunc(replica.State.Alarms, func(alarm *reprisev1.ReplicaAlarm) bool { return alarm.Kind == "executor" }):
		return fmt.Sprintf("node %v cannot run programs", id)
	default:
		return ""
	}
}

// findReasonNotToStop returns why the node in slot should not be stopped now, or "". The text is public.
func findReasonNotToStop(group *reprisev1.GroupReport, slot int) string {
	for otherSlot, other := range group.Replicas {
		if deficiency := describeDeficiency(group, other); deficiency != "" && otherSlot != slot {
			return deficiency
		}
	}
	if group.LeaderSlot == nil {
		return describeMissingLeader(group)
	}
	return ""
}

func describeMissingLeader(group *reprisev1.GroupReport) string {
	return fmt.Sprintf("group %d has no serving leader", group.Group)
}

// describeEmptyDisks returns the remedy for a group that has too few disks with data to elect a leader, or "".
func describeEmptyDisks(group *reprisev1.GroupReport) string {
	var slots []uint32
	for _, replica := range group.Replicas {
		if strings.HasPrefix(replica.State.GetReason(), consensus.EmptyDiskReason) {
			slots = append(slots, replica.Slot)
		}
	}
	if platform.GroupSize-len(slots) >= platform.Majority {
		return ""
	}
	return fmt.Sprintf(", and cannot elect one because %d of %d disks are empty (slots %v): if the group has never had a leader, stop those nodes and run "+
		"'reprise node init' for each, or 'reprise restore node' during a restore; otherwise both can lose commits, so mount the original disks, "+
		"or restore all groups as a new cluster (see docs/recovery.md)",
		len(slots), platform.GroupSize, slots)
}

func listProblems(group *reprisev1.GroupReport) (problems []string) {
	if group.LeaderSlot == nil {
		problems = append(problems, describeMissingLeader(group)+describeEmptyDisks(group))
	}
	var hashes, alarmTexts []string
	for _, replica := range group.Replicas {
		if problem := describeDeficiency(group, replica); problem != "" {
			if detail := replica.Error + replica.State.GetReason(); detail != "" {
				problem += " (" + detail + ")"
			}
			problems = append(problems, problem)
		}
		for _, alarm := range replica.State.GetAlarms() {
			// Every replica reports an exclusion with the same text.
			if alarm.Kind != "exclusion" || !slices.Contains(alarmTexts, alarm.Text) {
				alarmTexts = append(alarmTexts, alarm.Text)
				problems = append(problems, fmt.Sprintf("node %v has the alarm %s: %s", getNodeID(group, replica), alarm.Kind, alarm.Text))
			}
		}
		if replica.StateHash != "" && !slices.Contains(hashes, replica.StateHash) {
			hashes = append(hashes, replica.StateHash)
		}
	}
	if len(hashes) > 1 {
		problems = append(problems, fmt.Sprintf("group %d has different state hashes at log index %d: %s", group.Group, group.StateHashIndex, strings.Join(hashes, ", ")))
	}
	return problems
}
