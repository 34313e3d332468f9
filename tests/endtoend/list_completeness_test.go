package endtoend

import (
	"fmt"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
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

// The parent in group 0 stays undecided, because one of its children belongs to group 2.
func TestListNamesTheGroupOfAParentThatMayHaveCommitted(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 3)
	killGroup := func(group int) {
		for slot := range platform.GroupSize {
			c.requireNoError(c.cluster.Kill(platform.NodeID{Group: group, Slot: slot}))
		}
	}
	requireUnreachableGroups := func(expected ...uint32) {
		t.Helper()
		page, err := c.client.ListTransactions(c.ctx, &reprisev1.ListTransactionsRequest{Filter: &reprisev1.TransactionFilter{Groups: []uint32{1}}})
		c.requireNoError(err)
		if !slices.EqualFunc(page.UnreachableGroups, expected, func(actual *reprisev1.UnreachableGroup, group uint32) bool { return actual.Group == group }) {
			t.Errorf("the list of group 1 has the unreachable groups %v, expected %v", page.UnreachableGroups, expected)
		}
	}
	killGroup(2)
	id := inspectionHarness{harness: c.harness}.findName("parent", 0)
	c.startTransaction(id, "fan-out", 20)
	c.waitForDescription(id, "the prepare of group 2")
	requireUnreachableGroups()
	killGroup(0)
	requireUnreachableGroups(0)
}

func TestDescriptionNamesTheGroupWhoseOutboxBlocksAStep(t *testing.T) {
	t.Parallel()
	programs := startProgramCluster(t, buildOrderingProgram(t), localcluster.Config{GroupCount: 2, Settings: topology.Settings{MaxOutboxBytes: 1}})
	h := orderingHarness{inspectionHarness: inspectionHarness{&harness{T: t, ctx: programs.ctx, cluster: programs.nodes, client: programs.client}, programs}}
	key := h.findName("key", 1)
	first, second := h.findName("first", 0), h.findName("second", 0)
	h.programs.startAll(newWaiter(first, "receive", orderingDeadline, first, key), newWaiter(second, "receive", orderingDeadline, second, key))
	h.changeGroup(1, h.cluster.Kill)
	c := stageCluster{harness: h.harness}
	h.programs.sendAll(newProofFrom("sender", first)) // Its next request fills the outbox.
	c.waitForDescription(first, "unreachable: group 1")
	h.programs.sendAll(newProofFrom("sender", second))
	c.waitForDescription(second, "group 1 to acknowledge the outbox")
}
