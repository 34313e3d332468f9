package disasters

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

var entries = reprise.NewMap[string, int]("entries")

// waitInput describes the actions of a program, in order. Zero values omit an action.
type waitInput struct {
	LockKey    string
	Jobs       []string
	Sleep      time.Duration
	ReceiveKey string
	// Timeout applies to ReceiveKey. Cutoff, in microseconds, replaces it, and is a sleep without ReceiveKey.
	Timeout                time.Duration
	Cutoff                 int64
	SecondLockKey, SendKey string
}

func runWaits(tx *reprise.Tx, input waitInput) (_ int, err error) {
	if input.LockKey != "" {
		err = entries.Set(tx, input.LockKey, 1)
	}
	if err == nil {
		_, err = paySeries(tx, seriesInput{Jobs: input.Jobs})
	}
	if err != nil {
		return 0, err
	}
	if input.Sleep != 0 {
		tx.Sleep(input.Sleep)
	}
	timeout := reprise.After(input.Timeout)
	if input.Cutoff != 0 {
		timeout = reprise.Until(time.UnixMicro(input.Cutoff))
		if input.ReceiveKey == "" {
			tx.Select(timeout)
		}
	}
	if input.ReceiveKey != "" && tx.Select(messages.Key(input.ReceiveKey), timeout) == 1 {
		return 0, errors.New("the wait for a message has timed out")
	}
	if input.SecondLockKey != "" {
		err = entries.Set(tx, input.SecondLockKey, 1)
	}
	if input.SendKey != "" {
		messages.Key(input.SendKey).Send(tx, "value")
	}
	return 0, err
}

func newWaitCluster(t *testing.T) *cluster {
	return newCluster(t, execution.NewRuntime(reprise.NewProgram("wait", runWaits)), newBank(true))
}

func (c *cluster) startWait(prefix string, home int, input waitInput, deadline time.Duration) string {
	id := findName(prefix, home)
	c.startTransaction(id, "wait", input, deadline)
	c.runUntilIdle()
	return id
}

// requireEnd requires that id is open until shortly before delay, and has the expected outcome shortly after it.
func (c *cluster) requireEnd(id string, startTime int64, delay time.Duration, expected string) {
	c.Helper()
	c.advanceTime(delay - time.Second - time.Duration(c.time-startTime)*time.Microsecond)
	c.requireOutcome(id, open)
	c.advanceTime(3 * time.Second)
	c.requireOutcome(id, expected)
}

func TestTimersFollowTheTimerClock(t *testing.T) {
	for name, test := range map[string]struct {
		start    func(c *cluster, prefix string, duration time.Duration) string
		expected string
	}{
		"sleep": {func(c *cluster, prefix string, duration time.Duration) string {
			return c.startWait(prefix, 1, waitInput{Sleep: duration}, 0)
		}, committed},
		"timeout": {func(c *cluster, prefix string, duration time.Duration) string {
			return c.startWait(prefix, 1, waitInput{ReceiveKey: findName("key", 2), Timeout: duration}, 0)
		}, abortcode.ProgramError},
		"deadline": {func(c *cluster, prefix string, duration time.Duration) string {
			return c.startWait(prefix, 0, waitInput{Sleep: 24 * time.Hour}, duration)
		}, abortcode.Deadline},
	} {
		t.Run(name, func(t *testing.T) {
			c := newWaitCluster(t)
			startTime := c.time
			restored, distant := test.start(c, "restored", 2*time.Minute), test.start(c, "distant", 5*downtime)
			c = c.restoreCluster().restoreCluster()
			repeated := test.start(c, "repeated", 2*time.Minute)
			c.advanceTime(10 * time.Minute)
			c.logResumption()
			resumptionTime := c.time
			c.requireEnd(restored, resumptionTime, time.Minute, test.expected)
			c.requireEnd(repeated, resumptionTime, 2*time.Minute, test.expected)
			laterTime := c.time
			c.requireEnd(test.start(c, "later", time.Minute), laterTime, time.Minute, test.expected)
			c.requireEnd(distant, startTime, 5*downtime, test.expected)
		})
	}
}

