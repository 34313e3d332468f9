package disasters

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// order describes the actions of a stage, in this order. Zero values omit an action.
type order struct {
	Refund           *order
	Queue, Job, Lock string
	Child, Next      *order
}

func runOrder(tx *reprise.Tx, input order) (_ int, err error) {
	if input.Refund != nil {
		tx.StartOnAbort(reprise.FollowUp{Program: "order", Input: *input.Refund})
	}
	if input.Queue != "" {
		messages.Key(input.Queue).Receive(tx)
	}
	if input.Job != "" {
		_, err = paySeries(tx, seriesInput{Jobs: []string{input.Job}})
	}
	if err == nil && input.Lock != "" {
		err = entries.Set(tx, input.Lock, 1)
	}
	if err == nil && input.Child != nil {
		tx.Start(reprise.StartRequest{ID: tx.ID() + "-child", Program: "order", Input: *input.Child})
	}
	if err == nil && input.Next != nil {
		err = tx.ContinueWithFollowUp("order", *input.Next, nil)
	}
	return 0, err
}

func newOrderCluster(t *testing.T, isIdempotent bool) *cluster {
	c := newCluster(t, execution.NewRuntime(reprise.NewProgram("order", runOrder)), newBank(isIdempotent))
	c.withholdsConfirmations = true
	return c
}

func (c *cluster) startOrder(id string, input order, deadline time.Duration) {
	c.startTransaction(id, "order", input, deadline)
	c.runUntilIdle()
}

func (c *cluster) wakeOrders(queues ...string) {
	for _, queue := range queues {
		c.sendMessage(queue, "value", 10*downtime)
	}
	c.runUntilIdle()
}

func (c *cluster) queueConfirmation(id string) {
	entry := c.groups[keyspace.GetHome(id, groupCount)].next
	entry.Confirmations = append(entry.Confirmations, &enginepb.Confirmation{TransactionId: id})
}

func (c *cluster) confirmTransactions(ids ...string) {
	for _, id := range ids {
		c.queueConfirmation(id)
	}
	c.runUntilIdle()
}

func (c *cluster) requireUnconfirmed(expected ...string) {
	c.Helper()
	var ids []string
	totalCount := 0
	for _, g := range c.groups {
		count, _ := g.GetConfirmationCounts()
		ids, totalCount = append(ids, g.listUnconfirmedIDs()...), totalCount+count
	}
	slices.Sort(ids)
	if !slices.Equal(ids, slices.Sorted(slices.Values(expected))) || totalCount != len(expected) {
		c.Fatalf("%d IDs are unconfirmed, of which %q are open, expected %q", totalCount, ids, expected)
	}
}

func TestTransactionThatTheSourceHasAbortedNeitherPaysNorCommits(t *testing.T) {
	for _, isInCut := range []bool{true, false} {
		for _, input := range []order{{Queue: "q", Job: "a"}, {Queue: "q", Lock: findName("key", 1)}, {Queue: "q", Child: &order{Job: "a"}}, {Queue: "q", Next: &order{Job: "a"}}} {
			source := newOrderCluster(t, true)
			backup := source.createBackup()
			source.startOrder("original", input, 0)
			if isInCut {
				backup = source.createBackup()
			}
			source.terminateTransaction("original")
			source.startOrder("replacement", order{Job: "a"}, 0)
			o := newOperator(backup.startAfter(source))
			o.startOrder("original", input, 0)
			o.startOrder("replacement", order{Job: "a"}, 0)
			o.wakeOrders("q")
			o.confirmTransactions("replacement")
			o.completeRestore()
			o.requireRequestCounts(1, 0)
			o.requireOutcome("replacement", committed)
			o.requireOutcome("original", open)
			o.requireUnconfirmed("original")
			o.cancelTransaction("original")
			o.requireOutcome("original", abortcode.Cancelled)
			o.requireUnconfirmed()
			o.requireRequestCounts(1, 0)
		}
	}
}

