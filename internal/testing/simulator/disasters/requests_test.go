package disasters

import (
	"fmt"
	"slices"
	"strings"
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

func (c *cluster) startSeries(id string, jobs ...string) {
	c.startTransaction(id, "series", seriesInput{Jobs: jobs}, time.Minute)
	c.advanceTime(time.Second)
}

func (c *cluster) requireRequestCounts(expectedProcessedCount, expectedHeldCount int) {
	c.Helper()
	c.runUntilIdle()
	if processedCount, heldCount := len(c.bank.processed), len(c.listHeld()); processedCount != expectedProcessedCount || heldCount != expectedHeldCount {
		c.Fatalf("%d requests are processed and %d are held, expected %d and %d", processedCount, heldCount, expectedProcessedCount, expectedHeldCount)
	}
}

func (o *operator) requireOrphanCount(expected int) {
	o.Helper()
	if result, _ := o.releaseBank(); len(result.Orphans) != expected {
		o.Fatalf("the release has the orphans %v, expected %d", result.Orphans, expected)
	}
}

// restoreAfterPayment returns a restored cluster whose source has run the series t after the backup.
func restoreAfterPayment(t *testing.T, b *bank, jobs ...string) *operator {
	source := newCluster(t, newPaymentRuntime(), b)
	backup := source.createBackup()
	source.startSeries("t", jobs...)
	return newOperator(backup.startAfter(source))
}

func TestRetryInTheSourceIsNotPaidAgain(t *testing.T) {
	b := newBank(true)
	b.refusalCounts["a"] = 1
	o := restoreAfterPayment(t, b, "a")
	o.startSeries("t", "a")
	o.completeRestore()
	o.requireRequestCounts(2, 0)
	o.requirePaidOnce("a")
}

// A release of the program or of Reprise after the backup can change the derivation of a key, also for a child.
func TestPaymentWhoseKeyHasChangedIsHeldAndBooked(t *testing.T) {
	for _, program := range []string{"series", "parent"} {
		source := newCluster(t, newPaymentRuntime(), newBank(true))
		backup := source.createBackup()
		source.runtime = execution.NewRuntime(reprise.NewProgram("series", func(tx *reprise.Tx, input seriesInput) (int, error) {
			return 0, payJob(tx, bankEndpoint.WithRequestID("added after the backup"), payment{Job: input.Jobs[0]})
		}))
		source.startSeries(map[string]string{"series": "t", "parent": "t-child"}[program], "a")
		o := newOperator(backup.startAfter(source))
		o.logResumption()
		o.startTransaction("t", program, seriesInput{Jobs: []string{"a"}}, 0)
		o.advanceTime(2 * downtime)
		o.requireOrphanCount(1)
		o.requireRequestCounts(1, 1)
		o.completeRestore()
		o.requirePaidOnce("a")
	}
}

func TestStartThatIsRepeatedAfterTheReleaseIsHeldByItsID(t *testing.T) {
	o := restoreAfterPayment(t, newBank(false), "a", "b")
	o.completeRestore()
	o.cluster = o.restoreCluster()
	newOperator(o.cluster).requireOrphanCount(2) // A further restore does not take the dismissed requests for booked ones.
	(&operator{cluster: o.cluster}).requireOrphanCount(0)
	o.startSeries("t", "a", "b")
	o.startSeries("new", "c")
	o.requireRequestCounts(3, 1)
	o.decideAllRequests()
	o.requirePaidOnce("a", "b", "c")
}

func TestDismissalAfterTheReleaseHoldsItsID(t *testing.T) {
	o := restoreAfterPayment(t, newBank(false), "a")
	(&operator{cluster: o.cluster}).completeRestore()
	o.list[0].Dismiss = true
	o.requireOrphanCount(0)
	o.startSeries("t", "a")
	o.requireRequestCounts(1, 1)
	o.decideAllRequests()
	o.requirePaidOnce("a")
}

func TestMessageOfATerminatedTransactionIsNotPaidAgain(t *testing.T) {
	source := newCluster(t, newPaymentRuntime(), newBank(true))
	source.startTransaction("first", "worker", false, 0)
	source.runUntilIdle()
	backup := source.createBackup()
	source.sendMessage("shared", "a", 0)
	source.runUntilIdle()
	o := newOperator(backup.startAfter(source))
	o.startTransaction("second", "worker", false, 0)
	o.sendMessage("shared", "a", 0)
	o.requireRequestCounts(1, 1)
	o.groups[keyspace.GetHome("first", groupCount)].next.Terminations = []string{"first"}
	o.runUntilIdle()
	o.requireOrphanCount(1)
	o.completeRestore()
	o.requireOutcome("second", committed)
	o.requirePaidOnce("a")
}

// The bank fails the test if either endpoint gets two bodies under one key.
func TestRequestWithAnotherBodyGetsItsOwnReply(t *testing.T) {
	o := restoreAfterPayment(t, newBank(true), "a")
	o.startSeries("t", "b")
	o.startSeries("other", "a")
	o.completeRestore()
	o.requirePaidOnce("a", "b")
}

func TestReadOnlyRequestBeforeTheFirstConfigurationIsNotHeld(t *testing.T) {
	c := newCluster(t, newPaymentRuntime(), newBank(true)).createBackup()
	c.startSeries("t", "a")
	c.configureGroups()
	c.requireRequestCounts(0, 1)
	if endpoint := c.listHeld()[0].Endpoint; endpoint != bankName {
		t.Errorf("a request to %s is held, expected only one to %s", endpoint, bankName)
	}
}

// A backup of format version 2 names no endpoint either.
func TestRequestThatWasAnsweredBeforeABackupWithoutEndpointsIsNoOrphan(t *testing.T) {
	c := newCluster(t, newPaymentRuntime(), newBank(false))
	c.startSeries("t", "a", "b")
	for _, g := range c.groups {
		g.next.Configuration = &enginepb.Configuration{ClusterId: clusterID}
	}
	c.runUntilIdle()
	newOperator(c.restoreCluster()).requireOrphanCount(0)
}

// The service has processed the request before its list begins.
func TestRequestOfTheBackupIsRepeatedOnlyIfItIsIdempotent(t *testing.T) {
	for _, isIdempotent := range []bool{false, true} {
		c := newCluster(t, newPaymentRuntime(), newBank(isIdempotent))
		for c.startTransaction("t", "series", seriesInput{Jobs: []string{"a"}}, 0); len(c.bank.processed) == 0; {
			c.runRound()
		}
		o := &operator{cluster: c.restoreCluster()}
		o.requireOrphanCount(0)
		testkit.RequireNoError(t, reconcile.Resume(t.Context(), o))
		o.advanceTime(time.Minute)
		if isHeld := slices.ContainsFunc(o.listHeld(), (*reprisev1.UnresolvedRequest).GetIsInDoubt); isHeld == isIdempotent {
			t.Fatalf("the request is in doubt: %t, and its endpoint is idempotent: %t", isHeld, isIdempotent)
		}
		newOperator(o.cluster).completeRestore()
		o.requirePaidOnce("a")
	}
}

func TestCancellationOfAHeldRequestWaitsForTheRelease(t *testing.T) {
	o := restoreAfterPayment(t, newBank(false), "a")
	for id, job := range map[string]string{"t": "a", "unpaid": "b"} {
		o.startSeries(id, job)
		o.cancelTransaction(id)
		o.advanceTime(time.Minute)
		o.requireOutcome(id, open)
	}
	o.completeRestore()
	o.requirePaidOnce("a")
	o.requireOutcome("unpaid", abortcode.Cancelled)
	o.requireRequestCounts(1, 0)
}

func (c *cluster) cancelTransaction(id string) {
	c.groups[keyspace.GetHome(id, groupCount)].next.Cancellations = []string{id}
	c.runUntilIdle()
}

func TestRepeatedCancellationFollowsAllPaymentsOfTheSource(t *testing.T) {
	source := newCluster(t, execution.NewRuntime(reprise.NewProgram("series", func(tx *reprise.Tx, input seriesInput) (int, error) {
		tx.AllowAbort()
		_, err := paySeries(tx, input)
		messages.Key("unused").Receive(tx)
		return 0, err
	})), newBank(false))
	backup := source.createBackup()
	source.startSeries("t", "a", "b")
	source.cancelTransaction("t")
	o := newOperator(backup.startAfter(source))
	o.startSeries("t", "a", "b")
	o.cancelTransaction("t")
	o.requireOrphanCount(0)
	o.requireRequestCounts(2, 0)
	o.requireOutcome("t", abortcode.Cancelled)
}

func TestUnsentRequestWaitsForTheDecisionOfACancellation(t *testing.T) {
	for _, isOtherPaid := range []bool{false, true} {
		c := newCluster(t, execution.NewRuntime(reprise.NewProgram("series", func(tx *reprise.Tx, input seriesInput) (int, error) {
			for _, job := range input.Jobs {
				tx.Go(func() error { return payJob(tx, bankEndpoint, payment{Job: job}) })
			}
			return 0, tx.Wait()
		})), newBank(false)).restoreCluster()
		c.startSeries("t", "a", "b")
		c.cancelTransaction("t")
		held := c.listHeld()
		c.resolveRequest(&reprisev1.Resolution{TransactionId: "t", Key: held[0].Key, Action: "send"})
		c.requireRequestCounts(0, 1)
		if isOtherPaid {
			c.resolveRequest(&reprisev1.Resolution{TransactionId: "t", Key: held[1].Key, Action: "reply", Reply: []byte("1")})
			c.requireRequestCounts(1, 0)
			c.requireOutcome("t", committed)
		} else {
			c.resolveRequest(&reprisev1.Resolution{TransactionId: "t", Key: held[1].Key, Action: "send"})
			c.requireRequestCounts(0, 0)
			c.requireOutcome("t", abortcode.Cancelled)
		}
	}
}

func TestResumeNamesTheGroupsThatWereNotRestored(t *testing.T) {
	source := newCluster(t, newPaymentRuntime(), newBank(false))
	o := newOperator(source.restoreCluster())
	o.groups[1] = source.groups[1]
	if err := reconcile.Resume(t.Context(), o); !strings.Contains(fmt.Sprint(err), "groups [1] were not restored") {
		t.Errorf("the error is %v, expected one that names group 1", err)
	}
}

func TestReleaseRefusesAContradictoryList(t *testing.T) {
	o := restoreAfterPayment(t, newBank(false), "a", "b")
	o.startSeries("t", "a", "b")
	first, second := o.list[0], o.list[1]
	for expected, list := range map[string][]reconcile.ProcessedRequest{
		"key is missing":         {{Body: first.Body}},
		"requires transaction":   {{Key: first.Key, Dismiss: true}},
		"are both set":           {{Key: first.Key, Dismiss: true, AssignTo: second.Key}},
		"has no reply":           {{Key: first.Key, Body: first.Body}},
		"with different replies": {first, {Key: first.Key, Body: first.Body, Reply: second.Reply}},
		"both belong to":         {first, {Key: second.Key, Reply: second.Reply, AssignTo: first.Key}},
	} {
		if _, err := reconcile.Release(t.Context(), o, bankName, list); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
	o.requireRequestCounts(2, 1)
}
