package endtoend

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The inputs compress well, so the log causes no snapshot. An eighth of the memory may wait for the disk.
func TestReplayOfTheLogWaitsForItsRowsToReachTheDisk(t *testing.T) {
	t.Parallel()
	const memoryBytes, contractCount, maxRowBytesInMemory = 96 << 20, 800, 20 << 20
	h := startRowsCluster(t, localcluster.Config{
		Environment: []string{fmt.Sprint("GOMEMLIMIT=", memoryBytes)}, NodeArguments: []string{"--inject-fsync-delay=50ms"},
		Settings: topology.Settings{StateCacheBytes: 1 << 20},
	})
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	follower, document := h.cluster.GetRunningFollowers(leader)[0], make([]byte, documentBytes)
	var contracts []client.StartRequest
	for range contractCount {
		contracts = append(contracts, client.StartRequest{ID: h.newID(0), Program: "await-proof", Input: document})
	}
	h.programs.startAll(contracts...)
	h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, follower, false))

	h.requireNoError(h.cluster.Restart(follower))
	h.waitUntil("the follower has replayed its log", func() bool {
		_, metrics := h.getNodePage(follower, "/metrics")
		stateBytes, segmentBytes := findGauge(metrics, "reprise_state_bytes"), findGauge(metrics, "reprise_segment_bytes")
		if stateBytes-segmentBytes > maxRowBytesInMemory {
			t.Fatalf("%.0f of %.0f bytes of state are in memory, expected at most %d", stateBytes-segmentBytes, stateBytes, maxRowBytesInMemory)
		}
		return stateBytes >= contractCount*documentBytes
	})
}

// findGauge returns zero unless metrics has the gauge with the given name.
func findGauge(metrics, name string) (value float64) {
	if match := regexp.MustCompile(`(?m)^` + name + `\{.* (\S+)$`).FindStringSubmatch(metrics); match != nil {
		value, _ = strconv.ParseFloat(match[1], 64)
	}
	return value
}
