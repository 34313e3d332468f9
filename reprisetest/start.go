package reprisetest

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/abortcode"
	"github.com/gendry-freight/reprise/internal/payload"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
	"github.com/gendry-freight/reprise/internal/validation"
)

// StartOption configures [Cluster.Start].
type StartOption struct {
	apply func(*reprisev1.StartRequest)
}

// WithDeadline sets the time from the start until the transaction aborts with the code deadline. It is
// rounded up to milliseconds. The default is 7 days.
func WithDeadline(deadline time.Duration) StartOption {
	return StartOption{func(request *reprisev1.StartRequest) {
		request.DeadlineMs = (deadline + time.Millisecond - 1).Milliseconds()
	}}
}

// Start starts a transaction and runs it until it ends or waits. input may be any value that encodes
// like the program's input, such as a map or a json.RawMessage. A repeated id starts nothing and returns
// the existing transaction.
func (c *Cluster) Start(id, program string, input any, options ...StartOption) *Transaction {
	c.t.Helper()
	x, err := c.TryStart(id, program, input, options...)
	c.requireNoError(err)
	return x
}

// TryStart is like [Cluster.Start], but returns the error with which a real cluster refuses the start.
func (c *Cluster) TryStart(id, program string, input any, options ...StartOption) (*Transaction, error) {
	c.t.Helper()
	if err := c.admitClientStart(id, program, input, options); err != nil {
		return nil, fmt.Errorf("the start of %q is refused: %w", id, err)
	}
	c.finishWrite()
	return c.transactions[id], nil
}

func (c *Cluster) admitClientStart(id, program string, input any, options []StartOption) (err error) {
	c.t.Helper()
	request := &reprisev1.StartRequest{Id: id, Program: program, Input: &reprisev1.Payload{}}
	for _, option := range options {
		option.apply(request)
	}
	if input != nil {
		if request.Input.Cbor, err = payload.Marshal(input); err != nil {
			return fmt.Errorf("input: %w", err)
		}
	}
	if refusal := validation.CheckStart(request); refusal != nil {
		return errors.New(refusal.Message)
	}
	return c.admitStart(&enginepb.Start{Id: id, Program: program, Input: request.Input.Cbor, Duration: request.DeadlineMs * 1000})
}

// admitStart executes the first step, which validates the input, and queues start for the log.
func (c *Cluster) admitStart(start *enginepb.Start) error {
	c.t.Helper()
	if c.transactions[start.Id] != nil {
		return nil
	}
	if start.Deployment == 0 {
		start.Deployment = c.getHome(start.Id).state.FindRoute(programpb.TaskKind_TASK_KIND_STEP, start.Program)
	}
	if start.Deployment == 0 {
		return fmt.Errorf("program: no deployment has a program named %q; the latest has %s",
			start.Program, strings.Join(c.runtimes[len(c.runtimes)-1].GetManifest().Programs, ", "))
	}
	x := c.newTransaction(start)
	if start.Step = x.executeStep(&programpb.Task{TransactionId: start.Id, Name: start.Program, Input: start.Input}); start.Step.Failure != nil {
		return errors.New(start.Step.Failure.Message)
	}
	c.queueStart(x, start)
	return nil
}

func (c *Cluster) queueStart(x *Transaction, start *enginepb.Start) {
	c.transactions[x.id], c.startOrder = x, append(c.startOrder, x)
	x.home.nextEntry.Starts = append(x.home.nextEntry.Starts, start)
}

// admitScheduledStart handles a Tx.Start. It has no client to refuse, so its outcome reports a rejection.
func (c *Cluster) admitScheduledStart(g *group, sequence uint64) {
	c.t.Helper()
	start := g.state.GetScheduledStart(sequence)
	if err := c.admitStart(start); err != nil {
		start.Step = &enginepb.Step{Failure: &enginepb.Failure{Code: abortcode.InvalidArgument, Message: err.Error()}}
		c.queueStart(c.newTransaction(start), start)
	}
	g.nextEntry.ResolvedScheduledStarts = append(g.nextEntry.ResolvedScheduledStarts, sequence)
}

// GetTransaction returns the transaction with the given id, such as one that a program has started.
func (c *Cluster) GetTransaction(id string) *Transaction {
	c.t.Helper()
	if c.transactions[id] == nil {
		c.t.Fatalf("reprisetest: no transaction has the ID %q", id)
	}
	return c.transactions[id]
}
