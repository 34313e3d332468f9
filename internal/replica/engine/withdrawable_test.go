package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// newBranchReceiverBody returns a program that ends after duration, while its branch waits on key.
func newBranchReceiverBody(key string, duration time.Duration) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		tx.Go(func() error { return newReceiverBody(keyspace.Channel, key, time.Hour, "sender")(tx) })
		tx.Sleep(duration)
		return nil
	}
}

// cutOffBranch lets a branch of group 0 wait on key until its program ends after duration. It then cuts that group off,
// and advances the time by 2 s.
func (c placementCluster) cutOffBranch(key string, duration time.Duration) {
	c.runBody(0, newBranchReceiverBody(key, duration))
	c.isCutOff[0] = true
	c.advanceTime(2 * time.Second)
}

func (c placementCluster) endOutageAfter(duration time.Duration) {
	c.advanceTime(duration)
	clear(c.isCutOff)
	c.runUntilIdle()
	c.advanceTime(time.Second)
}

func TestCancelledWaitHidesNoMessage(t *testing.T) {
	for _, test := range []struct {
		ttl     int64
		timeout time.Duration
	}{{0, time.Millisecond}, {second / 2, time.Millisecond}, {second / 2, 600 * time.Millisecond}} {
		for _, home := range []int{1, 2} {
			c := newPlacementCluster(t, 3)
			key := c.findKey("key", 1)
			c.cutOffBranch(key, time.Second)
			c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "sender", test.ttl)
			id := c.runBody(home, newReceiverBody(keyspace.Channel, key, test.timeout, "sender"))
			c.endOutageAfter(999 * time.Millisecond)
			c.requireOutcome(id, "committed")
			c.requireNoLeak()
		}
	}
}

func TestDeferredTimeoutFiresOnceTheBranchHasReceived(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.cutOffBranch(key, time.Hour)
	c.sendOrder(keyspace.Channel, key, "sender")
	id := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Second, "timeout", "late"))
	c.advanceTime(2 * time.Second)
	c.sendOrder(keyspace.Channel, key, "late")
	c.endOutageAfter(0)
	c.requireOutcome(id, "committed")
	c.requireNoLeak()
}

// The message is recorded for a branch whose next step is delayed. That step first gets an earlier choice, which may end
// the program.
func TestRecordedAnswerOfACancelledWaitHidesNoMessage(t *testing.T) {
	for _, expected := range []string{"sender", "timeout"} {
		c := newPlacementCluster(t, 1)
		c.runBody(0, func(tx *reprise.Tx) error {
			tx.Go(func() error { return newReceiverBody(keyspace.Channel, "key", time.Hour, "sender")(tx) })
			orderChannel.Key("end").Receive(tx)
			if expected == "timeout" {
				tx.Sleep(time.Hour)
			}
			return nil
		})
		c.sendOrder(keyspace.Channel, "end", "sender")
		c.sendOrder(keyspace.Channel, "key", "sender")
		c.applyNext(0)
		delayedSteps := c.next[0].Steps
		c.next[0].Steps = nil
		receiver := c.runBody(0, newReceiverBody(keyspace.Channel, "key", 0, expected))
		c.advanceTime(time.Second)
		c.next[0].Steps = delayedSteps
		c.advanceTime(time.Second)
		c.requireOutcome(receiver, "committed")
		c.requireNoLeak()
	}
}

// The receiver's timeout passes behind the fence of the grant, which ends before the step that cancels the branch.
func TestCancelledSelectAcrossGroupsHidesNoMessage(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key, endKey := c.findKey("key", 1), c.findKey("end", 1)
	c.runBody(0, func(tx *reprise.Tx) error {
		tx.Go(func() error {
			tx.Select(orderChannel.Key(key), orderChannel.Key(c.findKey("other", 0)))
			return nil
		})
		orderChannel.Key(endKey).Receive(tx)
		return nil
	})
	c.isCutOff[0] = true
	c.sendOrder(keyspace.Channel, endKey, "sender")
	c.sendOrder(keyspace.Channel, key, "sender")
	receiver := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Millisecond, "sender"))
	c.endOutageAfter(999 * time.Millisecond)
	c.requireOutcome(receiver, "committed")
	c.requireNoLeak()
}

