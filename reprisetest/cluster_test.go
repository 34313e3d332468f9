package reprisetest_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

type order struct {
	Quantity int64 `json:"quantity"`
}

func (o order) Validate() error {
	if o.Quantity < 0 {
		return errors.New("quantity: is negative")
	}
	return nil
}

var (
	stock    = reprise.NewCounter("stock")
	notes    = reprise.NewMap[int, string]("notes")
	orders   = reprise.NewChannel[order]("orders")
	closures = reprise.NewTopic[string]("closures")
	doubler  = reprise.NewEndpoint[int, int]("doubler")
)

// newCluster deploys function as the program "p".
func newCluster[Result any](t testing.TB, function func(*reprise.Tx, order) (Result, error)) *reprisetest.Cluster {
	return reprisetest.New(t, reprise.NewProgram("p", function))
}

func receiveOrder(tx *reprise.Tx, _ order) (int64, error) {
	return orders.Key("port").From("agent").Receive(tx).Value.Quantity, nil
}

// failureRecorder is a testing.TB whose first failure is kept instead of reported.
type failureRecorder struct {
	testing.TB
	message  string
	cleanups []func()
}

func (r *failureRecorder) Cleanup(function func()) { r.cleanups = append(r.cleanups, function) }
func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	if r.message == "" {
		r.message = fmt.Sprintf(format, arguments...)
	}
	runtime.Goexit()
}

func requireFailure(t *testing.T, test func(testing.TB), expectedTexts ...string) {
	t.Helper()
	recorder := &failureRecorder{TB: t}
	runToEnd := func(function func()) {
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			function()
		}()
		<-ended
	}
	runToEnd(func() { test(recorder) })
	for _, cleanup := range recorder.cleanups {
		runToEnd(cleanup)
	}
	requireText(t, recorder.message, expectedTexts...)
}

func requireText(t *testing.T, actual any, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(fmt.Sprint(actual), expected) {
			t.Errorf("%q does not contain %q", fmt.Sprint(actual), expected)
		}
	}
}

func TestTimeIsSkippedToEachTimer(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, o order) (time.Duration, error) {
		startTime := tx.Now()
		for range o.Quantity {
			tx.Sleep(time.Hour)
		}
		return tx.Now().Sub(startTime), nil
	})
	startTime := c.Now()
	short, long := c.Start("short", "p", order{2}), c.Start("long", "p", order{100})
	limited := c.Start("limited", "p", order{100}, reprisetest.WithDeadline(3*time.Hour))
	c.SkipTime(2*time.Hour - time.Microsecond)
	short.RequireOpen()
	c.SkipTime(30 * time.Minute)
	if short.IsOpen() || short.RequireCommit(2*time.Hour).Time != startTime.Add(2*time.Hour) {
		t.Fatal("the short transaction did not end at its last timer")
	}
	long.RequireCommit(100 * time.Hour)
	if outcome := limited.RequireAbort("deadline"); outcome.Time != startTime.Add(3*time.Hour) {
		t.Fatalf("the deadline fired at %v", outcome.Time)
	}
}

func TestReceiversAreServedInOrderAndDuplicatesAreDropped(t *testing.T) {
	c := newCluster(t, receiveOrder)
	first, second, third := c.Start("1", "p", nil), c.Start("2", "p", nil), c.Start("3", "p", nil)
	reprisetest.Send(c, orders.Key("port"), order{1}, reprise.WithSender("other"))
	first.RequireOpen()
	options := []reprise.MessageOption{reprise.WithSender("agent"), reprise.WithMessageID("m"), reprise.WithConsumers(2), reprise.WithTTL(time.Hour)}
	for range 2 {
		reprisetest.Send(c, orders.Key("port"), order{5}, options...)
	}
	first.RequireCommit(5)
	second.RequireCommit(5)
	third.RequireOpen()
	c.SkipTime(time.Hour)
	reprisetest.Send(c, orders.Key("port"), order{5}, options...)
	requireText(t, fmt.Sprint(reprisetest.TrySend(c, orders.Key("port"), order{6}, options...)), "another payload")
	third.RequireOpen()
	c.SkipTime(time.Hour)
	reprisetest.Send(c, orders.Key("port"), order{6}, options...)
	third.RequireCommit(6)
	if c.Start("1", "p", nil) != first {
		t.Fatal("a repeated ID started another transaction")
	}
}

