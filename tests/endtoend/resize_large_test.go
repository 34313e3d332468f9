package endtoend

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
)

var buildMovesProgram = newSharedBuild("./testdata/moves", "")

// terminateTogether ends up to 64 transactions in one log entry.
func (h inspectionHarness) terminateTogether(requests []client.StartRequest) {
	batch := &reprisev1.SubmitRequest{}
	for _, request := range requests {
		batch.Terminations = append(batch.Terminations, &reprisev1.CancelRequest{Id: request.ID})
	}
	h.submitUntilFinal(batch)
}

// Each termination adds a block of about 12 MB to the history of group 1. Its leader copies the first, and Apply forwards the second.
func TestDrainCopiesHistoryBlocksLargerThanAnEntry(t *testing.T) {
	t.Parallel()
	const blockOutcomeCount, documentCount = 64, 3
	h := startOrderingCluster(t, getNodeExecutable(), buildMovesProgram(t))
	var keys []string
	for index := range documentCount {
		keys = append(keys, h.findName(fmt.Sprint("document-", index), 1))
		h.programs.sendAll(client.Message{
			ID: "document", Name: "documents", Key: keys[index:], Payload: strings.Repeat("x", 64_000), Consumers: 2 * blockOutcomeCount,
		})
	}
	var requests []client.StartRequest
	for index := range 2 * blockOutcomeCount {
		id := h.findName(fmt.Sprint("receiver-", index), 1)
		requests = append(requests, client.StartRequest{ID: id, Program: "receive", Input: slices.Concat(keys, []string{id})})
	}
	h.programs.startAll(requests...)
	countChoices := func(id string) int {
		description, err := h.client.DescribeTransaction(h.ctx, id)
		h.requireNoError(err)
		return len(description.Choices)
	}
	for _, request := range requests {
		h.waitUntil(request.ID+" has all documents", func() bool { return countChoices(request.ID) == documentCount })
	}

	h.terminateTogether(requests[:blockOutcomeCount])
	h.beginResize(1, 2)
	h.runClusterCommand(true, "shards moved", "resize", "--pause")
	h.terminateTogether(requests[blockOutcomeCount:])
	h.runClusterCommand(true, "Group 1 is removed", "resize", "--resume")
	h.runClusterCommand(true, "is retired", "retire", "1")
	for _, outcome := range h.programs.waitForAll(requests...) {
		h.programs.requireCode(outcome, abortcode.Terminated)
		if count := countChoices(outcome.ID); count != documentCount {
			t.Fatalf("the copy of %s has %d choices, expected %d", outcome.ID, count, documentCount)
		}
	}
}