func TestConfirmationMayPrecedeOrFollowEachStepOfARestore(t *testing.T) {
	input := order{Queue: "q", Job: "a", Lock: findName("key", 1), Child: &order{Job: "b"}, Next: &order{Job: "c"}}
	for confirmationIndex := range 6 {
		o := newOperator(newOrderCluster(t, false).restoreCluster())
		steps := []func(){
			func() { o.startOrder("t", input, 10*time.Second) }, func() { o.wakeOrders("q") }, func() { o.requireOrphanCount(0) },
			func() { o.logResumption(); o.advanceTime(2 * time.Second) }, func() { o.advanceTime(downtime) },
		}
		for index, runStep := range slices.Insert(steps, confirmationIndex, func() { o.confirmTransactions("t") }) {
			if index <= confirmationIndex && len(o.bank.processed)+len(o.outcomes) > 0 {
				t.Fatalf("the outcomes are %v and the payments %v before the confirmation, expected none", o.outcomes, o.bank.processed)
			}
			runStep()
		}
		o.requireOutcome("t", committed)
		o.requireOutcome("t-child", committed)
		o.requireRequestCounts(3, 0)
		o.requireUnconfirmed()
	}
}

func TestHeldCommitOutlastsItsDeadline(t *testing.T) {
	o := newOperator(newOrderCluster(t, true).restoreCluster())
	o.startOrder("t", order{Lock: findName("key", 1)}, time.Second)
	o.completeRestore()
	o.requireOutcome("t", open)
	o.confirmTransactions("t")
	o.requireOutcome("t", committed)
}

func TestHeldCommitLeavesTheNextStageItsTime(t *testing.T) {
	o := newOperator(newOrderCluster(t, true).restoreCluster())
	o.startOrder("t", order{Lock: findName("key", 1), Next: &order{Queue: "queue"}}, time.Minute)
	o.completeRestore()
	o.confirmTransactions("t")
	o.advanceTime(50 * time.Second)
	o.requireOutcome("t", open)
	o.advanceTime(2 * time.Minute)
	o.requireOutcome("t", abortcode.Deadline)
}

func TestOnlyStartsAfterTheResumptionNeedNoConfirmation(t *testing.T) {
	o := newOperator(newOrderCluster(t, true).restoreCluster())
	o.requireOrphanCount(0)
	o.startOrder("first", order{Job: "a"}, 0)
	o.confirmTransactions("early")
	o.cluster = o.restoreExactly()
	o.startOrder("second", order{Job: "b"}, 0)
	o.startOrder("early", order{Queue: "q"}, 0)
	testkit.RequireNoError(t, reconcile.Resume(t.Context(), o))
	o.startOrder("third", order{Job: "c"}, 0)
	o.advanceTime(5 * time.Second)
	o.requireOutcome("third", committed)
	o.requireRequestCounts(1, 0)
	o.requireUnconfirmed("first", "second")

	// The source of a further lossy restore may have aborted what was confirmed.
	laterID := "later"
	for keyspace.GetHome(laterID, groupCount) != keyspace.GetHome("first", groupCount) {
		laterID += "x" // Only a group with an unconfirmed ID keeps an early confirmation.
	}
	o.confirmTransactions(laterID)
	o.cluster = o.restoreCluster()
	o.startOrder(laterID, order{}, 0)
	o.requireUnconfirmed("early", "first", laterID, "second")
}

func TestFollowUpInheritsTheConfirmationOfItsParent(t *testing.T) {
	for name, confirmedID := range map[string]string{"parent": "t", "follow-up": keyspace.NewFollowUpID("t"), "none": "other"} {
		t.Run(name, func(t *testing.T) {
			source, followUpID := newOrderCluster(t, true), keyspace.NewFollowUpID("t")
			source.startOrder("t", order{Refund: &order{Job: "refund"}, Queue: "q"}, time.Minute)
			o := newOperator(source.restoreCluster())
			o.confirmTransactions(confirmedID)
			o.completeRestore()
			o.requireOutcome("t", abortcode.Deadline)
			if confirmedID == "other" {
				o.requireRequestCounts(0, 0)
				o.requireUnconfirmed(followUpID)
				o.confirmTransactions(followUpID)
			}
			o.requireOutcome(followUpID, committed)
			o.requirePaidOnce("refund")
		})
	}
}

