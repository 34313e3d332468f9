package bankcheck

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/bankcheck/schema"
)

const (
	payerCount     = 8
	initialBalance = 1_000_000_000
	// contractTimeout limits the time from a contract's start to its outcome, including faults and resolutions.
	contractTimeout = 90 * time.Second
)

// interruption is how a client tries to end its contract.
type interruption string

const (
	noInterruption interruption = "none"
	byCancel       interruption = "cancel"
	byTerminate    interruption = "terminate"
	byDeadline     interruption = "deadline"
)

// contract is one payment, and what its client has observed.
type contract struct {
	id           string
	payment      schema.Payment
	interruption interruption
	delay        time.Duration

	interruptionErr error
	// wasHeld means that the client has found the transaction held. It has then terminated it, unless it allows an abort.
	wasHeld           bool
	outcome, followUp client.Transaction
}

func (c contract) allowsAbort() bool {
	return c.payment.Policy == schema.AllowAbort || c.payment.Policy == schema.StartOnAbort
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Millisecond + time.Duration(random.Int64N(int64(limit)))
}

// drawDelay returns durations of the order of a log entry, of a transaction and of a slow reply.
func drawDelay(random *rand.Rand) time.Duration {
	return drawDuration(random, drawElement(random, 10*time.Millisecond, 100*time.Millisecond, time.Second))
}

func getPayer(index int) string { return fmt.Sprint("payer-", index) }

func drawContract(random *rand.Rand, id string) *contract {
	payment := schema.Payment{
		Payer:          getPayer(random.IntN(payerCount)),
		Policy:         drawElement(random, schema.Default, schema.Default, schema.WithTimeout, schema.AllowAbort, schema.StartOnAbort),
		Schedule:       schema.Sequential,
		Ending:         schema.Commit,
		Timeout:        drawDelay(random),
		AwaitsApproval: random.IntN(2) == 0,
		FetchesQuote:   random.IntN(3) == 0,
		LockKey:        drawElement(random, "", "", id),
	}
	for index := range drawElement(random, 0, 1, 1, 1, 2, 3) {
		payment.Transfers = append(payment.Transfers, schema.Transfer{
			TransactionID: id, Index: index, Endpoint: drawElement(random, schema.Idempotent, schema.NonIdempotent),
			Behavior: drawElement(random, behaviors[0], drawElement(random, behaviors...)).name, Delay: drawDelay(random),
		})
	}
	if len(payment.Transfers) > 0 {
		payment.Schedule = drawElement(random, schema.Sequential, schema.Sequential, schema.Concurrent, schema.Concurrent, schema.Abandoning)
		failure := drawElement(random, schema.OwnError, schema.Panic, schema.LimitExceeded, schema.Overflow)
		payment.Ending = drawElement(random, schema.Commit, schema.ReadAndCommit, schema.Sleep, failure)
		payment.IgnoresFailure = random.IntN(4) == 0
		if random.IntN(5) == 0 {
			payment.LockKey = fmt.Sprint("shared-", random.IntN(8))
		}
	}
	drawn := &contract{
		id: id, payment: payment, delay: drawDelay(random),
		interruption: drawElement(random, noInterruption, byCancel, byCancel, byTerminate, byDeadline),
	}
	if len(payment.Transfers) > 0 && random.IntN(2) == 0 {
		// The interruption then falls into the last attempt, even if a slow machine delays the preceding steps.
		drawn.delay += 500 * time.Millisecond
		payment.Transfers[len(payment.Transfers)-1].Delay = drawn.delay
	}
	return drawn
}

// runContract fills in the observations of current.
func (c *check) runContract(current *contract) (err error) {
	ctx, cancel := context.WithTimeout(c.ctx, contractTimeout)
	defer cancel()
	request := client.StartRequest{ID: current.id, Program: "pay", Input: current.payment}
	if current.interruption == byDeadline {
		request.Deadline = current.delay
	}
	if _, err := c.client.Start(ctx, request); err != nil {
		return fmt.Errorf("start: %w", err)
	}
	if current.payment.AwaitsApproval {
		if _, err := c.client.Send(ctx, client.Message{ID: "1", Name: "approvals", Key: []string{"approval of " + current.id}}); err != nil {
			return fmt.Errorf("send: %w", err)
		}
	}
	interrupt := map[interruption]func(context.Context, string) (client.WriteResult, error){byCancel: c.client.Cancel, byTerminate: c.client.Terminate}[current.interruption]
	if interrupt != nil {
		if len(current.payment.Transfers) > 0 {
			time.Sleep(current.delay)
		}
		_, err := interrupt(ctx, current.id)
		// A payment has no later stage that an unanswered attempt could abort, so the refusal of a repetition is final.
		for current.interruption == byCancel && errors.Is(err, client.ErrOutcomeUnknown) && ctx.Err() == nil {
			_, err = interrupt(ctx, current.id)
		}
		current.interruptionErr = err
		if err != nil && !errors.Is(err, client.ErrFailedPrecondition) {
			return fmt.Errorf("%s: %w", current.interruption, err)
		}
	}
	if err := c.waitForOutcome(ctx, current); err != nil {
		return fmt.Errorf("wait: %w", err)
	}
	if current.outcome.FollowUpID != "" {
		current.followUp, err = c.client.Wait(ctx, current.outcome.FollowUpID)
	}
	return err
}

// waitForOutcome terminates a held transaction. One that allows an abort is held only until its requests have their
// answers, and must then end by itself.
func (c *check) waitForOutcome(ctx context.Context, current *contract) (err error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		current.outcome, err = c.client.Wait(attemptContext, current.id)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		states, err := c.client.Lookup(ctx, current.id)
		if err == nil && states[0].Held {
			current.wasHeld = true
			if !current.allowsAbort() {
				_, err = c.client.Terminate(ctx, current.id)
			}
		}
		if err != nil {
			return err
		}
	}
}
