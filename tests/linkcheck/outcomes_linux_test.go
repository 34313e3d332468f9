package linkcheck

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// record is a list to which clients append concurrently. items may be read once they have stopped.
type record[Item any] struct {
	mutex sync.Mutex
	items []Item
}

func (r *record[Item]) addItem(item Item) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.items = append(r.items, item)
}

// interval is the time from a call to its answer.
type interval struct{ callTime, answerTime time.Time }

func (i interval) String() string {
	return i.callTime.Format(time.StampMicro) + " to " + i.answerTime.Format(time.StampMicro)
}

// outcome is a finished transaction, as its client has seen it.
type outcome struct {
	client.Transaction
	start      interval
	reportTime time.Time
}

func (o outcome) isCommitted() bool { return o.Status == client.StatusCommitted }

func (o outcome) String() string {
	return fmt.Sprintf("%s, started %v, reported %s", describeTransaction(o.Transaction), o.start, o.reportTime.Format(time.StampMicro))
}

func describeTransaction(t client.Transaction) string {
	return fmt.Sprintf("%s in group %d: %s %s %q %v %v at %d", t.ID, t.Group, t.Status, t.ErrorCode, t.ErrorMessage, t.Result, t.SentRequests, t.Timestamp)
}

func decodeResult[Result any](c *check, finished outcome) (result Result) {
	if finished.isCommitted() {
		c.checkRule("a result decodes", finished.Result.Decode(&result) == nil, finished)
	}
	return result
}

// outcomeRecorder runs transactions, and compares their outcomes with the streams and with later look-ups.
type outcomeRecorder struct {
	*check
	reported record[outcome]
	// streamed has the result of describeTransaction for each ID.
	streamed sync.Map
}

func (c *check) watchOutcomes() *outcomeRecorder {
	o := &outcomeRecorder{check: c}
	var watcher sync.WaitGroup
	c.Cleanup(watcher.Wait)
	watcher.Go(func() {
		var watermarks [groupCount]int64
		err := c.client.WatchOutcomes(c.ctx, client.WatchOptions{IncludeHeartbeats: true}, func(batch client.OutcomeBatch) error {
			for _, finished := range batch.Transactions {
				_, isRepeated := o.streamed.LoadOrStore(finished.ID, describeTransaction(finished))
				c.checkRule("a stream has each outcome once", !isRepeated, finished)
				c.checkRule("no outcome ends before an earlier watermark", finished.EndTimeMicros >= watermarks[batch.Group], finished, watermarks[batch.Group])
			}
			watermarks[batch.Group] = max(watermarks[batch.Group], batch.WatermarkMicros)
			return nil
		})
		c.checkRule("a stream does not fail", c.ctx.Err() != nil, err)
	})
	return o
}

// runWrite repeats a write until it is acknowledged.
func runWrite[Request any](c *check, write func(context.Context, Request) (client.WriteResult, error), request Request) interval {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	callTime := time.Now()
	_, err := write(ctx, request)
	answerTime := time.Now()
	c.checkRule("a repeated write is acknowledged", err == nil, request, err)
	return interval{callTime, answerTime}
}

func (o *outcomeRecorder) runTransaction(id, program string, input any) outcome {
	return o.awaitOutcome(id, runWrite(o.check, o.client.Start, client.StartRequest{ID: id, Program: program, Input: input}))
}

func (o *outcomeRecorder) awaitOutcome(id string, start interval) outcome {
	ctx, cancel := context.WithTimeout(o.ctx, callTimeout)
	defer cancel()
	transaction, err := o.client.Wait(ctx, id)
	finished := outcome{transaction, start, time.Now()}
	var description *reprisev1.TransactionDescription
	if err != nil {
		description, _ = o.client.DescribeTransaction(o.ctx, id) // It only adds to the error.
	}
	if o.checkRule("an acknowledged start has an outcome", err == nil, id, start, err, description) {
		o.reported.addItem(finished)
	}
	return finished
}

func (o *outcomeRecorder) checkRequestedOutcome(finished outcome, aborts bool) {
	o.checkRule("only a requested abort occurs", finished.isCommitted() != aborts && (finished.ErrorCode == "requested") == aborts, finished)
}

func (o *outcomeRecorder) verifyRecord() {
	var ids []string
	for _, finished := range o.reported.items {
		ids = append(ids, finished.ID)
	}
	states, err := o.client.Lookup(o.ctx, ids...)
	testkit.RequireNoError(o.T, err)
	deadline := time.Now().Add(callTimeout)
	for index, finished := range o.reported.items {
		expected := describeTransaction(finished.Transaction)
		o.checkRule("an outcome never changes", describeTransaction(states[index]) == expected, finished, states[index])
		streamed, exists := o.streamed.Load(finished.ID)
		for ; !exists && time.Now().Before(deadline); streamed, exists = o.streamed.Load(finished.ID) {
			time.Sleep(10 * time.Millisecond)
		}
		o.checkRule("a stream has every outcome", streamed == expected, finished, streamed)
	}
}