// The backup follows each round of a parent's commit, so it has the child unprepared, reserved, scheduled and open.
func TestChildIsUnconfirmedExactlyIfItsParentHasCommittedInTheCut(t *testing.T) {
	// A round applies the groups in order, so a message to a higher group arrives within the round.
	checkChildInEachCut(t, 1)
	checkChildInEachCut(t, -1)
}

// checkChildInEachCut takes the result of comparing the parent's home with the child's.
func checkChildInEachCut(t *testing.T, homeOrder int) {
	source, parentID := newOrderCluster(t, true), "parent"
	for cmp.Compare(keyspace.GetHome(parentID, groupCount), keyspace.GetHome(parentID+"-child", groupCount)) != homeOrder {
		parentID += "x"
	}
	childID := parentID + "-child"
	source.startTransaction(parentID, "order", order{Child: &order{Queue: "q", Job: "a"}}, 0)
	for source.runRound() {
		restored := source.createBackup()
		restored.queueConfirmation(parentID)
		restored.applyNext(restored.groups[keyspace.GetHome(parentID, groupCount)]) // That precedes the answers to the prepares of the cut.
		o := newOperator(restored.startAfter(source))
		o.wakeOrders("q")
		o.completeRestore()
		if source.outcomes[parentID] == committed {
			o.requireUnconfirmed(childID)
			o.requireRequestCounts(0, 0)
			o.confirmTransactions(childID)
		}
		o.requireOutcome(childID, committed)
		o.requireUnconfirmed()
		source.bank = newBank(true)
	}
}

func TestReportedAbortStopsAChildOfAConfirmedParent(t *testing.T) {
	for _, child := range []order{{Job: "a"}, {Lock: findName("key", 1)}, {Queue: "never"}} {
		for reportIndex := range 4 {
			source := newOrderCluster(t, true)
			source.startOrder("t", order{Queue: "q", Child: &child}, 0)
			o := newOperator(source.restoreCluster())
			steps := []func(){func() { o.wakeOrders("q") }, func() { o.requireOrphanCount(0) }, o.logResumption, func() { o.confirmTransactions("t") }}
			for _, runStep := range slices.Insert(steps, reportIndex, func() {
				testkit.RequireNoError(t, o.UpdateGroups(t.Context(), &reprisev1.UpdateRestoreRequest{AbortedIds: []string{"t-child"}}))
			}) {
				runStep()
			}
			o.completeRestore()
			o.requireOutcome("t", committed)
			o.requireOutcome("t-child", abortcode.Terminated)
			o.requireRequestCounts(0, 0)
		}
	}
}

// runUntilClaimed returns before the request of id leaves.
func (c *cluster) runUntilClaimed(id string) {
	for g := c.groups[keyspace.GetHome(id, groupCount)]; c.runRound(); {
		if number, isOpen := g.FindTransactionNumber(id); isOpen && slices.ContainsFunc(g.FindTransaction(number).Pending, (*enginepb.PendingOperation).GetClaimed) {
			return
		}
	}
	c.Fatalf("transaction %s has claimed no request", id)
}

func TestUnconfirmedRetryOfAnAttemptInTheCutWaitsForItsConfirmation(t *testing.T) {
	source := newOrderCluster(t, true)
	source.startTransaction("t", "order", order{Job: "a"}, 0)
	source.runUntilClaimed("t")
	o := newOperator(source.restoreCluster())
	if held := o.listHeld(); len(held) != 1 || held[0].FirstSendTimeMicros == 0 {
		t.Fatalf("the held requests are %v, expected one with an attempt", held)
	}
	if result, _ := o.releaseBank(); result.SentCount != 0 || result.UnconfirmedCount != 1 {
		t.Errorf("the release returns %+v, expected one request that awaits its confirmation", result)
	}
	o.requireRequestCounts(0, 1)
	o.confirmTransactions("t")
	o.requirePaidOnce("a")
}

