package endtoend

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
)

func (c stageCluster) countListed(filter *reprisev1.TransactionFilter) (count int) {
	for request := (&reprisev1.ListTransactionsRequest{Filter: filter}); ; {
		page, err := c.client.ListTransactions(c.ctx, request)
		c.requireNoError(err)
		if len(page.UnreachableGroups) > 0 { // The list states that it is incomplete.
			request.Cursor, count = "", 0
			continue
		}
		request.Cursor, count = page.Cursor, count+len(page.Transactions)
		if page.Cursor == "" {
			return count
		}
	}
}

func TestListHasNewChildrenAndAbortingTransactions(t *testing.T) {
	t.Parallel()
	const childCount = 200
	c := startStageCluster(t, 2)
	for round := range 3 {
		id := fmt.Sprint("parent-", round)
		c.programs.runTransaction(id, "fan-out", childCount, "")
		if count := c.countListed(&reprisev1.TransactionFilter{IdPrefix: id + "/"}); count != childCount {
			t.Errorf("the list has %d children of %s, expected %d", count, id, childCount)
		}
	}
	c.programs.runTransaction("extended", "fan-out", childCount, "")
	endedIDs, err := c.client.ExtendDeadlines(c.ctx, client.DeadlineExtension{TransactionID: "extended/0"}, client.DeadlineExtension{TransactionID: "extended/99"})
	if err != nil || len(endedIDs) > 0 {
		t.Errorf("ExtendDeadlines of new children returns the ended IDs %q and the error %v", endedIDs, err)
	}

	// The abort awaits the release of a lock in a group that is down. A list that is slower has it as finished.
	id := listIDsInGroup("occupant", 0, 1)[0]
	c.startTransaction(id, "occupy", listIDsInGroup("berth", 1, 1))
	c.waitForDescription(id, "proofs")
	for slot := range platform.GroupSize {
		c.requireNoError(c.cluster.Kill(platform.NodeID{Group: 1, Slot: slot}))
	}
	terminated := make(chan error, 1)
	go func() {
		_, err := c.client.Terminate(c.ctx, id)
		terminated <- err
	}()
	c.waitForState(keyspace.NewFollowUpID(id), "has started", func(found client.Transaction) bool { return found.Status != client.StatusNotFound })
	filter := &reprisev1.TransactionFilter{IdPrefix: id, Program: "occupy", Groups: []uint32{0}}
	if count := c.countListed(filter); count == 0 {
		t.Errorf("the list lacks %s", id)
	}
	c.requireNoError(<-terminated)
}