func TestWithdrawableGrantsDelayNoTimeoutOfAnotherFilter(t *testing.T) {
	const count = 200
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.runBody(0, func(tx *reprise.Tx) error {
		for range count {
			tx.Go(func() error { orderChannel.Key(key).Receive(tx); return nil })
		}
		tx.Sleep(time.Hour)
		return nil
	})
	c.isCutOff[0] = true
	for index := range count {
		c.sendOrder(keyspace.Channel, key, fmt.Sprint(index))
	}
	id := c.runBody(1, func(tx *reprise.Tx) error {
		tx.Select(orderChannel.Key(key).From("other"), reprise.After(time.Second))
		return nil
	})
	c.advanceTime(time.Second)
	c.requireOutcome(id, "committed")
}

func TestGrantToASoleWaitDelaysNoTimeout(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Hour, "sender"))
	c.isCutOff[0] = true
	c.sendOrder(keyspace.Channel, key, "sender")
	id := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Second, "timeout"))
	c.advanceTime(time.Second)
	c.requireOutcome(id, "committed")
}

// TestBranchOfAnUnreachableGroupDelaysNoOtherReceiver requires the grant of the later message.
func TestMessageOfACancelledWaitFollowsLaterOnes(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.cutOffBranch(key, time.Second)
	c.sendOrder(keyspace.Channel, key, "first")
	c.sendOrder(keyspace.Channel, key, "second")
	id := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Minute, "second", "first", "timeout"))
	c.endOutageAfter(time.Second)
	c.advanceTime(time.Minute)
	c.requireOutcome(id, "committed")
}

// numberedOrders stands for orderChannel in another deployment.
var numberedOrders = reprise.NewChannel[int]("orders")

func TestRejectedMessageIsAvailableFromItsReturn(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.runBody(0, func(tx *reprise.Tx) error { numberedOrders.Key(key).Receive(tx); return nil })
	c.isCutOff[0] = true
	c.runBody(1, newSenderBody(keyspace.Channel, key, "sender"))
	first := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Second, "sender"))
	c.endOutageAfter(2 * time.Second)
	c.requireOutcome(first, "timeout_at_0")
	c.requireOutcome(c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Second, "sender")), "committed")
}

func TestBranchOfAnUnreachableGroupDefersTimeoutsForOneSecond(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.cutOffBranch(key, time.Hour)
	c.sendOrder(keyspace.Channel, key, "sender")
	first := c.runBody(1, newReceiverBody(keyspace.Channel, key, 0, "timeout"))
	c.states[1] = reloadState(t, c.states[1])
	c.advanceTime(1100 * time.Millisecond)
	c.requireOutcome(first, "committed")
	later := c.runBody(1, newReceiverBody(keyspace.Channel, key, 0, "timeout"))
	c.advanceTime(time.Millisecond)
	c.requireOutcome(later, "committed")
	c.endOutageAfter(0)
	c.requireNoLeak()
}

// The withdrawal passes the message to a branch of another unreachable group.
func TestSuccessiveGrantsDeferATimeoutForOneSecondInTotal(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.findKey("key", 1)
	for _, home := range []int{0, 2} {
		c.runBody(home, newBranchReceiverBody(key, time.Millisecond))
		c.isCutOff[home] = true
	}
	c.sendOrder(keyspace.Channel, key, "sender")
	id := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Millisecond, "timeout"))
	c.advanceTime(800 * time.Millisecond)
	c.isCutOff[0] = false
	c.advanceTime(300 * time.Millisecond)
	c.requireOutcome(id, "committed")
}

// grantToHeldBranch sends a message on key to a branch of a transaction that is held after a panic.
func (c placementCluster) grantToHeldBranch(key string) {
	c.runBody(0, func(tx *reprise.Tx) error {
		tx.HoldOnPanic()
		tx.Go(func() error { orderChannel.Key(key).Receive(tx); return nil })
		tx.Sleep(time.Second)
		panic("the program has a bug")
	})
	c.advanceTime(2 * time.Second)
	c.sendOrder(keyspace.Channel, key, "sender")
	c.runUntilIdle()
}