// The source has sent the request after the cut, and may have committed with its reply.
func TestExactRestoreHoldsAClaimedRequestOfAPendingCancellation(t *testing.T) {
	source := newOrderCluster(t, true)
	source.startTransaction("t", "order", order{Refund: &order{Job: "refund"}, Job: "a"}, 0)
	source.runUntilClaimed("t")
	home := source.groups[keyspace.GetHome("t", groupCount)]
	home.next.Cancellations = []string{"t"}
	source.applyNext(home)
	o := newOperator(source.restoreExactly())
	testkit.RequireNoError(t, reconcile.Resume(t.Context(), o))
	o.advanceTime(time.Minute)
	o.requireOutcome("t", open)
	o.requireRequestCounts(0, 1)
	held := o.listHeld()[0]
	if !held.IsInDoubt {
		t.Errorf("the held request is %v, expected one in doubt", held)
	}
	o.resolveRequest(&reprisev1.Resolution{TransactionId: "t", Key: held.Key, Action: "reply", Reply: []byte("1")})
	o.advanceTime(time.Minute)
	o.requireOutcome("t", committed)
	o.requireRequestCounts(0, 0)
}

func TestRequestInDoubtStopsNoOtherTimer(t *testing.T) {
	source := newOrderCluster(t, false)
	source.startOrder("unrelated", order{Queue: "q"}, time.Minute)
	source.startTransaction("in-doubt", "order", order{Job: "a"}, time.Minute)
	source.runUntilClaimed("in-doubt")
	o := newOperator(source.restoreCluster())
	testkit.RequireNoError(t, reconcile.Resume(t.Context(), o))
	o.advanceTime(downtime)
	o.requireOutcome("unrelated", abortcode.Deadline)
	o.requireOutcome("in-doubt", open)
	if held := o.listHeld(); len(held) != 1 || !held[0].IsInDoubt {
		t.Errorf("the held requests are %v, expected one in doubt", held)
	}
}

// The clients replace each job whose transaction they have seen abort. After a restore they repeat every start and message, but no termination.
func TestRandomAbortsAfterABackupPayEachJobOnce(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomAborts(t, rand.New(rand.NewPCG(seed, 3)))
		})
	}
}

func runRandomAborts(t *testing.T, random *rand.Rand) {
	source := newOrderCluster(t, true)
	source.random, source.withholdsConfirmations = random, false
	var writes []clientWrite
	var jobs []string
	var backup *cluster
	submitWrite := func(submit func(*cluster)) {
		writes = append(writes, clientWrite{submit: submit})
		submit(source)
		for range 1 + random.IntN(6) {
			source.runRound()
		}
		if backup == nil || random.IntN(len(writes)) == 0 {
			backup = source.createBackup()
		}
	}
	for index := range 8 {
		id, payment := fmt.Sprint("t", index), order{Job: fmt.Sprint("job", index)}
		input := []order{payment, {Child: &payment}, {Lock: id, Next: &payment}}[random.IntN(3)]
		input.Queue, jobs = "for-"+id, append(jobs, payment.Job)
		submitWrite(func(c *cluster) { c.startTransaction(id, "order", input, 0) })
		if random.IntN(2) == 0 {
			source.terminateTransaction(id)
			submitWrite(func(c *cluster) { c.startTransaction(id+"-replacement", "order", payment, 0) })
		}
		submitWrite(func(c *cluster) { c.sendMessage(input.Queue, "value", 10*downtime) })
	}
	o := newOperator(backup.startAfter(source))
	o.submitWrites(writes)
	o.completeRestore()
	o.requirePaidOnce(jobs...)
	for id, outcome := range o.outcomes {
		if outcome == committed && o.hasClientSeenAbort(keyspace.TrimStage(id)) {
			t.Errorf("%s has committed after its abort in the source", id)
		}
	}
}
