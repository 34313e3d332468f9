package linkcheck

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/linkcheck/schema"
)

// arrivalTolerance is the time from a node's write until the service's handler runs on a busy machine.
const arrivalTolerance = 100 * time.Millisecond

type finishedPayment struct {
	input    schema.Payment
	finished outcome
	// permittedCode is the abort that the client has asked for, if any.
	permittedCode string
	// endTime is when the client has first learned that the transaction has ended.
	endTime time.Time
}

func newPayments(o *outcomeRecorder) workload {
	var payments record[finishedPayment]
	var clients []func()
	for endpoint := range o.service.endpoints {
		clientCount := 12
		if endpoint == schema.Limited {
			clientCount = 2 * maxRequestsPerSecond
		}
		clients = append(clients, repeatClient(clientCount, func() { payments.addItem(o.runPayment(endpoint)) })...)
	}
	return workload{clients, func() {
		counts, arrivals := o.exportCounts(), map[string][]arrival{}
		var limitedTimes []time.Time
		o.service.arrivals.mutex.Lock()
		defer o.service.arrivals.mutex.Unlock()
		for _, request := range o.service.arrivals.items {
			arrivals[request.TransactionID] = append(arrivals[request.TransactionID], request)
			if request.Endpoint == schema.Limited {
				limitedTimes = append(limitedTimes, request.Time)
			}
		}
		for _, payment := range payments.items {
			o.verifyPayment(payment, arrivals[payment.finished.ID], counts[payment.finished.ID])
		}
		slices.SortFunc(limitedTimes, time.Time.Compare)
		for index, first := range limitedTimes {
			end, _ := slices.BinarySearchFunc(limitedTimes, first.Add(time.Second-arrivalTolerance), time.Time.Compare)
			o.checkRule("the rate limit holds", end-index <= maxRequestsPerSecond, first, end-index)
		}
	}}
}

func (o *outcomeRecorder) runPayment(endpoint string) (payment finishedPayment) {
	payment.input = schema.Payment{
		Endpoint: endpoint, Method: drawElement(http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete),
		Timeout: drawElement(0, 0, drawDuration(time.Second)),
	}
	request := client.StartRequest{ID: o.newID("payment"), Program: "pay", Input: payment.input}
	var interrupt func(context.Context, string) (client.WriteResult, error)
	switch rand.IntN(6) {
	case 0:
		payment.permittedCode, request.Deadline = abortcode.Deadline, drawDuration(600*time.Millisecond)
	case 1:
		payment.permittedCode, interrupt = abortcode.Cancelled, o.client.Cancel
	case 2, 3:
		payment.permittedCode, interrupt = abortcode.Terminated, o.client.Terminate
	}
	start := runWrite(o.check, o.client.Start, request)
	defer o.recordLatency("payment", start.callTime)
	isInterrupted := false
	if interrupt != nil {
		time.Sleep(drawDuration(300 * time.Millisecond))
		// The Go client stays with a deposed leader for longer than its lease, whereas a node may reach the successor.
		if payment.permittedCode == abortcode.Terminated && o.callRandomNode("Terminate", map[string]string{"id": request.ID}, new(any)) == "" {
			payment.endTime = time.Now()
		}
		ctx, cancel := context.WithTimeout(o.ctx, callTimeout)
		defer cancel()
		_, err := interrupt(ctx, request.ID)
		// A payment has no later stage that an unanswered attempt could abort, so the refusal of a repetition is final.
		for payment.permittedCode == abortcode.Cancelled && errors.Is(err, client.ErrOutcomeUnknown) && ctx.Err() == nil {
			_, err = interrupt(ctx, request.ID)
		}
		isInterrupted = err == nil
		o.checkRule("a cancellation is decided", err == nil || errors.Is(err, client.ErrFailedPrecondition), request, err)
	}
	payment.finished = o.awaitOutcome(request.ID, start)
	payment.endTime = cmp.Or(payment.endTime, payment.finished.reportTime)
	if interrupt != nil {
		o.checkRule("a cancellation succeeds unless the transaction commits", isInterrupted != payment.finished.isCommitted(), payment.finished)
	}
	return payment
}

func (c *check) verifyPayment(payment finishedPayment, arrivals []arrival, commitCount int64) {
	finished, input := payment.finished, payment.input
	checkRule := func(rule string, holds bool) {
		c.checkRule(rule, holds, input, payment.permittedCode, payment.endTime, finished, arrivals)
	}
	processed := slices.DeleteFunc(slices.Clone(arrivals), func(request arrival) bool { return request.Number == 0 })
	for _, request := range arrivals {
		checkRule("each attempt has the method and the same key", request.Method == input.Method && request.Key != "" && request.Key == arrivals[0].Key)
		checkRule("no request follows the outcome", request.Time.Sub(payment.endTime) < arrivalTolerance)
	}
	if input.Endpoint != schema.Idempotent {
		checkRule("a payment is processed at most once", len(processed) <= 1)
	}
	if finished.isCommitted() {
		receipt := decodeResult[schema.Receipt](c, finished)
		checkRule("a commit has the service's receipt", commitCount == 1 && slices.ContainsFunc(processed, func(request arrival) bool { return request.Receipt == receipt }))
		return
	}
	checkRule("an abort has no effect", commitCount == 0)
	if len(processed) > 0 {
		checkRule("an abort lists a processed request", len(finished.SentRequests) == 1 && finished.SentRequests[0].IdempotencyKey == processed[0].Key)
	}
	switch finished.ErrorCode {
	case "fetch_failed":
		checkRule("a failed request was not processed", len(processed) == 0 && input.Timeout != 0)
	case "outcome_unknown":
		checkRule("an idempotent request is repeated until its timeout", input.Endpoint != schema.Idempotent || input.Timeout != 0)
	default:
		checkRule("a payment aborts only as requested", finished.ErrorCode == payment.permittedCode)
	}
}
