package reprise_test

import (
	"encoding/json"
	"maps"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

type datedPayment struct {
	Payee string
	Time  any
}

var datedPayments = reprise.NewEndpoint[datedPayment, struct{}]("dated-payments")

// listPaymentIDs answers the operations of function in order. Its first failureCount fetches time out unprocessed, and
// its first timeoutCount waits for a message time out. It returns the fetch ID of each processed payment by payee.
func listPaymentIDs(t *testing.T, function func(*reprise.Tx), failureCount, timeoutCount int) map[string]uint64 {
	x, ids := startProgram(t, func(tx *reprise.Tx) (any, error) { function(tx); return 0, tx.Wait() }), map[string]uint64{}
	for id := 0; x.Completion == nil; id++ {
		switch operation := x.Operations[id]; {
		case len(operation.Cases) > 0 && timeoutCount > 0:
			timeoutCount--
			x.Answer(id, newTimeout())
		case operation.Endpoint == "":
			x.Answer(id, &programpb.Choice{Number: 1_800_000_000_000_000 + int64(id)*1_234_567})
		case failureCount > 0:
			failureCount--
			x.Answer(id, &programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED})
		default:
			var request datedPayment
			testkit.RequireNoError(t, json.Unmarshal(operation.Body, &request))
			ids[request.Payee] = operation.FetchId
			x.Answer(id, newSuccess())
		}
	}
	x.RequireCommit(0)
	return ids
}

func tryPayment(tx *reprise.Tx, payee string, date any) bool {
	_, err := datedPayments.Fetch(tx, datedPayment{payee, date})
	return err == nil
}

// newPaymentQueue returns a program that appends each payee whose payment fails to its queue.
func newPaymentQueue(formatTime func(time.Time) any) func(*reprise.Tx) {
	return func(tx *reprise.Tx) {
		for queue := []string{"a", "b", "c"}; len(queue) > 0; queue = queue[1:] {
			if !tryPayment(tx, queue[0], formatTime(tx.Now())) {
				queue = append(queue, queue[0])
			}
		}
	}
}

func payInRounds(tx *reprise.Tx, payees ...string) {
	for len(payees) > 0 {
		var failed []string
		for _, payee := range payees {
			tx.Go(func() error {
				if !tryPayment(tx, payee, nil) {
					failed = append(failed, payee)
				}
				return nil
			})
		}
		_ = tx.Wait()
		payees = failed
	}
}

func TestFetchIDsDoNotDependOnUnprocessedAttempts(t *testing.T) {
	for name, function := range map[string]func(*reprise.Tx){
		"equal bodies": newPaymentQueue(func(time.Time) any { return 1_800_000_000 }),
		"time":         newPaymentQueue(func(now time.Time) any { return now }),
		"text":         newPaymentQueue(func(now time.Time) any { return now.String() }),
		"milliseconds": newPaymentQueue(func(now time.Time) any { return now.UnixMilli() }),
		"rounds":       func(tx *reprise.Tx) { payInRounds(tx, "a", "b"); payInRounds(tx, "c") },
	} {
		expected := listPaymentIDs(t, function, 0, 0)
		for failureCount := range 8 {
			if actual := listPaymentIDs(t, function, failureCount, 0); !maps.Equal(actual, expected) || len(actual) != 3 {
				t.Errorf("%s: after %d failures the IDs are %v, expected %v", name, failureCount, actual, expected)
				break
			}
		}
	}
}

func TestRetryWithTwoTimesKeepsItsFetchID(t *testing.T) {
	function := func(tx *reprise.Tx) {
		orderTime := tx.Now().Unix()
		for sendTime := orderTime; !tryPayment(tx, "a", []int64{orderTime, sendTime}); {
			sendTime = tx.Now().Unix()
		}
	}
	if actual, expected := listPaymentIDs(t, function, 1, 0), listPaymentIDs(t, function, 0, 0); !maps.Equal(actual, expected) {
		t.Errorf("the fetch IDs are %v after a retry, expected %v", actual, expected)
	}
}

func TestRetryGetsANewFetchIDAfterARefusal(t *testing.T) {
	for _, requestID := range []string{"payout", ""} {
		x := startProgram(t, func(tx *reprise.Tx) (any, error) {
			_, _ = datedPayments.WithRequestID(requestID).Fetch(tx, datedPayment{})
			return datedPayments.WithRequestID(requestID).Fetch(tx, datedPayment{})
		})
		x.Answer(0, &programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED, Number: 402})
		if x.Operations[0].FetchId == x.Operations[1].FetchId {
			t.Errorf("with the request ID %q the retry keeps the fetch ID of the refused request", requestID)
		}
	}
}