func TestCutoffIsOnTimeWhileTheTimerClockLags(t *testing.T) {
	for key, expected := range map[string]string{"": committed, findName("key", 1): abortcode.ProgramError, findName("key", 2): abortcode.ProgramError} {
		c := newWaitCluster(t).restoreCluster()
		startUntil := func(prefix string) string {
			return c.startWait(prefix, 1, waitInput{ReceiveKey: key, Cutoff: c.time + time.Minute.Microseconds()}, 0)
		}
		stopped := startUntil("stopped")
		c.logResumption()
		c.requireEnd(stopped, c.time, time.Minute, expected)
		startTime := c.time
		c.requireEnd(startUntil("running"), startTime, time.Minute, expected)
	}
}

func TestOnlyMessageBeforeTheCutoffWinsWhileTheTimerClockLags(t *testing.T) {
	c := newWaitCluster(t).restoreCluster()
	downtimeCutoff := c.time - time.Minute.Microseconds()
	c.sendMessage("repeated", "value", time.Hour)
	c.logResumption()
	c.advanceTime(time.Minute)
	cutoff := c.time + time.Second.Microseconds()
	c.sendMessage("early", "value", time.Hour)
	c.sendMessage("new", "value", time.Hour)
	c.runUntilIdle()
	c.advanceTime(2 * time.Second)
	c.sendMessage("late", "value", time.Hour)
	for key, test := range map[string]struct {
		cutoff   int64
		expected string
	}{
		"repeated": {downtimeCutoff, committed}, "new": {downtimeCutoff, abortcode.ProgramError},
		"early": {cutoff, committed}, "late": {cutoff, abortcode.ProgramError},
	} {
		id := c.startWait(key, 1, waitInput{ReceiveKey: key, Cutoff: test.cutoff}, 0)
		c.advanceTime(time.Second)
		c.requireOutcome(id, test.expected)
	}
}

func TestUntilThatPrecedesTheResumptionEndsAtItsCutoff(t *testing.T) {
	for owner := range groupCount {
		c := newWaitCluster(t).restoreCluster()
		startTime, earlyKey, lateKey := c.time, findName("early", owner), findName("late", owner)
		startUntil := func(prefix, key string) string {
			return c.startWait(prefix, 1, waitInput{ReceiveKey: key, Cutoff: startTime + time.Minute.Microseconds()}, 0)
		}
		early, late, sleeper := startUntil("early", earlyKey), startUntil("late", lateKey), startUntil("sleeper", "")
		c.advanceTime(30 * time.Second)
		c.logResumption()
		c.advanceTime(20 * time.Second)
		c.sendMessage(earlyKey, "value", time.Hour)
		c.requireEnd(sleeper, startTime, time.Minute, committed)
		c.sendMessage(lateKey, "value", time.Hour)
		c.advanceTime(time.Second)
		c.requireOutcome(early, committed)
		c.requireOutcome(late, abortcode.ProgramError)
	}
}

func TestMessageKeepsItsTTLWhileTheTimersAreStopped(t *testing.T) {
	c := newWaitCluster(t)
	c.sendMessage("restored", "value", 20*time.Second)
	c.sendMessage("expired", "value", 20*time.Second)
	restored := c.startWait("restored", 0, waitInput{Sleep: 9 * time.Second, ReceiveKey: "restored"}, 0)
	late := c.startWait("late", 1, waitInput{Sleep: 30 * time.Second, ReceiveKey: "expired"}, 0)
	c = c.restoreCluster()
	c.sendMessage("repeated", "value", 20*time.Second)
	repeated := c.startWait("repeated", 2, waitInput{Sleep: 19 * time.Second, ReceiveKey: "repeated"}, 0)
	c.advanceTime(time.Minute)
	c.logResumption()
	c.advanceTime(time.Minute)
	c.requireOutcome(restored, committed)
	c.requireOutcome(repeated, committed)
	c.requireOutcome(late, abortcode.ProgramError)
}

func TestOverdueReceiverGetsTheMessageOfADelayedProgram(t *testing.T) {
	c := newWaitCluster(t)
	c.startWait("sender", 1, waitInput{Sleep: 29 * time.Minute, SendKey: "key"}, 0)
	receiver := c.startWait("receiver", 2, waitInput{ReceiveKey: "key", Timeout: 30 * time.Minute}, 0)
	c = c.restoreCluster()
	c.logResumption()
	c.advanceTime(time.Hour)
	c.requireOutcome(receiver, committed)
}

