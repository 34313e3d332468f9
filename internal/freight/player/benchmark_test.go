package player

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestMain(m *testing.M) { servertest.RunTestsOrBenchmarkServers(m) }

// BenchmarkPlay plays b.N contracts of the standard profile through the real client, against servers that store nothing
// and answer after 2 to 4 ms. Run it with -benchtime 1000000x.
func BenchmarkPlay(b *testing.B) {
	for _, test := range []struct{ groupCount, rate int }{{2, 30_000}, {2, 60_000}, {4, 150_000}, {4, 250_000}} {
		b.Run(fmt.Sprintf("groups=%d/rate=%d", test.groupCount, test.rate), func(b *testing.B) {
			if b.N < 1000 {
				return // The percentiles need some outcomes.
			}
			address, stopServers := servertest.StartBenchmarkServers(b, test.groupCount)
			player := newBenchmarkPlayer(b, address, test.rate)
			var startCPU time.Duration
			testkit.RequireNoError(b, player.Play(b.Context(), func(context.Context) (trace.Clock, error) {
				runtime.GC()
				debug.SetGCPercent(40)
				b.ReportAllocs()
				b.ResetTimer()
				startCPU = servertest.GetCPUTime()
				return trace.Clock{Origin: time.Now()}, nil
			}))
			b.ReportMetric(float64(servertest.GetCPUTime()-startCPU)/1e3/float64(b.N), "player-us/op")
			callCount, serverCPU := stopServers()
			b.ReportMetric(float64(serverCPU)/1e3/float64(b.N), "server-us/op")
			b.ReportMetric(float64(player.sentCount.Load())/float64(callCount), "writes/call")
			latencies := slices.Sorted(slices.Values(player.TakeProgress().Latencies))
			b.ReportMetric(latencies[len(latencies)/2].ToDuration().Seconds()*1e3, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].ToDuration().Seconds()*1e3, "p99-ms")
		})
	}
}

// newBenchmarkPlayer returns the player of a trace that inherits its suspended contracts.
func newBenchmarkPlayer(b *testing.B, address string, rate int) *Player {
	cluster, err := client.New(b.Context(), []string{address})
	testkit.RequireNoError(b, err)
	b.Cleanup(func() { cluster.Close() })
	var traces generator.Sequence
	options := generator.NewOptions()
	testkit.RequireNoError(b, traces.NewSource(options.GetLoadOptions())(func(*trace.Event) error { return nil }))
	options.Rate, options.Suspended, options.Duration = rate, 0, time.Duration(b.N)*time.Second/time.Duration(rate)
	source := traces.NewSource(options)
	index, err := trace.BuildIndex(b.Context(), source, trace.IndexOptions{})
	testkit.RequireNoError(b, err)
	return New(Config{Cluster: cluster, Source: source, Index: index, QueryTimeout: time.Minute})
}
