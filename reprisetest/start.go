package reprisetest

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/commands"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// StartOption configures [Cluster.Start].
type StartOption struct {
	apply func(*request.Write)
}

// WithDeadline sets the time from the start until the transaction aborts with the code deadline. It is
// rounded up to milliseconds. The default is that of the program, or none.
func WithDeadline(deadline time.Duration) StartOption {
	return StartOption{func(start *request.Write) {
		start.DurationMs = (deadline + time.Millisecond - 1).Milliseconds()
	}}
}

// WithLabels sets the labels, which appear in the transaction's [Outcome].
func WithLabels(labels map[string]string) StartOption {
	return StartOption{func(start *request.Write) { start.Attributes = labels }}
}

// Start starts a transaction and runs it until it ends or waits. input may be any value that encodes
// like the program's input, such as a map or a json.RawMessage. A repeated id starts nothing and returns
// the existing transaction; with another program or input it is refused.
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

func (c *Cluster) admitClientStart(id, program string, input any, options []StartOption) error {
	c.t.Helper()
	start := &request.Write{Kind: request.Start, ID: id, Name: program}
	for _, option := range options {
		option.apply(start)
	}
	if input != nil {
		encoded, err := payload.Marshal(input)
		if err != nil {
			return fmt.Errorf("input: %w", err)
		}
		start.Payload = payload.Split(encoded)
	}
	if refusal := validation.CheckWrite(start); refusal != nil {
		return errors.New(refusal.Message)
	}
	command := &enginepb.Start{}
	commands.FillStart(command, start)
	return c.admitStart(command, true)
}

// admitStart queues start for the log, unless its ID is known.
func (c *Cluster) admitStart(start *enginepb.Start, isFromClient bool) error {
	c.t.Helper()
	x, refusal := c.checkStart(start, isFromClient)
	if refusal != nil {
		return errors.New(refusal.Message)
	}
	if x != nil {
		c.transactions[x.id], c.startOrder = x, append(c.startOrder, x)
		x.home.nextEntry.Starts = append(x.home.nextEntry.Starts, start)
	}
	return nil
}

// checkStart executes the first step, which validates the input. It returns no transaction for a known ID.
func (c *Cluster) checkStart(start *enginepb.Start, isFromClient bool) (*Transaction, *request.Error) {
	c.t.Helper()
	if existing := c.transactions[start.Id]; existing != nil {
		task := existing.firstTask
		return nil, deduplication.CompareStart(start, deduplication.Original{Program: task.Name, Input: task.Input})
	}
	if start.Deployment == 0 {
		start.Deployment = c.getHome(start.Id).state.FindRoute(programpb.TaskKind_TASK_KIND_STEP, start.Program)
	}
	if start.Deployment == 0 {
		return nil, request.NewError(request.InvalidArgument, "program: no deployment has a program named %q; the latest has %s",
			start.Program, strings.Join(c.runtimes[len(c.runtimes)-1].GetManifest().Programs, ", "))
	}
	x := c.newTransaction(start)
	start.Step = x.executeStep(&programpb.Task{TransactionId: start.Id, Name: start.Program, Input: start.Input, IsNewInput: isFromClient})
	if start.Step.Failure != nil {
		return nil, request.NewError(request.InvalidArgument, "%s", start.Step.Failure.Message)
	}
	return x, nil
}

// queueStartChecks checks the Tx.Start calls of prepared parents. A second start of an ID waits for the next round,
// in which it sees the reservation of the first.
func (c *Cluster) queueStartChecks(g *group) {
	c.t.Helper()
	hasCheck := map[string]bool{}
	for _, sequence := range g.state.ListStartChecks() {
		if start := g.state.GetUncheckedStart(sequence); !hasCheck[start.Id] {
			hasCheck[start.Id] = true
			g.nextEntry.StartChecks = append(g.nextEntry.StartChecks, c.newStartCheck(g, sequence, start))
		}
	}
}

func (c *Cluster) newStartCheck(g *group, sequence uint64, start *enginepb.Start) *enginepb.StartCheck {
	c.t.Helper()
	_, refusal := c.checkStart(start, false)
	fallbacks, _ := g.state.ListFallbacks(sequence)
	for _, digest := range fallbacks {
		if fallback := g.state.FindDeployment(digest); refusal != nil && fallback != 0 {
			start.Deployment = fallback
			_, refusal = c.checkStart(start, false)
		}
	}
	if reserved := g.state.FindIDReservation(start.Id); reserved != nil {
		original := deduplication.Original{Program: reserved.Program, Input: reserved.Input}
		refusal = cmp.Or(deduplication.CompareStart(start, original), refusal)
	}
	if refusal != nil {
		return deduplication.NewFailedCheck(sequence, start.Id, refusal)
	}
	return &enginepb.StartCheck{Sequence: sequence, Deployment: start.Deployment}
}

// admitScheduledStart handles the Tx.Start of a committed parent.
func (c *Cluster) admitScheduledStart(g *group, sequence uint64) {
	c.t.Helper()
	c.requireNoError(c.admitStart(g.state.GetScheduledStart(sequence), false))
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
