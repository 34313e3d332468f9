package summary

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// FormatLatency returns a latency in milliseconds with one decimal, or "infinite".
func FormatLatency(latency trace.Time) string {
	if latency >= trace.Never {
		return "infinite"
	}
	return fmt.Sprintf("%.1f ms", float64(latency)/float64(trace.Millisecond))
}

// FormatText returns the summary for a terminal. Its last line states the result.
func (s *Summary) FormatText() string {
	var text strings.Builder
	for index := range s.Phases {
		s.Phases[index].writeText(&text)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	if s.PlayerCount > 1 {
		fmt.Fprintf(table, "players\t%d\n", s.PlayerCount)
	}
	fmt.Fprintf(table, "contracts\t%d\n", s.ContractCount)
	for _, outcome := range slices.Sorted(maps.Keys(s.OutcomeCounts)) {
		fmt.Fprintf(table, "  %s\t%d\n", outcome, s.OutcomeCounts[outcome])
	}
	if s.Steady.SettledCount > 0 {
		fmt.Fprintf(table, "steady phase\t%.0f contracts/s offered, %.0f/s settled\n", s.Steady.OfferedRate, s.Steady.SettledRate)
		fmt.Fprintf(table, "longest gap between commits\t%s\n", FormatLatency(slices.Max(s.LongestCommitGaps)))
	}
	for _, row := range []struct {
		name string
		Percentiles
	}{
		{"proof to commit", s.Latency.Proof}, {"  in groups without a fault", s.Latency.Unaffected},
		{"arrival to commit", s.Latency.Arrival}, {"start acknowledgment", s.Latency.Start}, {"read", s.Latency.Read},
	} {
		if row.Count > 0 {
			fmt.Fprintf(table, "%s\tp50 %s, p99 %s, max %s\n", row.name, FormatLatency(row.P50), FormatLatency(row.P99), FormatLatency(row.Max))
		}
	}
	for _, burst := range s.Bursts {
		fmt.Fprintf(table, "%s burst of %d\tfinished in %s; p99 of the others %s\n", burst.Kind, burst.ContractCount, FormatLatency(burst.Duration), FormatLatency(burst.Others.P99))
		if burst.Unaffected.Count > 0 {
			fmt.Fprintf(table, "  in groups without a fault\tp99 of the others %s\n", FormatLatency(burst.Unaffected.P99))
		}
	}
	for _, restart := range s.Restarts {
		fmt.Fprintf(table, "restart of node %s\tcaught up in %s, with history in %s\n", restart.Node, FormatLatency(restart.CatchUp), FormatLatency(restart.HistoryCatchUp))
	}
	if s.AttestedByAllPercent != nil {
		fmt.Fprintf(table, "attested by all replicas\t%.2f%% of commits\n", *s.AttestedByAllPercent)
	}
	if s.StealSeconds > 0 {
		fmt.Fprintf(table, "CPU steal time\t%.2f s\n", s.StealSeconds)
	}
	if s.CPU.Cluster > 0 {
		fmt.Fprintf(table, "CPU per contract\tnodes and workers %.0f µs, feed %.0f µs, player %.0f µs\n", s.CPU.Cluster, s.CPU.Feed, s.CPU.Player)
	} else if s.CPU.Player > 0 {
		fmt.Fprintf(table, "CPU per contract\tfeeds %.0f µs, players %.0f µs\n", s.CPU.Feed, s.CPU.Player)
	}
	if s.MaxSendDelay > 0 {
		fmt.Fprintf(table, "longest delay of a player\t%s\n", FormatLatency(s.MaxSendDelay))
	}
	if s.Memory.PeakBytes > 0 {
		fmt.Fprintf(table, "peak memory\tnodes and workers %d MiB\n", s.Memory.PeakBytes>>20)
	}
	if s.Memory.BytesPerSuspended > 0 {
		fmt.Fprintf(table, "memory per suspended contract\t%.0f bytes per replica, including garbage\n", s.Memory.BytesPerSuspended)
	}
	if s.DiskBytes > 0 {
		fmt.Fprintf(table, "disk usage\tall nodes %d MiB\n", s.DiskBytes>>20)
	}
	table.Flush()
	for _, example := range s.Check.Examples {
		fmt.Fprintln(&text, example)
	}
	switch {
	case s.Error != "":
		fmt.Fprintf(&text, "%s\nFAILED: the run was cut short by the error above\n", s.Error)
	case !s.Passed:
		fmt.Fprintf(&text, "check FAILED: violations by rule: %s\n", strings.TrimPrefix(fmt.Sprint(s.Check.ViolationCounts), "map"))
	case s.Check.IsPartial:
		fmt.Fprintln(&text, "check passed for this shard's contracts; run `freight check` on all shards for balances and reads")
	default:
		fmt.Fprintf(&text, "check passed: %d contracts, %d feed requests, %d reads and every balance agree\n", s.ContractCount, s.FeedRequestCount, s.Latency.Read.Count)
	}
	return text.String()
}
