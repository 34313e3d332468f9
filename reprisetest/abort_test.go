package reprisetest_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/reprisetest"
)

// payoutPlan selects what the program payout does before and after its payment.
type payoutPlan struct {
	// Policy is "", "allow", "follow-up", "unknown follow-up" or "invalid follow-up".
	Policy string
	Then   string
}

var (
	payoutBank    = reprise.NewEndpoint[string, struct{}]("payout-bank")
	payoutTotals  = reprise.NewCounter("payout-totals")
	payoutSignals = reprise.NewChannel[string]("payout-signals")

	refundProgram = reprise.NewProgram("refund", func(tx *reprise.Tx, _ string) (*reprise.Abort, error) {
		if abort, isFollowUp := tx.GetParentAbort(); isFollowUp {
			return &abort, nil
		}
		return nil, nil
	})
	drainProgram = reprise.NewProgram("drain", func(tx *reprise.Tx, key string) (struct{}, error) {
		reservation, err := payoutTotals.Reserve(tx, key, 10)
		if err != nil {
			return struct{}{}, err
		}
		return struct{}{}, reservation.Transfer("drained", 10)
	})
	payoutProgram = reprise.NewProgram("payout", func(tx *reprise.Tx, plan payoutPlan) (result string, err error) {
		switch plan.Policy {
		case "allow":
			tx.AllowAbort()
		case "follow-up":
			tx.StartOnAbort(reprise.FollowUp{Program: "drain", Input: "replaced"})
			tx.StartOnAbort(reprise.FollowUp{Program: "refund", Input: "account"})
		case "unknown follow-up":
			tx.StartOnAbort(reprise.FollowUp{Program: "absent"})
		case "invalid follow-up":
			tx.StartOnAbort(reprise.FollowUp{Program: "refund", Input: 1})
		}
		if _, err := payoutBank.Fetch(tx, "first"); err != nil {
			return "", err
		}
		switch action, key, _ := strings.Cut(plan.Then, " "); action {
		case "wait":
			payoutSignals.Key(tx.ID()).Receive(tx)
		case "pay":
			_, err = payoutBank.Fetch(tx, "second")
		case "panic":
			panic("defect")
		case "exhaust":
			_, err = payoutBank.Fetch(tx, strings.Repeat("x", limits.MaxPayloadBytes))
		case "credit":
			payoutSignals.Key(key).Send(tx, "credited")
			err = payoutTotals.Add(tx, key, 10)
		case "fail":
			err = reprise.Errorf("declined", "the program fails")
		}
		return "paid", err
	})
)

func newPayoutCluster(t *testing.T) (*reprisetest.Cluster, *reprisetest.Mock[string]) {
	c := reprisetest.New(t, payoutProgram, refundProgram, drainProgram)
	return c, reprisetest.MockEndpoint(c, payoutBank, func(string) (struct{}, error) { return struct{}{}, nil })
}

func requireOnePayment(t *testing.T, outcome reprisetest.Outcome, bank *reprisetest.Mock[string], hasReply bool) {
	t.Helper()
	sent := outcome.SentRequests
	if len(bank.Requests) != 1 || len(sent) != 1 || sent[0].Endpoint != "payout-bank" || sent[0].IdempotencyKey == "" || sent[0].HasReply != hasReply {
		t.Fatalf("the bank has %q and the outcome lists %+v, expected one request with HasReply %t", bank.Requests, sent, hasReply)
	}
}

func TestCancelAfterPaymentNeedsPermission(t *testing.T) {
	c, bank := newPayoutCluster(t)
	allowing := c.Start("allowing", "payout", payoutPlan{Policy: "allow", Then: "wait"})
	allowing.Cancel()
	requireOnePayment(t, allowing.RequireAbort(abortcode.Cancelled), bank, true)

	bank.Latency = time.Minute
	protected := c.Start("protected", "payout", payoutPlan{Then: "wait"})
	if err := protected.TryCancel(); err == nil || !strings.Contains(err.Error(), "does not allow an abort") {
		t.Fatalf("TryCancel returned %v, expected a refusal", err)
	}
	reprisetest.Send(c, payoutSignals.Key("protected"), "go")
	protected.RequireCommit("paid")
}

func TestDeadlineLetsProgramContinueAfterPayment(t *testing.T) {
	for _, next := range []string{"", "wait", "pay", "panic"} {
		c, bank := newPayoutCluster(t)
		bank.Latency = time.Minute
		x := c.Start("payout", "payout", payoutPlan{Then: next}, reprisetest.WithDeadline(time.Second))
		if next == "" {
			x.RequireCommit("paid")
		} else {
			requireOnePayment(t, x.RequireAbort(abortcode.Deadline), bank, true)
		}
	}
}

