package reprisetest

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// Transaction is a transaction of a [Cluster], open or ended.
type Transaction struct {
	cluster    *Cluster
	home       *group
	id         string
	deployment uint32
	// firstTask has the program and the input of the start.
	firstTask       *programpb.Task
	committedStages []Outcome
	// steps lists the executed steps of the present stage. record is the latest record, of which each step saw a prefix.
	steps  []executedStep
	record []byte
	// operations is keyed by operation ID.
	operations   map[uint32]*programpb.Operation
	lastStepTime int64
	// lastWait is what the transaction waited for when Wait last skipped time.
	lastWait           string
	isNondeterministic bool
	outcome            *Outcome
}

// Outcome is the end of a transaction.
type Outcome struct {
	// ErrorCode and ErrorMessage are empty after a commit.
	ErrorCode, ErrorMessage string
	// SentRequests lists each request with effects that a service may have processed. A commit omits those with a reply.
	SentRequests []reprise.SentRequest
	// FollowUp is the transaction that the abort has started, or nil.
	FollowUp *Transaction
	// Labels are those of the start. A follow-up has those of its parent.
	Labels map[string]string
	// Time is the cluster's time at the end.
	Time   time.Time
	result []byte
}

// DecodeResult stores the result of a commit in the variable that target points to.
func (o Outcome) DecodeResult(target any) error {
	if o.ErrorCode != "" {
		return fmt.Errorf("the transaction %v", o)
	}
	return payload.Unmarshal(o.result, target)
}

// String describes the result or the error.
func (o Outcome) String() string {
	return programtext.FormatEnding(&programpb.Completion{ErrorCode: o.ErrorCode, ErrorMessage: o.ErrorMessage, Result: o.result})
}

func (c *Cluster) newTransaction(start *enginepb.Start) *Transaction {
	return &Transaction{
		cluster: c, home: c.getHome(start.Id), id: start.Id, deployment: start.Deployment,
		operations: map[uint32]*programpb.Operation{},
	}
}

func (x *Transaction) recordOutcome(outcome *historypb.Outcome) {
	x.cluster.t.Helper()
	x.outcome = &Outcome{
		ErrorCode: strings.Clone(outcome.ErrorCode), ErrorMessage: strings.Clone(outcome.ErrorMessage),
		Time: x.cluster.Now(), result: bytes.Clone(outcome.Result), Labels: annotations.GetLabels(annotations.Decode(outcome.Annotations)),
	}
	x.addSideEffects(outcome.SideEffects)
	x.replayLastStep(x.cluster.replayCount)
}

// findOpen returns the replicated state of the transaction, or nil if it has ended.
func (x *Transaction) findOpen() *engine.Transaction {
	x.cluster.t.Helper()
	x.cluster.runUntilIdle()
	if number, isOpen := x.home.state.FindTransactionNumber(x.id); isOpen {
		return x.home.state.FindTransaction(number)
	}
	return nil
}

// IsOpen reports whether the transaction has not ended yet. It does not skip time.
func (x *Transaction) IsOpen() bool {
	x.cluster.t.Helper()
	return x.findOpen() != nil
}

// RequireOpen fails the test if the transaction has ended. It does not skip time.
func (x *Transaction) RequireOpen() {
	x.cluster.t.Helper()
	if !x.IsOpen() {
		x.cluster.t.Fatalf("transaction %q %v, expected it to be open", x.id, x.outcome)
	}
}

// DescribeWait says what an open transaction waits for. It returns "" if the transaction has ended.
func (x *Transaction) DescribeWait() string {
	x.cluster.t.Helper()
	t := x.findOpen()
	if t == nil {
		return ""
	}
	if t.Phase == enginepb.Phase_PHASE_HELD {
		return "a corrected deployment, because it is held after " + t.Ending.Diagnostic
	}
	var descriptions []string
	for _, pending := range t.Pending {
		descriptions = append(descriptions, programtext.FormatOperation(x.operations[engine.GetOperationID(pending.Id)]))
	}
	return strings.Join(descriptions, ", and for ")
}

// Wait skips time until the transaction ends. If nothing ends it, the test fails with
// a message that says what the transaction waited for.
func (x *Transaction) Wait() Outcome {
	x.cluster.t.Helper()
	x.skipToEnd()
	return *x.outcome
}

func (x *Transaction) skipToEnd() {
	x.cluster.t.Helper()
	for stageLimit := len(x.committedStages) + maxAwaitedStages; x.IsOpen(); {
		if len(x.committedStages) > stageLimit {
			x.cluster.t.Fatalf("transaction %q has not ended after %d further stages; use Cluster.SkipTime for a recurring job", x.id, maxAwaitedStages)
		}
		x.lastWait = x.DescribeWait()
		if t := x.findOpen(); t.MissedDeadline != 0 && x.cluster.time-t.MissedDeadline >= limits.DefaultDeadline.Microseconds() {
			x.cluster.t.Fatalf("transaction %q cannot end: a request with effects keeps it open after its deadline, and it waits for %s",
				x.id, x.lastWait)
		}
		// No deadline, timeout or TTL is later.
		endTime := x.cluster.time + limits.MaxDuration.Microseconds() + 1
		if t := x.findOpen(); !t.HasDeadline() {
			endTime = min(endTime, x.lastStepTime+limits.MaxDuration.Microseconds()+1)
		}
		if x.cluster.time >= endTime {
			x.cluster.t.Fatalf("transaction %q cannot end: it has no deadline, and waits for %s", x.id, x.lastWait)
		}
		x.cluster.skipToNextEvent(endTime)
	}
}

func (x *Transaction) describeOutcome() string {
	if x.outcome.ErrorCode == abortcode.Deadline && x.lastWait != "" {
		return fmt.Sprintf("%v while it waits for %s", x.outcome, x.lastWait)
	}
	return x.outcome.String()
}

// RequireCommit calls [Transaction.Wait], and fails the test unless the transaction commits with a result
// that encodes like expectedResult. If expectedResult is nil, any result is accepted.
func (x *Transaction) RequireCommit(expectedResult any) Outcome {
	x.cluster.t.Helper()
	outcome := x.Wait()
	if outcome.ErrorCode != "" {
		x.cluster.t.Fatalf("transaction %q %s, expected a commit", x.id, x.describeOutcome())
	}
	if expectedResult != nil {
		expected, err := payload.Marshal(expectedResult)
		x.cluster.requireNoError(err)
		if !payload.Equal(outcome.result, expected) {
			x.cluster.t.Fatalf("transaction %q %v, expected %s", x.id, outcome, programtext.FormatPayload(expected))
		}
	}
	return outcome
}

// RequireAbort skips time until the transaction ends, and fails the test unless it aborts with expectedCode.
func (x *Transaction) RequireAbort(expectedCode string) Outcome {
	x.cluster.t.Helper()
	x.skipToEnd()
	if x.outcome.ErrorCode != expectedCode || expectedCode == "" {
		x.cluster.t.Fatalf("transaction %q %s, expected an abort with %s", x.id, x.describeOutcome(), expectedCode)
	}
	return *x.outcome
}