func TestPublicationWakesEveryWaiter(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (string, error) { return closures.Key("port").Receive(tx).Value, nil })
	var waiters []*reprisetest.Transaction
	for index := range 100 {
		waiters = append(waiters, c.Start(fmt.Sprint(index), "p", nil))
	}
	reprisetest.Publish(c, closures.Key("port"), "storm")
	for _, waiter := range append(waiters, c.Start("late", "p", nil)) {
		waiter.RequireCommit("storm")
	}
}

func TestInvalidWritesAreRefused(t *testing.T) {
	c := newCluster(t, receiveOrder)
	for expected, test := range map[string]struct {
		id, program string
		input       any
	}{
		"id: must not be empty":  {"", "p", nil},
		`program named "absent"`: {"1", "absent", nil},
		"quantity: is negative":  {"1", "p", order{-1}},
		"colour":                 {"1", "p", json.RawMessage(`{"colour":1}`)},
		"limit of 65536":         {"1", "p", strings.Repeat("x", 70_000)},
	} {
		_, err := c.TryStart(test.id, test.program, test.input)
		requireText(t, err, expected)
	}
	requireText(t, reprisetest.TrySend(c, orders.Key("port"), order{-1}), "quantity: is negative")
	requireText(t, reprisetest.TryPublish(c, closures.Key(strings.Repeat("x", 257)), ""), "MaxIDBytes")
	c.Start("1", "p", nil).RequireOpen()
}

func TestCancellationReleasesReservations(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, o order) (int64, error) {
		if _, err := stock.Reserve(tx, "a", o.Quantity); err != nil {
			return 0, err
		}
		closures.Key("port").Receive(tx)
		tx.DisableCancellation()
		return receiveOrder(tx, o)
	})
	c.SetCounter(stock, "a", 20)
	c.SetCounter(stock, "a", 10)
	first := c.Start("1", "p", order{10})
	c.Start("2", "p", order{1}).RequireAbort("insufficient_funds")
	first.Cancel()
	first.RequireAbort("cancelled")
	third := c.Start("3", "p", order{10})
	reprisetest.Publish(c, closures.Key("port"), "")
	requireText(t, third.TryCancel(), "disabled cancellation")
	c.RequireCounter(stock, "a", 10)
}

func TestRunConcurrentlyExposesLockUpgradeDeadlock(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (any, error) {
		text, _, err := notes.Get(tx, 7)
		if err != nil {
			return nil, err
		}
		return nil, notes.Set(tx, 7, text+tx.ID())
	})
	reprisetest.SetMapValue(c, notes, 7, "0")
	c.Start("1", "p", nil)
	c.RunConcurrently(func() {
		c.Start("2", "p", nil)
		c.Start("3", "p", nil)
	})
	requireText(t, c.GetTransaction("2").DescribeWait(), `an exclusive lock on map notes["7"]`)
	c.GetTransaction("3").RequireAbort("lock_timeout")
	c.GetTransaction("2").RequireCommit(nil)
	if text, found := reprisetest.GetMapValue(c, notes, 7); text != "012" || !found {
		t.Fatalf("the entry is %q, expected 012", text)
	}
}

