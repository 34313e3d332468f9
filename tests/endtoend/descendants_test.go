package endtoend

import (
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The owner of the funds misses the abort, and after its restart hears the child's home before the parent's.
func TestChildOfAFollowUpFindsTheFundsReleasedAfterAnOutage(t *testing.T) {
	t.Parallel()
	const childHome, parentHome, owner, groupCount = 0, 1, 2, 3
	c := startProgramCluster(t, "./testdata/descendants", localcluster.Config{GroupCount: groupCount})
	findName := func(name string, group int) string {
		for keyspace.GetHome(name, groupCount) != group {
			name += "x"
		}
		return name
	}
	changeGroup := func(group int, changeNode func(platform.NodeID) error) {
		for slot := range platform.GroupSize {
			testkit.RequireNoError(t, changeNode(platform.NodeID{Group: group, Slot: slot}))
		}
	}
	waitForOperation := func(id, text string) {
		c.waitForCondition(id+" waits for "+text, func() bool {
			description, err := c.client.DescribeTransaction(c.ctx, id)
			return err == nil && len(description.Waits) == 1 && strings.Contains(description.Waits[0].Description, text)
		})
	}
	parentID, childID := findName("parent", parentHome), findName("child", childHome)
	order := map[string]string{"Account": findName("account", owner), "ChildID": childID}
	c.runTransaction("deposit", "deposit", order, "")
	c.startAll(client.StartRequest{ID: parentID, Program: "hold", Input: order})
	waitForOperation(parentID, "proofs")

	changeGroup(owner, c.nodes.Kill)
	_, err := c.client.Terminate(c.ctx, parentID)
	testkit.RequireNoError(t, err)
	waitForOperation(childID, "accounts")
	changeGroup(parentHome, c.nodes.Pause)
	changeGroup(owner, c.nodes.Restart)
	_, err = c.nodes.FindLeader(c.ctx, owner)
	testkit.RequireNoError(t, err)
	time.Sleep(2 * time.Second) // The child's request arrives meanwhile. If it is later, it needs no protection.
	testkit.RequireNoError(t, c.nodes.Recover())
	child, err := c.client.Wait(c.ctx, childID)
	if err != nil || child.ErrorCode != "" {
		t.Errorf("the child has ended with the code %q and the error %v, expected a commit", child.ErrorCode, err)
	}
}
