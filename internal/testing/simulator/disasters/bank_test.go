package disasters

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const bankName, feedName = "bank", "feed"

type payment struct {
	Job     string
	Attempt int
	// Time makes the body differ in each execution, unless it is zero.
	Time int64
}

var (
	bankEndpoint = reprise.NewEndpoint[payment, int64](bankName)
	feedEndpoint = reprise.NewEndpoint[string, string](feedName)
	messages     = reprise.NewChannel[string]("messages")
	ledger       = reprise.NewCounter("ledger")
)

// bank serves both endpoints. The receipt of a payment is its position in processed, from 1.
type bank struct {
	isIdempotent bool
	// refusalCounts has the number of further requests for each job that get the status 402.
	refusalCounts map[string]int
	processed     []reconcile.ProcessedRequest
	bodiesByKey   map[string]string
}

func newBank(isIdempotent bool) *bank {
	return &bank{isIdempotent: isIdempotent, refusalCounts: map[string]int{}, bodiesByKey: map[string]string{}}
}

func getJob(t *testing.T, body []byte) string {
	var request payment
	testkit.RequireNoError(t, json.Unmarshal(body, &request))
	return request.Job
}

func (b *bank) processRequest(t *testing.T, endpoint, transactionID, key string, body []byte) *programpb.Choice {
	if first, isKnown := b.bodiesByKey[key]; isKnown && first != string(body) {
		t.Fatalf("endpoint %s gets the body %s under the key of %s", endpoint, body, first)
	}
	b.bodiesByKey[key] = string(body)
	if endpoint == feedName {
		return &programpb.Choice{Number: http.StatusOK, Value: bytes.Clone(body)}
	}
	for _, earlier := range b.processed {
		if earlier.Key == key && b.isIdempotent {
			return newChoice(earlier)
		}
	}
	request := reconcile.ProcessedRequest{
		Key: key, Body: bytes.Clone(body), Status: http.StatusOK, Reply: fmt.Append(nil, len(b.processed)+1), Transaction: strings.Clone(transactionID),
	}
	if job := getJob(t, body); b.refusalCounts[job] > 0 {
		b.refusalCounts[job]--
		request.Status = http.StatusPaymentRequired
	}
	b.processed = append(b.processed, request)
	return newChoice(request)
}

func newChoice(request reconcile.ProcessedRequest) *programpb.Choice {
	choice := &programpb.Choice{Number: int64(request.Status), Value: request.Reply}
	if request.Status != http.StatusOK {
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED
	}
	return choice
}

// payJob retries after a refusal, with another key and body, and books the receipt.
func payJob(tx *reprise.Tx, endpoint reprise.Endpoint[payment, int64], request payment) error {
	if _, err := feedEndpoint.Fetch(tx, request.Job); err != nil {
		return err
	}
	for ; ; request.Attempt++ {
		receipt, err := endpoint.WithTimeout(time.Minute).Fetch(tx, request)
		if err == nil {
			return ledger.Add(tx, request.Job, receipt)
		}
		if !errors.Is(err, reprise.ErrFetchFailed) {
			return err
		}
		tx.Sleep(100 * time.Millisecond)
	}
}

// requirePaidOnce requires exactly one payment for each job, whose receipt is in the ledger.
func (c *cluster) requirePaidOnce(jobs ...string) {
	c.Helper()
	for _, job := range jobs {
		var receipts []int64
		for index, request := range c.bank.processed {
			if request.Status == http.StatusOK && getJob(c.T, request.Body) == job {
				receipts = append(receipts, int64(index+1))
			}
		}
		address := keyspace.NewAddress(keyspace.Counter, ledger.GetName(), job)
		booked := engine.DecodeCounter(c.groups[keyspace.GetOwner(address, groupCount)].GetValue(address))
		if len(receipts) != 1 || receipts[0] != booked {
			c.Fatalf("the bank has the receipts %v for job %s and the ledger has %d, expected the same one in both", receipts, job, booked)
		}
	}
}
