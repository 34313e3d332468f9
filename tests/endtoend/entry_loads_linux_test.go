package endtoend

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

// loadJob mirrors the input of the programs of testdata/loads.
type loadJob struct {
	First, Count int
	Mailbox      string
}

// The values have 120 MB, of which each node used to make three copies for the one step that reads them.
func TestStepThatReadsManyLargeValuesNeedsLittleMemory(t *testing.T) {
	t.Parallel()
	const valueCount, valuesPerWriter, maxGrowthBytes = 2000, 16, 100 << 20
	c := startProgramCluster(t, "./testdata/loads", localcluster.Config{GroupCount: 1, Environment: []string{"GOMEMLIMIT=256MiB"}})
	var writers []client.StartRequest
	for first := 0; first < valueCount; first += valuesPerWriter {
		writers = append(writers, client.StartRequest{ID: fmt.Sprint("writer-", first), Program: "write", Input: loadJob{First: first, Count: valuesPerWriter}})
	}
	for batch := range slices.Chunk(writers, 8) {
		c.startAll(batch...)
		for _, outcome := range c.waitForAll(batch...) {
			c.requireCode(outcome, "")
		}
	}
	before := c.nodes.GetUsage()

	c.runTransaction("reader", "read", loadJob{Count: valueCount}, abortcode.LimitExceeded)
	c.runTransaction("last-reader", "read", loadJob{First: valueCount - 1, Count: 1}, "")
	for node, usage := range c.nodes.GetUsage().Nodes {
		growth := usage.PeakResidentBytes - before.Nodes[node].PeakResidentBytes
		t.Logf("the peak memory of node %v has grown by %d MiB", node, growth>>20)
		if growth > maxGrowthBytes {
			t.Errorf("that of node %v exceeds the expected %d MiB", node, maxGrowthBytes>>20)
		}
	}
}

// The rows have 27 MB, so the extension has several parts, and the chunk with the answers waits in the inbox.
func TestShortCommandsReachManyLargeRows(t *testing.T) {
	t.Parallel()
	const rowCount, valuesPerRow = 30, 15
	c := startProgramCluster(t, "./testdata/loads", localcluster.Config{GroupCount: 2})
	h := &rowsHarness{harness: &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}}
	c.runTransaction("writer", "write", loadJob{Count: valuesPerRow}, "")
	mailbox, deadline := h.newID(1), time.Now().Add(2*time.Hour)
	var waiters []client.StartRequest
	var extensions []client.DeadlineExtension
	for range rowCount {
		id := h.newID(0)
		waiters = append(waiters, client.StartRequest{ID: id, Program: "read-and-wait", Input: loadJob{0, valuesPerRow, mailbox}, Deadline: time.Hour})
		extensions = append(extensions, client.DeadlineExtension{TransactionID: id, Deadline: deadline})
	}
	c.startAll(waiters...)
	for _, waiter := range waiters {
		h.waitUntil(waiter.ID+" waits for its message", func() bool {
			description, err := c.client.DescribeTransaction(c.ctx, waiter.ID)
			return err == nil && strings.Contains(description.String(), "mailboxes")
		})
	}

	absentID := h.newID(0)
	endedIDs, err := c.client.ExtendDeadlines(c.ctx, append(extensions, client.DeadlineExtension{TransactionID: absentID, Deadline: deadline})...)
	if err != nil || !slices.Equal(endedIDs, []string{absentID}) {
		t.Fatalf("ExtendDeadlines returns %q and %v, expected only the absent ID", endedIDs, err)
	}
	c.sendAll(client.Message{ID: "message", Name: "mailboxes", Key: []string{mailbox}, Payload: []byte{}, Consumers: rowCount})
	for _, outcome := range c.waitForAll(waiters...) {
		c.requireCode(outcome, "")
	}
}