func TestReceiverOutlastsTheSecondRequestOfItsSender(t *testing.T) {
	o := newOperator(newWaitCluster(t).restoreCluster())
	o.startWait("sender", 1, waitInput{Jobs: []string{"a", "b"}, SendKey: "key"}, 0)
	receiver := o.startWait("receiver", 2, waitInput{ReceiveKey: "key", Timeout: time.Hour}, time.Minute)
	o.advanceTime(2 * time.Minute)
	o.logResumption()
	o.advanceTime(50 * time.Second)
	o.decideAllRequests()
	o.requireOutcome(receiver, committed)
}

func TestHeldRequestSuspendsTheDeadline(t *testing.T) {
	o := newOperator(newWaitCluster(t).restoreCluster())
	o.logResumption()
	o.advanceTime(2 * downtime)
	id := o.startWait("payer", 1, waitInput{Jobs: []string{"a"}, Sleep: time.Hour}, time.Minute)
	o.advanceTime(30 * time.Minute)
	o.requireOrphanCount(0)
	o.requireEnd(id, o.time, time.Minute, abortcode.Deadline)
}

// Only group 0 gets the command. The lock becomes free after 40 s and after 80 s, and its timeout is a minute.
func TestOneResumptionStartsTheTimersOfAllGroups(t *testing.T) {
	for owner := range groupCount {
		c := newWaitCluster(t).restoreCluster()
		var ids []string
		for home := range groupCount {
			ids = append(ids, c.startWait("waiter", (home+1)%groupCount, waitInput{LockKey: findName("key", owner), Sleep: 40 * time.Second}, 0))
		}
		c.advanceTime(2 * time.Minute)
		c.logResumption()
		c.advanceTime(2 * time.Minute)
		for index, expected := range []string{committed, committed, "lock_timeout"} {
			c.requireOutcome(ids[index], expected)
			if lag, expectedLag := c.groups[index].GetRestoreStatus(c.time).TimerLag, c.groups[0].GetRestoreStatus(c.time).TimerLag; lag != expectedLag {
				t.Errorf("the timer clock of group %d lags by %d, expected %d as in group 0", index, lag, expectedLag)
			}
		}
	}
}

func TestGroupThatIsCutOffAtTheResumptionGetsNoLateLockAndNoEarlyTimer(t *testing.T) {
	c, key := newWaitCluster(t).restoreCluster(), findName("key", 0)
	holder := c.startWait("holder", 0, waitInput{LockKey: key, Sleep: 2 * time.Minute}, 0)
	waiter := c.startWait("waiter", 1, waitInput{LockKey: key}, 0)
	c.groups[1].isCutOff = true
	c.logResumption()
	c.advanceTime(3 * time.Minute)
	c.requireOutcome(holder, committed)
	c.requireOutcome(c.startWait("successor", 0, waitInput{LockKey: key}, 0), committed)
	sleeper := c.startWait("sleeper", 1, waitInput{Sleep: time.Minute}, 0)
	c.groups[1].isCutOff = false
	c.requireEnd(sleeper, c.time, time.Minute, committed)
	c.requireOutcome(waiter, "lock_timeout")
}

func TestResumptionInTheOutboxOfABackupStartsNoTimer(t *testing.T) {
	c := newWaitCluster(t).restoreCluster()
	sleeper := c.startWait("sleeper", 1, waitInput{Sleep: time.Second}, 0)
	c.logResumption()
	c = c.restoreCluster()
	c.advanceTime(time.Minute)
	c.requireOutcome(sleeper, open)
}

func TestDeadlockIsDetectedWhileTheTimersAreStopped(t *testing.T) {
	c := newWaitCluster(t).restoreCluster()
	first := c.startWait("first", 0, waitInput{LockKey: "x", ReceiveKey: "key", Timeout: time.Hour, SecondLockKey: "y"}, 0)
	second := c.startWait("second", 1, waitInput{LockKey: "y", ReceiveKey: "key", Timeout: time.Hour, SecondLockKey: "x"}, 0)
	for index := range 2 {
		c.sendMessage("key", fmt.Sprint(index), 0)
	}
	c.advanceTime(2 * time.Second)
	if c.outcomes[first] == committed {
		first, second = second, first
	}
	c.requireOutcome(first, "lock_timeout")
	c.requireOutcome(second, committed)
}