func TestMockAnswersOnceAndConvertsErrors(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, o order) (sum int, err error) {
		tx.AllowAbort()
		for range 2 {
			tx.Go(func() error {
				reply, err := doubler.Fetch(tx, int(o.Quantity))
				sum += reply
				return err
			})
		}
		err = tx.Wait()
		return sum, err
	})
	mock := reprisetest.MockEndpoint(c, doubler, func(request int) (int, error) { return 2 * request, nil })
	mock.Latency = time.Minute
	endTime := c.Now().Add(time.Minute)
	if outcome := c.Start("1", "p", order{3}).RequireCommit(12); outcome.Time != endTime || !slices.Equal(mock.Requests, []int{3, 3}) {
		t.Fatalf("requests %v ended at %v, expected two in parallel until %v", mock.Requests, outcome.Time, endTime)
	}
	for index, test := range []struct {
		err        error
		code, text string
	}{
		{reprise.ErrOutcomeUnknown, "outcome_unknown", "reply is lost"},
		{reprise.ErrInvalidSignature, "invalid_signature", "signature"},
		{&reprise.StatusError{StatusCode: 404}, "fetch_failed", "HTTP status 404"},
		{errors.New("connection refused"), "fetch_failed", "connection refused"},
	} {
		reprisetest.MockEndpoint(c, doubler, func(int) (int, error) { return 0, test.err })
		requireText(t, c.Start(fmt.Sprint("failure-", index), "p", nil).RequireAbort(test.code), test.text)
	}
}

func TestProgramsStartOthersAndKeepTheirDeployment(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (string, error) {
		tx.Sleep(time.Hour)
		tx.Start(reprise.StartRequest{ID: "child", Program: "p"})
		return "old", nil
	})
	parent := c.Start("parent", "p", nil)
	c.Deploy(reprise.NewProgram("p", func(*reprise.Tx, order) (string, error) { return "new", nil }))
	parent.RequireCommit("old")
	c.GetTransaction("child").RequireCommit("new")
}

func TestChildStartsOnItsParentsDeploymentIfTheNewestRejectsIt(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (string, error) {
		tx.Sleep(time.Hour)
		if tx.ID() == "parent" {
			tx.Start(reprise.StartRequest{ID: "child", Program: "p", Input: order{}})
		}
		return "old", nil
	})
	parent := c.Start("parent", "p", nil)
	c.Deploy(reprise.NewProgram("p", func(*reprise.Tx, int) (string, error) { return "new", nil }))
	parent.RequireCommit("old")
	c.GetTransaction("child").RequireCommit("old")
}

func TestSeedSelectsRandomValues(t *testing.T) {
	drawValue := func(seed uint64) (value uint64) {
		c := newCluster(t, func(tx *reprise.Tx, _ order) (uint64, error) { return tx.Random().Uint64(), nil })
		c.SetSeed(seed)
		if err := c.Start("1", "p", nil).Wait().DecodeResult(&value); err != nil {
			t.Fatal(err)
		}
		return value
	}
	if first := drawValue(1); first != drawValue(1) || first == drawValue(2) {
		t.Fatal("the value is not a function of the seed")
	}
}

func TestTransactionsOfDifferentGroupsDrawDifferentValues(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (uint64, error) { return tx.Random().Uint64(), nil })
	const transactionCount = 30
	results := map[string]bool{}
	for index := range transactionCount {
		results[c.Start(fmt.Sprint(index), "p", nil).RequireCommit(nil).String()] = true
	}
	if len(results) != transactionCount {
		t.Fatalf("%d transactions drew %d distinct values", transactionCount, len(results))
	}
}

func TestNondeterminismFailsTheTest(t *testing.T) {
	var executionCount int64
	largeMap := map[int]bool{}
	for key := range 32 {
		largeMap[key] = true
	}
	for name, test := range map[string]struct {
		function func(*reprise.Tx, order) (int64, error)
		expected string
	}{
		"clock": {func(*reprise.Tx, order) (int64, error) { return time.Now().UnixMilli(), nil }, "but a replay commits with the result"},
		"random effect": {func(tx *reprise.Tx, _ order) (int64, error) {
			return 0, stock.Add(tx, "a", rand.Int64())
		}, "but a replay has effect 0: add"},
		"map order": {func(tx *reprise.Tx, _ order) (int64, error) {
			for key := range largeMap {
				stock.Get(tx, fmt.Sprint(key))
			}
			return 0, nil
		}, "but a replay requests the value of counter stock"},
		"global in an open transaction": {func(tx *reprise.Tx, _ order) (int64, error) {
			executionCount++
			orders.Key(fmt.Sprint(executionCount)).Receive(tx)
			return 0, nil
		}, `the first execution requests a message on channel orders["1"]`},
	} {
		t.Run(name, func(t *testing.T) {
			requireFailure(t, func(t testing.TB) { newCluster(t, test.function).Start("x", "p", nil) }, `"x" is not deterministic`, test.expected)
		})
	}
}