func (c *check) exportCounts() map[string]int64 {
	counts := map[string]int64{}
	testkit.RequireNoError(c.T, c.client.ExportCounters(c.ctx, "counts", func(batch *reprisev1.CounterBatch) error {
		for _, value := range batch.Values {
			counts[value.Key] = value.Amount
		}
		return nil
	}))
	return counts
}

// callRandomNode makes one JSON call. It returns the error's code, which is outcome_unknown without an answer.
func (c *check) callRandomNode(method string, request, response any) (code string) {
	ctx, cancel := context.WithTimeout(c.ctx, 7*time.Second)
	defer cancel()
	body, _ := json.Marshal(request) // Neither of these two calls can fail.
	call, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.nodes.GetBaseURL(drawElement(listNodes()...))+"/reprise.v1.RepriseService/"+method, bytes.NewReader(body))
	call.Header.Set("Content-Type", "application/json")
	answer, err := c.nodes.GetHTTPClient().Do(call)
	if err != nil {
		return string(client.ErrOutcomeUnknown)
	}
	defer answer.Body.Close()
	var failure struct{ Code string }
	if answer.StatusCode != http.StatusOK {
		response = &failure
	}
	if json.NewDecoder(answer.Body).Decode(response) != nil {
		return string(client.ErrOutcomeUnknown)
	}
	return failure.Code
}

// newSingleAttempts sends each start once, to any node. It also measures the availability of each group.
func newSingleAttempts(o *outcomeRecorder) workload {
	type attempt struct{ id, code string }
	var attempts record[attempt]
	clients := repeatClient(8, func() {
		var response struct {
			Starts []struct{ Error struct{ Code string } }
		}
		id := o.newID("single")
		code := o.callRandomNode("Submit", map[string]any{"starts": []any{map[string]string{"id": id, "program": "count"}}}, &response)
		if code == "" {
			code = response.Starts[0].Error.Code
		}
		attempts.addItem(attempt{id, code})
		var found struct{ Transactions []struct{ Status string } }
		if code == "" && o.callRandomNode("Lookup", map[string]any{"ids": []string{id}}, &found) == "" {
			o.checkRule("every node finds an acknowledged start", found.Transactions[0].Status != string(client.StatusNotFound), id)
		}
	})
	for group := range groupCount {
		clients = append(clients, func() {
			if id := o.newID("probe"); o.client.GetHomeGroup(id) == group {
				defer o.recordLatency(fmt.Sprint("group", group), time.Now())
				o.checkRequestedOutcome(o.runTransaction(id, "count", nil), false)
			}
		})
	}
	return workload{clients, func() {
		counts := o.exportCounts()
		for _, sent := range attempts.items {
			switch count := counts[sent.id]; sent.code {
			case "":
				if count == 0 { // It may have been open during the export.
					o.awaitOutcome(sent.id, interval{})
					count = o.exportCounts()[sent.id]
				}
				o.checkRule("an acknowledged attempt has one effect", count == 1, sent, count)
			case string(client.ErrOutcomeUnknown):
				o.checkRule("an unanswered attempt has at most one effect", count <= 1, sent, count)
			default:
				o.checkRule("a refused attempt has no effect", count == 0, sent, count)
			}
		}
	}}
}

// startBurst overloads the groups with starts whose client gives up after two seconds.
func (c *check) startBurst() {
	c.clients.Go(func() {
		burstClient, err := client.New(c.ctx, c.nodes.GetClientAddresses())
		if !c.checkRule("a client connects", err == nil, err) {
			return
		}
		defer burstClient.Close()
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		defer cancel()
		var answers sync.WaitGroup
		ids := make([]string, 100_000)
		results := make([]error, len(ids))
		for index := range ids {
			ids[index] = c.newID("burst")
			answers.Add(1)
			recordResult := func(_ client.WriteResult, err error) {
				results[index] = err
				answers.Done()
			}
			if err := burstClient.StartAsync(ctx, client.StartRequest{ID: ids[index], Program: "count", Input: strings.Repeat("x", 200)}, recordResult); err != nil {
				recordResult(client.WriteResult{}, err)
			}
		}
		answers.Wait()
		time.Sleep(2 * time.Second)
		states, err := c.client.Lookup(c.ctx, ids...)
		c.checkRule("a look-up succeeds", err == nil, err)
		for index, state := range states {
			if err := results[index]; err == nil {
				c.checkRule("an acknowledged start of a burst exists", state.Status != client.StatusNotFound, state.ID)
			} else if !errors.Is(err, client.ErrOutcomeUnknown) {
				c.checkRule("a refused start of a burst does not exist", state.Status == client.StatusNotFound, state.ID, err)
			}
		}
	})
}
