package endtoend

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// BenchmarkTenMapUpdates measures a transaction from its start to its outcome, with the delays of separate zones.
func BenchmarkTenMapUpdates(b *testing.B) {
	c := startProgramCluster(b, "./testdata/manykeys", localcluster.Config{
		GroupCount: 2, NodeArguments: []string{"--inject-round-trip=2ms", "--inject-fsync-delay=1ms"},
	})
	keys := make([]string, 10)
	for index := range keys {
		keys[index] = fmt.Sprint("order-", index)
	}
	c.runTransaction("initial", "extend", keys, "")
	var latencies []time.Duration
	for b.Loop() {
		startTime, foundCount := time.Now(), 0
		testkit.RequireNoError(b, c.runTransaction(fmt.Sprint(len(latencies)), "extend", keys, "").Result.Decode(&foundCount))
		latencies = append(latencies, time.Since(startTime))
		if foundCount != len(keys) {
			b.Fatalf("the program has found %d keys, expected %d", foundCount, len(keys))
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}
