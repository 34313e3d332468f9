package engine

import (
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

func TestMonotonicTimerEndsTTLWithMargin(t *testing.T) {
	const entryTime, ttl, margin = 1_000_000, 500, 70_000
	state := New(0, 1)
	state.AttachData(mapData{})
	content := &enginepb.MessageContent{Address: keyspace.NewAddress(keyspace.Channel, "jobs", "key"), Id: "message"}
	result := state.Apply(&enginepb.Entry{
		FormatVersion: formatversion.Latest, Time: entryTime, LatestTime: entryTime + margin, ElapsedTime: 1,
		Messages: []*enginepb.Message{{Content: content, Ttl: ttl}},
	})
	if expiry := result.Block.Messages[0].ExpiryTime; expiry != entryTime+ttl+margin {
		t.Errorf("the expiry time is %d, expected %d", expiry, entryTime+ttl+margin)
	}
	state.Apply(&enginepb.Entry{Time: entryTime + ttl, ElapsedTime: ttl, ControlAllowance: 1})
	if count := countRows(state, "timers.items"); count != 0 || state.shared.Root.MonotonicTimerCount != 0 {
		t.Errorf("%d timer items and %d monotonic timers remain after the TTL, expected none",
			count, state.shared.Root.MonotonicTimerCount)
	}
}

func TestExtensionWithinTheMarginOutlastsTheMonotonicTimer(t *testing.T) {
	const duration, margin = 5 * second, 7200 * second
	for name, test := range map[string]struct {
		deadline, timeJump, elapsedTime int64
		expected                        string
	}{
		"later deadline":    {deadline: margin / 2, elapsedTime: 2 * duration},
		"missed extension":  {deadline: 2 * duration, elapsedTime: 2 * duration, expected: abortcode.Deadline},
		"earlier deadline":  {deadline: duration / 2, elapsedTime: 2 * duration, expected: abortcode.Deadline},
		"lagging log time":  {deadline: margin / 2, timeJump: margin},
		"end of the margin": {deadline: margin / 2, timeJump: margin + 2*duration, expected: abortcode.Deadline},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			c.checksInvariants = true
			c.depositFunds("shipper", 100)
			c.next[0].LatestTime = c.time + margin
			c.startContract("contract", "shipper", "", duration)
			c.runUntilIdle()
			c.next[0].DeadlineChanges = []*enginepb.DeadlineChange{{TransactionId: "contract", Deadline: c.time + test.deadline}}
			c.runUntilIdle()
			c.time, c.next[0].ElapsedTime = c.time+test.timeJump, test.elapsedTime
			c.runUntilIdle()
			c.requireOutcome("contract", test.expected)
		})
	}
}

// The SDK produces neither step, but an executable is free to.
func TestInvalidTimeoutsWithMarginDoNotStopReplica(t *testing.T) {
	newSleep := func(id uint32, timeout int64) *programpb.Operation {
		return &programpb.Operation{Id: id, Kind: progress.OperationSelect, Timeout: timeout}
	}
	const margin = 1000
	for name, operations := range map[string][]*programpb.Operation{
		"repeated operation ID":              {newSleep(0, 5), newSleep(0, 5)},
		"timeout among the monotonic timers": {newSleep(0, timers.MonotonicKeyBase-initialTime-margin)},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			c.executeStep = func(*home.Transaction) []byte { return nil }
			entry := c.next[0]
			entry.LatestTime = c.time + margin
			entry.Starts = []*enginepb.Start{{Id: "sleeping", Deployment: 1, Duration: 10,
				Step: &enginepb.Step{Progress: wire.Encode(&programpb.Step{Operations: operations})}}}
			c.runUntilIdle()
			expectedCode := abortcode.Deadline
			if len(operations) > 1 {
				expectedCode = abortcode.WorkerCrash
			} else if len(c.getRecord("sleeping")) > 0 {
				t.Error("the operation has timed out although no time has elapsed")
			}
			c.next[0].ElapsedTime = 10
			c.runUntilIdle()
			c.requireOutcome("sleeping", expectedCode)
			if count := c.states[0].shared.Root.MonotonicTimerCount; count != 0 {
				t.Errorf("MonotonicTimerCount is %d, expected 0", count)
			}
			c.requireNoLeak()
		})
	}
}

// Timers fire after the commands of an entry, and a backlog can delay them further.
func TestDueMonotonicTimersPrecedeCommands(t *testing.T) {
	const duration, margin = 1000, 1_000_000
	newClusterWithMargin := func(t *testing.T) *cluster {
		c := newCluster(t, 1)
		c.depositFunds("shipper", 100)
		c.next[0].LatestTime = c.time + margin
		return c
	}
	t.Run("deadline", func(t *testing.T) {
		c := newClusterWithMargin(t)
		c.startTransaction("late", settlement.DepositProgram, settlement.Deposit{Account: "late", Amount: 1}, duration)
		c.runRound()
		c.next[0].ElapsedTime = duration
		c.runUntilIdle()
		c.requireOutcome("late", abortcode.Deadline)
		c.requireNoLeak()
	})
	t.Run("deadline that a restore holds", func(t *testing.T) {
		c := newClusterWithMargin(t)
		c.startTransaction("late", settlement.DepositProgram, settlement.Deposit{Account: "late", Amount: 1}, duration)
		c.runRound()
		c.states[0].MarkRestored(RestoreOptions{BackupID: "backup", IsExact: true})
		c.next[0].ElapsedTime = duration
		c.runUntilIdle()
		c.requireOutcome("late", "committed")
	})
	t.Run("TTL", func(t *testing.T) {
		c := newClusterWithMargin(t)
		c.sendMessage(keyspace.NewAddress(keyspace.Channel, settlement.ProofsChannel, "contract"), "carrier", duration)
		c.startContract("contract", "shipper", "", 7*24*3600*second)
		c.runRound()
		c.next[0].ElapsedTime = duration
		c.runUntilIdle()
		c.requireOutcome("contract", "")
		c.requireNoLeak()
	})
}

func TestTopicWaitOutlastsTheEndOfItsOwnersMargin(t *testing.T) {
	const timeout, margin = 1000, 1_000_000
	for _, isMonotonic := range []bool{false, true} {
		c := newCluster(t, 2)
		c.completeWith()
		id, address := findIDWithHome("waiter", 0), keyspace.NewAddress(keyspace.Topic, "events", findIDWithHome("key", 1))
		c.startWithOperations(id, &programpb.Operation{Kind: progress.OperationSelect, Timeout: timeout, Cases: []*programpb.SelectCase{{Address: address}}})
		c.runRound()
		c.next[1].LatestTime = c.time + margin
		c.runUntilIdle()
		for _, step := range []int64{timeout, margin - 1} {
			c.time += step
			c.runUntilIdle()
		}
		c.requireOutcome(id, "")
		if isMonotonic {
			c.next[1].ElapsedTime = timeout
		} else {
			c.time++
		}
		c.runUntilIdle()
		c.requireOutcome(id, "committed")
	}
}