func TestFailuresNameTheirCause(t *testing.T) {
	requireFailure(t, func(t testing.TB) { newCluster(t, receiveOrder).Start("x", "p", nil).Wait() },
		`"x" cannot end`, `a message on channel orders["port"] from "agent"`)
	requireFailure(t, func(t testing.TB) {
		newCluster(t, receiveOrder).Start("x", "p", nil, reprisetest.WithDeadline(time.Hour)).RequireCommit(nil)
	}, "aborts with deadline", "while it waits for a message")
	requireFailure(t, func(t testing.TB) {
		newCluster(t, func(tx *reprise.Tx, _ order) (int, error) { return doubler.Fetch(tx, 1) }).Start("x", "p", nil)
	}, `"doubler", which has no mock`)
	requireFailure(t, func(t testing.TB) {
		newCluster(t, func(tx *reprise.Tx, _ order) (int, error) { tx.HoldOnPanic(); panic("defect") }).Start("x", "p", nil).Wait()
	}, "held after panic: defect")
	requireFailure(t, func(t testing.TB) {
		newCluster(t, func(*reprise.Tx, order) (int, error) { return 1, nil }).Start("x", "p", nil).RequireCommit(2)
	}, "commits with the result 1, expected 2")
	requireFailure(t, func(t testing.TB) {
		c := newCluster(t, func(tx *reprise.Tx, o order) (int64, error) {
			_ = notes.Set(tx, 1, "")
			return receiveOrder(tx, o)
		})
		c.Start("x", "p", nil)
		reprisetest.SetMapValue(c, notes, 1, "")
	}, "SetMapValue is blocked", `notes["1"]`)
}

func BenchmarkSkipOneDay(b *testing.B) {
	c := newCluster(b, func(tx *reprise.Tx, _ order) (any, error) {
		tx.Sleep(24 * time.Hour)
		return nil, nil
	})
	for index := 0; b.Loop(); index++ {
		c.Start(fmt.Sprint(index), "p", nil).RequireCommit(nil)
	}
}

func TestNewParentDoesNotBypassTheValidationOfItsChild(t *testing.T) {
	for _, sharesExecutable := range []bool{false, true} {
		c := newCluster(t, receiveOrder)
		child := reprise.NewProgram("child", func(*reprise.Tx, string) (int, error) { return 0, nil })
		parent := reprise.NewProgram("parent", func(tx *reprise.Tx, _ int) (int, error) {
			tx.Start(reprise.StartRequest{ID: "child", Program: "child", Input: "text"})
			return 0, nil
		})
		if sharesExecutable {
			c.Deploy(parent, child)
		} else {
			c.Deploy(parent)
			c.Deploy(child)
		}
		c.Deploy(reprise.NewProgram("child", func(*reprise.Tx, int) (int, error) { return 0, nil }))
		if outcome := c.Start("parent", "parent", 0).Wait(); outcome.ErrorCode != "invalid_argument" {
			t.Errorf("sharesExecutable is %t, and the parent %v", sharesExecutable, outcome)
		}
	}
}

func TestChildNeverStartsOnAReleaseThatWasReplacedBeforeItsParents(t *testing.T) {
	c := newCluster(t, receiveOrder)
	c.Deploy(reprise.NewProgram("child", func(*reprise.Tx, string) (int, error) { return 0, nil }))
	c.Deploy(reprise.NewProgram("child", func(*reprise.Tx, int) (int, error) { return 0, nil }))
	c.Deploy(reprise.NewProgram("parent", func(tx *reprise.Tx, _ int) (int, error) {
		tx.Start(reprise.StartRequest{ID: "child", Program: "child", Input: "text"})
		return 0, nil
	}))
	if outcome := c.Start("parent", "parent", 0).Wait(); outcome.ErrorCode != "invalid_argument" {
		t.Errorf("the parent %v", outcome)
	}
}
