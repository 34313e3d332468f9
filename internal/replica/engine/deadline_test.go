package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

func TestOnlyDefaultDeadlineFollowsLongerWait(t *testing.T) {
	const day = 24 * time.Hour
	for deadline, expected := range map[time.Duration]string{0: "timeout", limits.DefaultDeadline: abortcode.Deadline} {
		for _, input := range []waitInput{{Sleep: 21 * day, Timeout: day}, {Sleep: 5 * day, Timeout: 3 * day}} {
			c := newOrderingCluster(t, 2)
			input.Keys = []string{"key"}
			c.startTransaction("contract", "receive", input, deadline.Microseconds())
			for range 30 {
				c.advanceTime(day)
			}
			c.requireOutcome("contract", expected)
			c.requireNoLeak()
		}
	}
}

func TestExtendedTTLExtendsDeduplication(t *testing.T) {
	c := newOrderingCluster(t, 1)
	c.startTransaction("contract", "receive", waitInput{Sleep: 2 * limits.DefaultMessageTTL}, limits.MaxDuration.Microseconds())
	c.runUntilIdle()
	content := &enginepb.MessageContent{Address: keyspace.NewAddress(keyspace.Channel, "orders", "contract"), Id: "proof"}
	message := &enginepb.Message{Content: content, Consumers: 2}
	c.states[0].Apply(&enginepb.Entry{FormatVersion: formatversion.Latest, Time: c.time, Messages: []*enginepb.Message{message}})

	expiryTime := c.time + limits.DefaultMessageTTL.Microseconds()
	receipts := c.states[0].Apply(&enginepb.Entry{FormatVersion: formatversion.Latest, Time: expiryTime, ControlAllowance: 1}).Block.Messages
	if len(receipts) != 1 || receipts[0].ExpiryTime != expiryTime+channel.RecipientQueryInterval.Microseconds() ||
		receipts[0].ContentDigest != deduplication.HashMessage(message) {
		t.Errorf("the extension has the receipts %v, expected one with the message's content and new expiry time", receipts)
	}
}

// A receipt would make a client's message with the same ID a duplicate.
func TestRetainedMessageOfAProgramGetsNoReceipt(t *testing.T) {
	c := newPlacementCluster(t, 2)
	c.observeResult = func(result *Result) {
		if receipts := result.Block.Messages; len(receipts) > 0 {
			t.Errorf("the history has the receipts %v, expected none", receipts)
		}
	}
	id := c.runBody(0, func(tx *reprise.Tx) error {
		tx.Sleep(2 * limits.DefaultMessageTTL)
		return newReceiverBody(keyspace.Channel, tx.ID(), time.Second, "sender")(tx)
	})
	c.runBody(0, newSenderBody(keyspace.Channel, id, "sender"))
	c.requestMoves(map[int]int{keyspace.GetTransactionShard(id): 1})
	c.advanceTime(time.Second)
	c.advanceTime(3 * limits.DefaultMessageTTL)
	c.requireOutcome(id, "committed")
}

func TestDefaultTTLOutlastsATransactionThatWaitsOnAnyKey(t *testing.T) {
	const day = 24 * time.Hour
	runForEachKey(t, func(c *cluster, id string, input waitInput) {
		input.Sleep, input.Timeout = 20*day, 0
		c.sendOrder(input.Kind, input.Keys[0], "sender")
		c.advanceTime(6 * day)
		c.startTransaction(id, "receive", input, (30 * day).Microseconds())
		c.advanceTime(29 * day)
		c.requireOutcome(id, "sender")
		c.requireNoLeak()
	})
}

func TestLaterTransactionDoesNotExtendTheDefaultTTL(t *testing.T) {
	const day = 24 * time.Hour
	runForEachKey(t, func(c *cluster, id string, input waitInput) {
		c.startTransaction("earlier", "receive", waitInput{Sleep: 20 * day}, (10 * day).Microseconds())
		c.sendOrder(input.Kind, input.Keys[0], "sender")
		c.advanceTime(9 * day)
		input.Sleep, input.Timeout = 5*day, time.Second
		c.startTransaction(id, "receive", input, 0)
		c.advanceTime(6 * day)
		c.requireOutcome(id, "timeout")
	})
}

// advanceHours advances the log time and the monotonic time of group 0 by hourCount hours. All entries have margin.
func (c *cluster) advanceHours(hourCount int, margin time.Duration) {
	for hour := range hourCount + 1 {
		if hour > 0 {
			c.time += time.Hour.Microseconds()
			c.next[0].ElapsedTime = time.Hour.Microseconds()
		}
		for isIdle := false; !isIdle; isIdle = c.next[0].SizeVT() == 0 {
			c.next[0].LatestTime = c.time + margin.Microseconds()
			c.runRound()
		}
	}
}