func TestFailureAfterPaymentHoldsUnlessAbortIsAllowed(t *testing.T) {
	for next, code := range map[string]string{"panic": abortcode.Panic, "exhaust": abortcode.LimitExceeded, "credit full": abortcode.Overflow} {
		for _, policy := range []string{"", "allow"} {
			c, bank := newPayoutCluster(t)
			c.SetCounter(payoutTotals, "full", math.MaxInt64)
			x, expectedCode := c.Start("payout", "payout", payoutPlan{policy, next}), code
			if policy == "" {
				c.SkipTime(3 * limits.DefaultDeadline)
				if wait := x.DescribeWait(); !strings.Contains(wait, "held after "+code) {
					t.Fatalf("after %q, the transaction waits for %q, expected a hold", next, wait)
				}
				x.Terminate()
				expectedCode = abortcode.Terminated
			}
			requireOnePayment(t, x.RequireAbort(expectedCode), bank, true)
		}
	}
}

func TestHeldCommitSucceedsOnceItsCauseIsRemoved(t *testing.T) {
	for _, key := range []string{"payout", "a", "b", "c", "d"} {
		c, bank := newPayoutCluster(t)
		c.SetCounter(payoutTotals, key, math.MaxInt64)
		x := c.Start("payout", "payout", payoutPlan{Then: "credit " + key})
		x.Migrate()
		x.RequireOpen()
		c.Start("drain", "drain", key).RequireCommit(nil)
		x.Migrate()
		x.RequireCommit("paid")
		c.RequireCounter(payoutTotals, key, math.MaxInt64)
		if len(bank.Requests) != 1 {
			t.Fatalf("the bank has the requests %q, expected one", bank.Requests)
		}
	}
}

func TestEveryAbortStartsTheFollowUp(t *testing.T) {
	for _, test := range []struct {
		next, code string
		abort      func(*reprisetest.Transaction)
	}{
		{"wait", abortcode.Cancelled, (*reprisetest.Transaction).Cancel},
		{"wait", abortcode.Terminated, (*reprisetest.Transaction).Terminate},
		{"wait", abortcode.Deadline, nil},
		{"panic", abortcode.Panic, nil},
		{"fail", "declined", nil},
	} {
		c, bank := newPayoutCluster(t)
		bank.Latency = time.Second
		x := c.Start("payout", "payout", payoutPlan{"follow-up", test.next}, reprisetest.WithDeadline(time.Hour))
		if test.abort != nil {
			test.abort(x)
		}
		outcome := x.RequireAbort(test.code)
		requireOnePayment(t, outcome, bank, test.code != abortcode.Terminated)
		outcome.FollowUp.RequireCommit(reprise.Abort{
			TransactionID: "payout", ErrorCode: test.code, ErrorMessage: outcome.ErrorMessage, Stage: 1, SentRequests: outcome.SentRequests,
		})
	}
}

func TestCommitStartsNoFollowUp(t *testing.T) {
	c, _ := newPayoutCluster(t)
	if c.Start("payout", "payout", payoutPlan{Policy: "follow-up"}).RequireCommit("paid").FollowUp != nil {
		t.Error("the commit has a follow-up")
	}
	c.Start("refund", "refund", "account").RequireCommit((*reprise.Abort)(nil))
}

func TestInvalidFollowUpAbortsBeforeThePayment(t *testing.T) {
	c, bank := newPayoutCluster(t)
	for _, policy := range []string{"unknown follow-up", "invalid follow-up"} {
		outcome := c.Start(policy, "payout", payoutPlan{Policy: policy}).RequireAbort(abortcode.InvalidArgument)
		if outcome.FollowUp != nil || len(bank.Requests) > 0 {
			t.Errorf("the %s has started, or the bank has the requests %q", policy, bank.Requests)
		}
	}
}

func TestCancellationFollowsMessageAndItsQuote(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) {
		orders.Key("port").Receive(tx)
		return doubler.Fetch(tx, 1)
	})
	reprisetest.MockReadOnlyEndpoint(c, doubler, func(value int) (int, error) { return 2 * value, nil }).Latency = 100 * time.Millisecond
	transaction := c.Start("t", "p", order{})
	reprisetest.Send(c, orders.Key("port"), order{})
	if transaction.TryCancel() == nil {
		t.Error("the cancellation succeeded although the message was acknowledged first")
	}
	transaction.RequireCommit(2)
}

// The IDs differ so that some transactions wait on a key of another group.
func TestWaitAfterPaymentOutlastsDefaultDeadline(t *testing.T) {
	c, _ := newPayoutCluster(t)
	for _, id := range []string{"a", "b", "c", "d"} {
		x := c.Start(id, "payout", payoutPlan{Then: "wait"})
		c.SkipTime(3 * limits.DefaultDeadline)
		reprisetest.Send(c, payoutSignals.Key(id), "go")
		x.RequireCommit("paid")
	}
}
