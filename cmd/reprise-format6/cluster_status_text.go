package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/programtext"
)

// These limits keep the outage of a large cluster readable.
const (
	maxPrintedProblems = 20
	maxDetailedGroups  = 4
	maxPrintedNodes    = 5
)

func isHealthy(health reprisev1.Health) bool { return health == reprisev1.Health_HEALTH_HEALTHY }

func countReadyNodes(group *reprisev1.GroupReport) (readyCount int) {
	for _, replica := range group.Replicas {
		if replica.State != nil && replica.State.UnreadyCause == "" {
			readyCount++
		}
	}
	return readyCount
}

func summarizeCluster(status *reprisev1.ClusterStatus) string {
	var leaderCount, readyCount, nodeCount, problemCount int
	for _, group := range status.Groups {
		if group.LeaderSlot != nil {
			leaderCount++
		}
		readyCount, nodeCount, problemCount = readyCount+countReadyNodes(group), nodeCount+len(group.Replicas), problemCount+len(group.Problems)
	}
	return fmt.Sprintf("groups with a leader %d/%d, nodes ready %d/%d, problems %d", leaderCount, len(status.Groups), readyCount, nodeCount, problemCount)
}

// printClusterStatus prints one row per group, then the nodes of the groups with problems, then the problems.
// The summary comes last, where it stays on the screen.
func printClusterStatus(output io.Writer, status *reprisev1.ClusterStatus, listsAllNodes bool) error {
	table := newTable(output)
	fmt.Fprintln(table, "GROUP\tHEALTH\tLEADER\tTERM\tREADY\tCOMMIT\tMAX LAG\tOPEN\tHELD\tSTATE HASH")
	var listedGroups []*reprisev1.GroupReport
	for _, group := range status.Groups {
		printGroupRow(table, group)
		if listsAllNodes || !isHealthy(group.Health) {
			listedGroups = append(listedGroups, group)
		}
	}
	if len(listedGroups) > 0 && (listsAllNodes || len(listedGroups) <= maxDetailedGroups) {
		fmt.Fprintln(table, "\nNODE\tADDRESS\tROLE\tREADY\tAPPLIED\tLAG\tSTATE HASH\tSAFE TO STOP\tVERSION")
		for _, group := range listedGroups {
			printNodeRows(table, group)
		}
	}
	printArchiveStatus(table, status)
	printSkippedReplicas(table, status)
	printDifferentSettings(table, status)
	printProblems(table, status)
	fmt.Fprintf(table, "\nCluster %s is %s: %s\n", status.ClusterId, programtext.FormatEnum(status.Health), summarizeCluster(status))
	return table.Flush()
}

func printGroupRow(table io.Writer, group *reprisev1.GroupReport) {
	leader := "none"
	if group.LeaderSlot != nil {
		leader = fmt.Sprintf("%d/%d", group.Group, *group.LeaderSlot)
	}
	var maxLag uint64
	var hashes []string
	for _, replica := range group.Replicas {
		maxLag = max(maxLag, replica.Lag)
		if replica.StateHash != "" {
			hashes = append(hashes, replica.StateHash)
		}
	}
	hash := "-"
	if hashCount := len(hashes); len(slices.Compact(hashes)) > 1 {
		hash = fmt.Sprintf("DIFFERENT at %d", group.StateHashIndex)
	} else if hashCount > 0 {
		hash = fmt.Sprintf("%s at %d on %d/%d", hashes[0], group.StateHashIndex, hashCount, len(group.Replicas))
	}
	// Only a leader knows the end of the log, and with it the lag and the present counts.
	leaderColumns := "-\t-\t-"
	if group.LeaderSlot != nil {
		leaderColumns = fmt.Sprintf("%d\t%d\t%d",
			maxLag, group.GetOpenTransactionCount(), group.GetHeldTransactionCount())
	}
	fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d/%d\t%s\t%s\t%s\n", group.Group, programtext.FormatEnum(group.Health), leader,
		formatLogPosition(group.Term), countReadyNodes(group), len(group.Replicas), formatLogPosition(group.CommitIndex),
		leaderColumns, hash)
}

// formatLogPosition formats a term or an index. They begin at 1, so 0 means that no replica has reported one.
func formatLogPosition(position uint64) string {
	if position == 0 {
		return "-"
	}
	return fmt.Sprint(position)
}

