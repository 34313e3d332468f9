package endtoend

import (
	"fmt"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

// loadJob mirrors the input of the programs of testdata/loads.
type loadJob struct{ First, Count int }

// The values have 120 MB, of which each node used to make three copies for the one step that reads them.
func TestStepThatReadsManyLargeValuesNeedsLittleMemory(t *testing.T) {
	t.Parallel()
	const valueCount, valuesPerWriter, maxGrowthBytes = 2000, 16, 100 << 20
	c := startProgramCluster(t, "./testdata/loads", localcluster.Config{GroupCount: 1, Environment: []string{"GOMEMLIMIT=256MiB"}})
	var writers []client.StartRequest
	for first := 0; first < valueCount; first += valuesPerWriter {
		writers = append(writers, client.StartRequest{ID: fmt.Sprint("writer-", first), Program: "write", Input: loadJob{first, valuesPerWriter}})
	}
	for batch := range slices.Chunk(writers, 8) {
		c.startAll(batch...)
		for _, outcome := range c.waitForAll(batch...) {
			c.requireCode(outcome, "")
		}
	}
	before := c.nodes.GetUsage()

	c.runTransaction("reader", "read", loadJob{0, valueCount}, abortcode.LimitExceeded)
	c.runTransaction("last-reader", "read", loadJob{valueCount - 1, 1}, "")
	for node, usage := range c.nodes.GetUsage().Nodes {
		growth := usage.PeakResidentBytes - before.Nodes[node].PeakResidentBytes
		t.Logf("the peak memory of node %v has grown by %d MiB", node, growth>>20)
		if growth > maxGrowthBytes {
			t.Errorf("that of node %v exceeds the expected %d MiB", node, maxGrowthBytes>>20)
		}
	}
}
