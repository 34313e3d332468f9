package linkcheck

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/linkcheck/schema"
)

// clockTolerance is the error that a leader may inherit. All nodes read the test's clock.
const clockTolerance = 100 * time.Millisecond

// newQueues checks that competing consumers, some of which abort, commit each message once.
func newQueues(o *outcomeRecorder) workload {
	keys := []string{"queue-0", "queue-1", "queue-2", "queue-3"}
	var sent, received record[string]
	produceMessage := func() {
		input := schema.QueueOperation{Key: drawElement(keys...), Value: o.newID("value"), Aborts: rand.IntN(5) == 0}
		if rand.IntN(20) == 0 { // It needs several segments between groups.
			input.Value += fmt.Sprint(rand.Perm(8000))
		}
		if rand.IntN(2) == 0 {
			runWrite(o.check, o.client.Send, client.Message{ID: o.newID("message"), Name: "messages", Key: []string{input.Key}, Payload: input.Value})
			input.Aborts = false
		} else {
			o.checkRequestedOutcome(o.runTransaction(o.newID("producer"), "produce", input), input.Aborts)
		}
		if !input.Aborts {
			sent.addItem(input.Value)
		}
	}
	consumeMessage := func(key string, aborts bool) (isReceived bool) {
		finished := o.runTransaction(o.newID("consumer"), "consume", schema.QueueOperation{Key: key, Aborts: aborts})
		o.checkRequestedOutcome(finished, aborts)
		value := decodeResult[string](o.check, finished)
		if value != "" {
			received.addItem(value)
		}
		return value != ""
	}
	consumers := repeatClient(10, func() { consumeMessage(drawElement(keys...), rand.IntN(5) == 0) })
	return workload{append(consumers, produceMessage, produceMessage), func() {
		for _, key := range keys {
			for consumeMessage(key, false) {
			}
		}
		balances := map[string]int{}
		for _, value := range sent.items {
			balances[value]++
		}
		for _, value := range received.items {
			balances[value]--
		}
		for value, balance := range balances {
			o.checkRule("a message is consumed once", balance == 0, value[:min(len(value), 20)], balance)
		}
	}}
}

// newRaces checks messages against cutoffs, timeouts, deadlines and TTLs.
func newRaces(o *outcomeRecorder) workload {
	return workload{repeatClient(64, o.runRace), func() {}}
}

// startBacklog returns once many waits have ended at once. Half of them get a publication shortly before their common
// cutoff, and the others shortly after it.
func (c *check) startBacklog() {
	const waiterCount, margin = 40_000, 2 * clockTolerance
	keys, cutoff := []string{c.newID("early"), c.newID("late")}, time.Now().Add(4*time.Second).UTC()
	var ids []string
	var starts sync.WaitGroup
	for index := range waiterCount {
		request := client.StartRequest{ID: c.newID("waiter"), Program: "race", Input: schema.Race{Key: keys[index%2], IsTopic: true, Cutoff: cutoff}}
		ids = append(ids, request.ID)
		starts.Go(func() { runWrite(c, c.client.Start, request) })
	}
	publishAt := func(key string, callTime time.Time) interval {
		time.Sleep(time.Until(callTime))
		return runWrite(c, c.client.Publish, client.Message{ID: "1", Name: "events", Key: []string{key}})
	}
	isInTime := cutoff.Sub(publishAt(keys[0], cutoff.Add(-margin)).answerTime) > clockTolerance
	publishAt(keys[1], cutoff.Add(clockTolerance))
	c.clients.Go(func() {
		starts.Wait()
		time.Sleep(*faultDuration)
		ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
		defer cancel()
		states, err := c.client.Lookup(ctx, ids...)
		c.checkRule("a look-up succeeds", err == nil, err)
		for index, state := range states {
			if state.Status == client.StatusOpen {
				state, err = c.client.Wait(ctx, state.ID)
			}
			if isEarly := index%2 == 0; isInTime || !isEarly {
				c.checkRule("a backlog changes no race", state.Result.String() == fmt.Sprint(isEarly), describeTransaction(state), isEarly, err)
			}
		}
	})
}

func (o *outcomeRecorder) runRace() {
	race := schema.Race{Key: o.newID("key"), IsTopic: rand.IntN(2) == 0}
	request := client.StartRequest{ID: o.newID("race"), Program: "race", Input: &race}
	message, send := client.Message{ID: "1", Name: "messages", Key: []string{race.Key}, TTL: 10 * time.Minute}, o.client.Send
	if race.IsTopic {
		message.Name, send = "events", o.client.Publish
	}
	startDelay, sendDelay, hasShortTTL := drawDuration(300*time.Millisecond), drawDuration(time.Second), false
	switch duration := drawDuration(time.Second); rand.IntN(4) {
	case 0:
		race.Cutoff = time.Now().Add(duration).UTC()
	case 1:
		race.Timeout = duration
	case 2:
		request.Deadline = duration
	case 3:
		race.Timeout, message.TTL, hasShortTTL = time.Millisecond, duration/2, true
		startDelay, sendDelay = sendDelay, startDelay
	}
	var sent interval
	var sender sync.WaitGroup
	sender.Go(func() {
		time.Sleep(sendDelay)
		sent = runWrite(o.check, send, message)
	})
	time.Sleep(startDelay)
	start := runWrite(o.check, o.client.Start, request)
	finished := o.awaitOutcome(request.ID, start)
	sender.Wait()

	isReceived := decodeResult[bool](o.check, finished)
	// checkOrder applies rule if earlier certainly precedes later.
	checkOrder := func(rule string, earlier, later time.Time, holds bool) {
		if later.Sub(earlier) > clockTolerance {
			o.checkRule(rule, holds, race, "deadline", request.Deadline, "TTL", message.TTL, "sent", sent, finished, "margin", later.Sub(earlier))
		}
	}
	if request.Deadline == 0 || finished.ErrorCode != abortcode.Deadline {
		o.checkRequestedOutcome(finished, false)
	}
	switch {
	case !race.Cutoff.IsZero():
		checkOrder("a message before the cutoff wins", sent.answerTime, race.Cutoff, isReceived)
		checkOrder("a message after the cutoff loses", race.Cutoff, sent.callTime, !isReceived)
	case request.Deadline != 0:
		checkOrder("no deadline is early", finished.reportTime, start.callTime.Add(request.Deadline), isReceived)
		checkOrder("a message after the deadline loses", start.answerTime.Add(request.Deadline), sent.callTime, !isReceived)
	case hasShortTTL:
		checkOrder("an expired message loses", sent.answerTime.Add(message.TTL), start.callTime, !isReceived)
		if sent.answerTime.Before(start.callTime) {
			checkOrder("no TTL is early", finished.reportTime, sent.callTime.Add(message.TTL), isReceived)
		}
	default:
		checkOrder("a message before the timeout wins", sent.answerTime, start.callTime.Add(race.Timeout), isReceived)
		if o.client.GetHomeGroup(race.Key) == finished.Group { // The wait has then begun with the start.
			checkOrder("a message after the timeout loses", start.answerTime.Add(race.Timeout), sent.callTime, !isReceived)
		}
	}
}