func newSleepStep(firstID uint32, hourCounts ...int64) *enginepb.Step {
	step := &programpb.Step{}
	for index, hourCount := range hourCounts {
		step.Operations = append(step.Operations,
			&programpb.Operation{Id: firstID + uint32(index), Kind: progress.OperationSelect, Timeout: hourCount * time.Hour.Microseconds()})
	}
	return &enginepb.Step{Progress: wire.Encode(step)}
}

// startParallelSleeps returns a cluster whose next entry starts the transaction "sleeping", which has no further step.
func startParallelSleeps(t *testing.T, hourCounts ...int64) *cluster {
	c := newOrderingCluster(t, 1)
	c.executeStep = func(*home.Transaction) []byte { return nil }
	c.next[0].Starts = []*enginepb.Start{{Id: "sleeping", Deployment: 1, Step: newSleepStep(0, hourCounts...)}}
	return c
}

func requireDeadlineAfterHours(t *testing.T, c *cluster, hourCount int, margin time.Duration) {
	t.Helper()
	c.advanceHours(hourCount-1, margin)
	if _, isOpen := c.states[0].home.FindTransactionNumber("sleeping"); !isOpen {
		t.Fatalf("the transaction has ended within %d hours, expected %d", hourCount-1, hourCount)
	}
	c.advanceHours(1, margin)
	c.requireOutcome("sleeping", abortcode.Deadline)
	c.requireNoLeak()
}

func TestMarginDoesNotChangeTheDefaultDeadline(t *testing.T) {
	for _, margin := range []time.Duration{0, 2 * time.Hour, 192 * time.Hour, 10_000 * time.Hour} {
		for expectedHourCount, hourCounts := range map[int][]int64{168: {1, 1, 1}, 368: {200, 200, 200}, 468: {300, 200, 1}} {
			t.Run(fmt.Sprint(margin, hourCounts), func(t *testing.T) {
				requireDeadlineAfterHours(t, startParallelSleeps(t, hourCounts...), expectedHourCount, margin)
			})
		}
	}
}

// Each extension stays in the state until the transaction ends, so a wait that the deadline already covers must add none.
func TestWaitsWithEqualTimeoutsExtendTheDefaultDeadlineOnce(t *testing.T) {
	for _, margin := range []time.Duration{0, 192 * time.Hour, 10_000 * time.Hour} {
		c := startParallelSleeps(t, 200, 200, 200)
		c.advanceHours(0, margin)
		number, _ := c.states[0].home.FindTransactionNumber("sleeping")
		if extensions := c.states[0].home.FindTransaction(number).DeadlineExtensions; len(extensions) != 1 {
			t.Errorf("with the margin %v, the transaction has %d deadline extensions, expected 1", margin, len(extensions))
		}
	}
}

func TestShortWaitWithMarginKeepsAnExtendedDeadline(t *testing.T) {
	const margin = 10_000 * time.Hour
	c := startParallelSleeps(t, 300, 1)
	c.advanceHours(0, 0)
	c.executeStep = func(*home.Transaction) []byte {
		c.executeStep = func(*home.Transaction) []byte { return nil }
		return newSleepStep(2, 1).Progress
	}
	c.advanceHours(1, margin)
	number, _ := c.states[0].home.FindTransactionNumber("sleeping")
	if c.states[0].home.FindTransaction(number).FindPending(2) == nil {
		t.Fatal("operation 2 is not pending")
	}
	requireDeadlineAfterHours(t, c, 467, margin)
}

func TestDefaultDeadlineWithMarginFollowsALaterWait(t *testing.T) {
	for _, margin := range []time.Duration{4 * time.Hour, 10_000 * time.Hour} {
		c := newOrderingCluster(t, 1)
		c.startTransaction("contract", "receive", waitInput{Sleep: time.Hour, Keys: []string{"key"}, Timeout: 168 * time.Hour}, 0)
		c.advanceHours(0, margin)
		c.advanceHours(171, 0)
		c.requireOutcome("contract", "timeout")
		c.requireNoLeak()
	}
}

func TestBurstOfDeadlinesDelaysNoLaterDeadline(t *testing.T) {
	const burstDeadline, laterDeadline = time.Second, 1200 * time.Millisecond
	c := newOrderingCluster(t, 1)
	c.checksInvariants = false
	for i := range 3000 {
		c.startTransaction(fmt.Sprint(i), "receive", waitInput{Sleep: time.Hour}, burstDeadline.Microseconds())
	}
	c.startTransaction("later", "receive", waitInput{Sleep: time.Hour}, laterDeadline.Microseconds())
	c.runUntilIdle()
	for elapsed := burstDeadline; elapsed < laterDeadline+500*time.Millisecond; elapsed += 10 * time.Millisecond {
		c.states[0].Apply(&enginepb.Entry{FormatVersion: formatversion.Latest, Time: c.time + elapsed.Microseconds(), ControlAllowance: 16})
	}
	if _, isOpen := c.states[0].home.FindTransactionNumber("later"); isOpen {
		t.Error("the transaction is open 500 ms after its deadline")
	}
}

