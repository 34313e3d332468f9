package reprisetest_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/reprisetest"
)

const (
	fetchLatency     = 100 * time.Millisecond
	committedRefusal = "already committed"
	disabledRefusal  = "disabled cancellation"
)

func mockDoubler(c *reprisetest.Cluster, latency time.Duration) *reprisetest.Mock[int] {
	mock := reprisetest.MockEndpoint(c, doubler, func(value int) (int, error) { return 2 * value, nil })
	mock.Latency = latency
	return mock
}

func fetchOnce(tx *reprise.Tx) (int, error) { return doubler.Fetch(tx, 1) }

func fetchAfterMessage(tx *reprise.Tx, _ order) (int, error) {
	orders.Key("port").Receive(tx)
	return fetchOnce(tx)
}

func TestCancellationWaitsForFetchAfterMessage(t *testing.T) {
	for name, test := range map[string]struct {
		afterMessage func(*reprise.Tx) (int, error)
		latency      time.Duration
		// expectedRefusal is empty if the cancellation succeeds.
		expectedRefusal  string
		expectedWait     time.Duration
		expectedRequests []int
	}{
		"commit":                 {fetchOnce, fetchLatency, committedRefusal, fetchLatency, []int{1}},
		"reply before the limit": {fetchOnce, 1999 * time.Millisecond, committedRefusal, 1999 * time.Millisecond, []int{1}},
		"reply after the limit":  {fetchOnce, 2001 * time.Millisecond, "", 2 * time.Second, []int{1}},
		"fetch timeout": {func(tx *reprise.Tx) (int, error) {
			if _, err := doubler.WithTimeout(time.Second).Fetch(tx, 1); !errors.Is(err, reprise.ErrOutcomeUnknown) {
				return 0, fmt.Errorf("the error is %v, expected ErrOutcomeUnknown", err)
			}
			return 0, nil
		}, time.Minute, committedRefusal, time.Second, []int{1}},
		"sleep after the reply": {func(tx *reprise.Tx) (int, error) {
			value, err := fetchOnce(tx)
			tx.Select(reprise.After(time.Second))
			return value, err
		}, fetchLatency, "", fetchLatency, []int{1}},
		"second request is suspended": {func(tx *reprise.Tx) (int, error) {
			value, _ := fetchOnce(tx)
			return doubler.Fetch(tx, value)
		}, fetchLatency, "", fetchLatency, []int{1}},
		"cancellation is disabled after the reply": {func(tx *reprise.Tx) (int, error) {
			value, _ := fetchOnce(tx)
			tx.DisableCancellation()
			return doubler.Fetch(tx, value)
		}, fetchLatency, disabledRefusal, fetchLatency, []int{1, 2}},
		"parallel requests": {func(tx *reprise.Tx) (int, error) {
			for value := range 2 {
				tx.Go(func() error {
					_, err := doubler.Fetch(tx, value)
					return err
				})
			}
			return 0, tx.Wait()
		}, fetchLatency, committedRefusal, fetchLatency, []int{0, 1}},
		"suspended request times out": {func(tx *reprise.Tx) (int, error) {
			tx.Go(func() error {
				_, err := fetchOnce(tx)
				return err
			})
			tx.Select(reprise.After(300 * time.Millisecond))
			_, _ = doubler.WithTimeout(200*time.Millisecond).Fetch(tx, 2)
			return 0, nil
		}, time.Second, "", 500 * time.Millisecond, []int{1}},
	} {
		for _, groupCount := range []int{1, 3, 8} {
			t.Run(fmt.Sprint(name, "/groups=", groupCount), func(t *testing.T) {
				c := reprisetest.NewWithGroups(t, groupCount, reprise.NewProgram("p", func(tx *reprise.Tx, _ order) (int, error) {
					orders.Key("port").Receive(tx)
					return test.afterMessage(tx)
				}))
				mock, startTime := mockDoubler(c, test.latency), c.Now()
				x := c.Start("t", "p", order{})
				reprisetest.Send(c, orders.Key("port"), order{})
				err := x.TryCancel()
				if wait := c.Now().Sub(startTime); wait != test.expectedWait {
					t.Errorf("the cancellation waited for %v, expected %v", wait, test.expectedWait)
				}
				if test.expectedRefusal == "" {
					testkit.RequireNoError(t, err)
					x.RequireAbort(abortcode.Cancelled)
				} else {
					requireText(t, err, test.expectedRefusal)
					x.RequireCommit(nil)
				}
				c.SkipTime(time.Hour) // Delivers the replies that follow the outcome.
				if !slices.Equal(mock.Requests, test.expectedRequests) {
					t.Errorf("the requests are %v, expected %v", mock.Requests, test.expectedRequests)
				}
			})
		}
	}
}

func TestCancellationInterruptsFetchWithoutMessage(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (int, error) { return fetchOnce(tx) })
	mockDoubler(c, fetchLatency)
	x, startTime := c.Start("t", "p", order{}), c.Now()
	x.Cancel()
	if outcome := x.RequireAbort(abortcode.Cancelled); !outcome.Time.Equal(startTime) {
		t.Errorf("the abort time is %v, expected %v", outcome.Time, startTime)
	}
}

func TestConcurrentCancellationWaitsOnlyForEarlierMessages(t *testing.T) {
	c := newCluster(t, fetchAfterMessage)
	mockDoubler(c, fetchLatency)
	first, second := c.Start("1", "p", order{}), c.Start("2", "p", order{})
	reprisetest.Send(c, orders.Key("port"), order{})
	c.RunConcurrently(func() {
		reprisetest.Send(c, orders.Key("port"), order{})
		second.Cancel()
		requireText(t, first.TryCancel(), committedRefusal)
	})
	first.RequireCommit(2)
	second.RequireAbort(abortcode.Cancelled)
}
