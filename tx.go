package reprise

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// Tx is a running transaction. All its branches share it. It must not be used by another goroutine or
// after the program has returned.
type Tx struct {
	execution *execution.Execution
}

// ID returns the ID under which the transaction was started.
func (tx *Tx) ID() string { return tx.execution.GetID() }

// Now returns the cluster's time in UTC, with microsecond resolution. Each call is recorded, and other
// branches may run meanwhile.
func (tx *Tx) Now() time.Time {
	choice := tx.execution.AwaitChoice(&programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_NOW})
	return time.UnixMicro(choice.Number).UTC()
}

// Random returns the transaction's random generator. The first call records its seed.
// Replicas and auditors see the seed, so the values are not secrets.
func (tx *Tx) Random() *rand.Rand { return tx.execution.GetRandom() }

// Sleep waits for at least duration.
func (tx *Tx) Sleep(duration time.Duration) { tx.Select(After(duration)) }

// Go starts function as a branch of the calling branch. Branches run one at a time and switch only
// when one waits, so they share variables without locks, while their waits and fetches overlap.
//
// A branch that returns an error cancels its siblings, including those started before the next
// [Tx.Wait]. A branch that returns also cancels the branches that it started. A cancelled branch is
// unwound at the call in which it waits: its deferred functions run, and a message that it had not yet
// received stays available. Its earlier effects, reservations and locks remain part of the transaction.
func (tx *Tx) Go(function func() error) { tx.execution.Go(function) }

// Wait waits for all branches that the calling branch has started, and returns their first error.
// If the caller returns nil without having collected such an error, it fails with that error.
func (tx *Tx) Wait() error { return tx.execution.Wait() }

// DisableCancellation makes the cluster refuse requests to cancel the transaction from here on.
// Its deadline and Terminate still apply.
func (tx *Tx) DisableCancellation() { tx.execution.DisableCancellation() }

// HoldOnPanic makes a later panic hold the transaction instead of aborting it. A held transaction
// keeps its reservations and locks until it is migrated to a corrected deployment or its deadline passes.
// After a request with effects, this is the default; see [Tx.AllowAbort].
func (tx *Tx) HoldOnPanic() { tx.execution.HoldOnPanic() }

// IsPatched lets a release add, remove or change recorded calls that open transactions have already passed:
//
//	if tx.IsPatched("screen-payee") {
//		// The new calls.
//	}
//
// It returns false in a transaction that had passed this point when it was migrated to the release, and true in any
// other. The first call with a name decides all later ones in the same stage. It is recorded, and other branches may run
// meanwhile. A transaction in which it has returned true migrates only to releases that still make the call.
func (tx *Tx) IsPatched(name string) bool { return tx.execution.IsPatched(name) }

// StartRequest describes a transaction for [Tx.Start].
type StartRequest struct {
	// ID is the new transaction's ID. If a transaction with the same program and input has it, nothing is started.
	ID      string
	Program string
	Input   any
	// Timeout is the time from the start until the deadline. Zero selects that of the [Program], by default none.
	Timeout time.Duration
	// Labels lets lists find the new transaction, and appears in its outcome. It has at most 8 entries.
	Labels map[string]string
}

// Start starts another transaction when this one commits. This one aborts instead, with the code invalid_argument,
// if the program is unknown or rejects the input, and with start_conflict if the ID belongs to another program or
// input, or to a transaction that ended before format version 4 and is past the retention period.
//
// The new transaction begins on the newest deployment with its program, and can still abort by itself. If there is none, or
// it rejects the input, it begins on the deployment that had the program when this transaction started or was migrated, the
// latest first. An existing transaction with the same program and input satisfies the start whatever its outcome. One with
// others conflicts, also while its own start is being committed.
func (tx *Tx) Start(request StartRequest) {
	e := tx.execution
	e.RequireNoError(execution.CheckRequiredText("transaction ID", request.ID))
	if err := keyspace.CheckStartID(request.ID); err != nil {
		e.RequireNoError(execution.Errorf(abortcode.InvalidArgument, "the transaction ID %v", err))
	}
	e.RequireNoError(execution.CheckName(request.Program))
	effect := &programpb.Effect{Kind: programpb.EffectKind_EFFECT_KIND_START, Id: request.ID, Program: request.Program, Value: tx.encodeInput(request.Input)}
	if request.Timeout != 0 {
		effect.Duration = tx.convertDuration("timeout", request.Timeout)
	}
	e.RequireNoError(execution.CheckLimit("number of labels", len(request.Labels), "MaxLabels", limits.MaxLabels))
	for name, value := range SortByKey(request.Labels) {
		e.RequireNoError(checkLabel(name, value))
		effect.Attributes = append(effect.Attributes, &programpb.Attribute{Name: name, Value: value})
	}
	e.AddEffect(effect)
}

func checkLabel(name, value string) error {
	err := cmp.Or(execution.CheckRequiredText("label name", name), execution.CheckText("label value", value))
	if err == nil && strings.Contains(name, limits.LabelSeparator) {
		return execution.Errorf(abortcode.InvalidArgument, "the label name %q contains %q", name, limits.LabelSeparator)
	}
	return err
}

// encodeInput returns no bytes for nil.
func (tx *Tx) encodeInput(input any) []byte {
	if input == nil {
		return nil
	}
	return execution.Codec[any]{}.EncodePayload(tx.execution, "input", &input)
}

// convertDuration returns duration in microseconds, or aborts the transaction.
func (tx *Tx) convertDuration(field string, duration time.Duration) int64 {
	microseconds, err := execution.ConvertDuration(field, duration)
	tx.execution.RequireNoError(err)
	return microseconds
}