func TestBurstOfSleepsAndTTLsDelaysNoDeadlineOrTimeout(t *testing.T) {
	const burstTime, laterTime = time.Second, 1200 * time.Millisecond
	c := newOrderingCluster(t, 1)
	c.checksInvariants = false
	for i := range 3000 {
		c.startTransaction(fmt.Sprint(i), "receive", waitInput{Sleep: burstTime}, 0)
		c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", fmt.Sprint(i)), "sender", burstTime.Microseconds())
	}
	c.startTransaction("deadline", "receive", waitInput{Sleep: time.Hour}, laterTime.Microseconds())
	c.startTransaction("timeout", "receive", waitInput{Keys: []string{"key"}, Timeout: laterTime}, 0)
	c.runUntilIdle()
	s := c.states[0]
	for elapsed := burstTime; elapsed < laterTime+50*time.Millisecond; elapsed += 10 * time.Millisecond {
		s.Apply(&enginepb.Entry{FormatVersion: formatversion.Latest, Time: c.time + elapsed.Microseconds(), ControlAllowance: 16})
	}
	if _, isOpen := s.home.FindTransactionNumber("deadline"); isOpen {
		t.Error("a transaction is open 50 ms after its deadline")
	}
	if number, _ := s.home.FindTransactionNumber("timeout"); !s.home.FindTransaction(number).IsRunnable() {
		t.Error("a transaction is suspended 50 ms after its timeout")
	}
}

// scanDuringExtension scans transactionCount transactions, whose default deadlines are extended after the first visit.
// It returns the number of visits by ID.
func scanDuringExtension(t *testing.T, transactionCount int) map[string]int {
	c := newOrderingCluster(t, 1)
	for i := range transactionCount {
		input := waitInput{Keys: []string{"key"}, Sleep: time.Hour, Timeout: 30 * 24 * time.Hour}
		c.startTransaction(fmt.Sprint("contract-", i), "receive", input, 0)
	}
	c.runUntilIdle()
	cursor, visitCounts := c.states[0].home.BeginScan(), map[string]int{}
	countVisit := func(visited *home.Transaction) bool {
		visitCounts[strings.Clone(visited.Id)]++
		return true
	}
	c.states[0].home.ContinueScan(&cursor, 1, countVisit)
	c.advanceTime(2 * time.Hour)
	if !c.states[0].home.ContinueScan(&cursor, 2*transactionCount, countVisit) {
		t.Fatal("the scan is not complete")
	}
	return visitCounts
}

func TestScanVisitsTransactionsWithExtendedDeadlines(t *testing.T) {
	if visitCounts := scanDuringExtension(t, 3); len(visitCounts) != 3 {
		t.Errorf("the scan visits %v, expected 3 transactions", visitCounts)
	}
}

func TestScanDoesNotRepeatTransactionWithExtendedDeadline(t *testing.T) {
	for id, visitCount := range scanDuringExtension(t, 3) {
		if visitCount != 1 {
			t.Errorf("the scan visits %s %d times, expected once", id, visitCount)
		}
	}
}

func TestScansBetweenExtensionsVisitTransactionOnce(t *testing.T) {
	const day = 24 * time.Hour
	c := newCluster(t, 1)
	c.checksInvariants, c.runtime = true, newRuntime(func(tx *reprise.Tx) {
		for _, duration := range []time.Duration{day, 30 * day, 60 * day} {
			tx.Select(reprise.After(duration))
		}
	})
	c.startTransaction("contract", "program", 0, 0)
	c.runUntilIdle()
	var cursors []home.ScanCursor
	for _, duration := range []time.Duration{0, 2 * day, 31 * day} {
		c.advanceTime(duration)
		cursors = append(cursors, c.states[0].home.BeginScan())
	}
	requireVisitCount := func(expected int) {
		t.Helper()
		for extensionCount, cursor := range cursors {
			if scanned, _ := c.states[0].home.CopyScannedTransactions(&cursor, 10, 1<<20); len(scanned) != expected {
				t.Errorf("the scan after %d extensions has %d visits, expected %d", extensionCount, len(scanned), expected)
			}
		}
	}
	requireVisitCount(1)
	// Loading a snapshot rebuilds the indexes.
	c.states[0] = reloadState(t, c.states[0])
	requireVisitCount(1)
	c.advanceTime(61 * day)
	c.requireOutcome("contract", "committed")
	requireVisitCount(0)
}