func printNodeRows(table io.Writer, group *reprisev1.GroupReport) {
	words := map[bool]string{false: "no", true: "yes"}
	for _, replica := range group.Replicas {
		fmt.Fprintf(table, "%d/%d\t%s\t", group.Group, replica.Slot, replica.Address)
		if state := replica.State; state == nil {
			fmt.Fprintf(table, "unreachable\tno\t-\t-\t-\t%s\t-\n", words[replica.SafeToStop])
		} else {
			fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%s\t%s\t%s\n", state.Role, words[state.UnreadyCause == ""], state.AppliedIndex, replica.Lag,
				cmp.Or(replica.StateHash, "-"), words[replica.SafeToStop], state.Version)
		}
	}
}

// printArchiveStatus describes the leader whose archive lags most.
func printArchiveStatus(output io.Writer, status *reprisev1.ClusterStatus) {
	var worst *reprisev1.ArchiveStatus
	for _, group := range status.Groups {
		for _, replica := range group.Replicas {
			if archive := replica.State.GetArchive(); archive != nil && archive.LagMicros >= worst.GetLagMicros() {
				worst = archive
			}
		}
	}
	switch {
	case worst == nil:
	case worst.CutTimeMicros == 0:
		fmt.Fprintln(output, "\nThe archive's cut is not known yet.")
	default:
		fmt.Fprintf(output, "\nThe archive's cut is at %s, and lags by %.1fs.\n",
			time.UnixMicro(worst.CutTimeMicros).UTC().Format(time.RFC3339), float64(worst.LagMicros)/1e6)
	}
}

func printSkippedReplicas(output io.Writer, status *reprisev1.ClusterStatus) {
	var lines []string
	for _, group := range status.Groups {
		for _, replica := range group.Replicas {
			if skipped := replica.Skipped; skipped != nil {
				reason := strings.ReplaceAll(programtext.FormatEnum(skipped.Reason), "_", " ")
				lines = append(lines, fmt.Sprintf("node %d/%d is %s: %s", group.Group, replica.Slot, reason, skipped.Detail))
			}
		}
	}
	printSection(output, "Commits do not wait for the replay of these nodes:", lines)
}

// printDifferentSettings does not count as a problem, because a rolling change waits for a healthy cluster.
func printDifferentSettings(output io.Writer, status *reprisev1.ClusterStatus) {
	nodes := map[string][]string{}
	for _, group := range status.Groups {
		for _, replica := range group.Replicas {
			if settings := replica.State.GetSettings(); settings != "" {
				nodes[settings] = append(nodes[settings], fmt.Sprintf("%d/%d", group.Group, replica.Slot))
			}
		}
	}
	if len(nodes) < 2 {
		return
	}
	fmt.Fprintln(output, "\nThe nodes have different [settings]; of those that are not replicated, the leader's apply:")
	for _, settings := range slices.Sorted(maps.Keys(nodes)) {
		fmt.Fprintf(output, "  %s on %s\n", settings, formatNodeList(nodes[settings]))
	}
}

func formatNodeList(ids []string) string {
	if len(ids) > maxPrintedNodes {
		ids = append(ids[:maxPrintedNodes:maxPrintedNodes], "...")
	}
	return strings.Join(ids, " ")
}

// printProblems begins with the groups that are unavailable.
func printProblems(output io.Writer, status *reprisev1.ClusterStatus) {
	var problems []string
	for _, group := range slices.SortedStableFunc(slices.Values(status.Groups), func(a, b *reprisev1.GroupReport) int { return cmp.Compare(b.Health, a.Health) }) {
		problems = append(problems, group.Problems...)
	}
	printSection(output, "Problems:", problems)
}

func printSection(output io.Writer, heading string, lines []string) {
	if len(lines) == 0 {
		return
	}
	fmt.Fprintln(output, "\n"+heading)
	for _, line := range lines[:min(len(lines), maxPrintedProblems)] {
		// An alarm can contain a program's error message.
		fmt.Fprintln(output, " ", programtext.EscapeText(line))
	}
	if len(lines) > maxPrintedProblems {
		fmt.Fprintf(output, "  and %d more; --json lists all\n", len(lines)-maxPrintedProblems)
	}
}
