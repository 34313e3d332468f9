package endtoend

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// runCompetition lets receiverCount receivers wait on one key. Message 1 is for one of them, and message 2 for all
// others. It returns the time from the first message until the last outcome. afterSending may be nil.
func runCompetition(c *programCluster, key string, receiverCount int, afterSending func()) time.Duration {
	receivers := make([]client.StartRequest, receiverCount)
	for index := range receivers {
		receivers[index] = client.StartRequest{ID: fmt.Sprint(key, index), Program: "compete", Input: key}
	}
	c.startAll(receivers...)
	startTime := time.Now()
	c.sendAll(client.Message{ID: "one", Name: "items", Key: []string{key}, Payload: 1})
	c.sendAll(client.Message{ID: "rest", Name: "items", Key: []string{key}, Payload: 2, Consumers: uint32(receiverCount - 1)})
	if afterSending != nil {
		afterSending()
	}
	receiptCounts := map[int]int{}
	for _, outcome := range c.waitForAll(receivers...) {
		c.requireCode(outcome, "")
		var message int
		testkit.RequireNoError(c, outcome.Result.Decode(&message))
		receiptCounts[message]++
	}
	if receiptCounts[1] != 1 || receiptCounts[2] != receiverCount-1 {
		c.Fatalf("the messages were received %v times, expected once and %d times", receiptCounts, receiverCount-1)
	}
	return time.Since(startTime)
}

// killKeyOwner kills the leader of the group that owns a channel key, which is the home of the equal ID.
func killKeyOwner(c *programCluster, key string) func() {
	return func() { c.killLeader(c.client.GetHomeGroup(key)) }
}

func TestCompetingReceiversMatchOnceThroughFailover(t *testing.T) {
	t.Parallel()
	c := startProgramCluster(t, "testdata/long", localcluster.Config{GroupCount: 2})
	runCompetition(c, "key", 5000, killKeyOwner(c, "key"))
}

func BenchmarkCompetingReceivers(b *testing.B) {
	c := startProgramCluster(b, "testdata/long", localcluster.Config{GroupCount: 4})
	c.runSizes(b, "receiver", []int{80_000}, func(c *programCluster, key string, size int) time.Duration {
		return runCompetition(c, key, size, nil)
	})
	b.Run("failover", func(b *testing.B) {
		c.runSizes(b, "receiver", []int{80_000}, func(c *programCluster, key string, size int) time.Duration {
			testkit.RequireNoError(c, c.nodes.Recover())
			testkit.RequireNoError(c, c.nodes.WaitUntilReady(c.ctx))
			return runCompetition(c, key, size, killKeyOwner(c, key))
		})
	})
}