func TestBranchOfAHeldTransactionDefersNoTimeout(t *testing.T) {
	c := newPlacementCluster(t, 1)
	c.grantToHeldBranch("key")
	id := c.runBody(0, newReceiverBody(keyspace.Channel, "key", time.Millisecond, "timeout"))
	c.advanceTime(time.Millisecond)
	c.requireOutcome(id, "committed")
}

func TestBranchOfAPausedDeploymentDefersNoTimeout(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.runBody(0, newBranchReceiverBody(key, time.Second))
	c.pauseDeployment(string(c.states[0].shared.Root.Deployments[0].Digest))
	c.advanceTime(2 * time.Second)
	c.sendOrder(keyspace.Channel, key, "sender")
	id := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Millisecond, "timeout"))
	c.advanceTime(time.Millisecond)
	c.requireOutcome(id, "committed")
}

// Retries would share the timer budget with the timers of unrelated transactions.
func TestUnconfirmedGrantCausesNoLastingRetries(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.cutOffBranch(key, time.Hour)
	c.sendOrder(keyspace.Channel, key, "sender")
	c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Millisecond, "timeout"))
	c.advanceTime(2 * time.Second)
	if c.states[1].HasDueTimer(c.time + second) {
		t.Errorf("a timer is due in %d microseconds, expected none within 1 s", c.states[1].timers.GetNextTimerTime()-c.time)
	}
}

func TestLateWithdrawalReachesOnlyTheRemainingWaits(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.cutOffBranch(key, time.Second)
	c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "sender", second/2)
	id := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Second, "sender"))
	later := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Minute, "sender"))
	c.endOutageAfter(2 * time.Second)
	c.requireOutcome(id, "timeout_at_0")
	c.requireOutcome(later, "committed")
}

func TestLongSearchWaitsForAWithdrawableGrant(t *testing.T) {
	receiveWithBudget := func(scanBudget int) error {
		c := newPlacementCluster(t, 2)
		c.states[1].shared.WorkLimit = scanBudget
		key := c.findKey("key", 1)
		address := keyspace.NewAddress(keyspace.Channel, "orders", key)
		filtered := orderChannel.Key(key).From("0").Where("class", "1")
		c.cutOffBranch(key, time.Second)
		c.sendClassifiedMessage(address, "match", "0", "1", 0)
		c.sendInterleavedMessages(address, 100)
		id := c.runBody(1, func(tx *reprise.Tx) error {
			if tx.Select(filtered, reprise.After(100*time.Millisecond)) != 0 {
				return reprise.Errorf("timeout", "the wait has received no message")
			}
			return nil
		})
		c.endOutageAfter(500 * time.Millisecond)
		return c.checkCommit(id)
	}
	if err := receiveWithBudget(core.DefaultWorkLimit); err != nil {
		t.Fatal(err)
	}
	testkit.RequireNoError(t, receiveWithBudget(10))
}

func TestPauseBeyondTheTTLKeepsAWithdrawnMessageForEarlierWaiters(t *testing.T) {
	receiveAfterPause := func(pauseDuration time.Duration) error {
		c := newPlacementCluster(t, 2)
		key := c.findKey("key", 1)
		granteeID := c.runBody(0, newBranchReceiverBody(key, time.Second))
		receiver := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Minute, "sender"))
		digest := string(c.states[0].shared.Root.Deployments[0].Digest)
		c.pauseDeployment(digest)
		c.advanceTime(2 * time.Second)
		c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "sender", 3*second)
		c.advanceTime(pauseDuration)
		c.next[0].DeploymentChanges = []*enginepb.DeploymentChange{
			{Digest: []byte(digest), Action: enginepb.DeploymentAction_DEPLOYMENT_ACTION_RESUME},
		}
		number, _ := c.states[0].home.FindTransactionNumber(granteeID)
		grantee := c.states[0].home.FindTransaction(number)
		c.next[0].Steps = []*enginepb.Step{{
			Transaction: grantee.Number, Deployment: grantee.Deployment,
			RecordHash: grantee.HashRecord(grantee.Record), Progress: c.executeStep(grantee),
		}}
		c.runUntilIdle()
		c.advanceTime(2 * time.Minute)
		return c.checkCommit(receiver)
	}
	testkit.RequireNoError(t, receiveAfterPause(2*time.Second))
	testkit.RequireNoError(t, receiveAfterPause(4*time.Second))
}
