package stateview

import (
	"iter"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// Reader converts the engine's transactions and fetches. The values that it returns share memory with the state, and
// are valid until the next call of the Reader or the State.
type Reader struct{ state *engine.State }

// NewReader returns the Reader of state.
func NewReader(state *engine.State) Reader { return Reader{state} }

func viewTransaction(t *engine.Transaction) Transaction {
	view := Transaction{
		Number: t.Number, ID: t.Id, Program: t.Program, Input: t.Input, Record: t.Record,
		Completion: t.Ending.GetCompletion(), Deployment: t.Deployment,
		OperationCount: t.OperationCount, CancellationCount: t.CancellationCount, RowBytes: t.GetRowBytes(),
		NeedsPrepare: t.NeedsPrepare, RemoteReservations: t.RemoteReservations,
	}
	switch {
	case t.IsRunnable():
		view.Status = Runnable
	case t.IsSuspended():
		view.Status = Suspended
	case t.IsHeld():
		view.Status = Held
	case t.NeedsDecision():
		view.Status = Undecided
	}
	return view
}

func (r Reader) viewFetch(t *engine.Transaction, operation *enginepb.PendingOperation) Fetch {
	state := operation.Fetch
	return Fetch{
		FollowsSmallInput: len(t.Record) < engine.MaxSmallRecordBytes && engine.HasInput(t.Record),
		Transaction:       viewTransaction(t), Endpoint: operation.Endpoint, Body: operation.Body, Digest: operation.Digest,
		Operation: operation.Id, FetchID: operation.FetchId, KeyID: engine.GetKeyID(operation), IsClaimed: operation.Claimed,
		HoldsUnusableReply: r.state.HoldsUnusableReply(t, operation), Deadline: t.GetDeadline(),
		IsReadOnly: state.IsReadOnly, MayBeProcessed: state.MayBeProcessed, HasFailed: state.HasFailed,
		WasIdempotent: state.WasIdempotent, IsHeld: state.Hold != nil, IsHeldByRestore: state.Hold.GetIsFromRestore(),
		ClaimCount: state.ClaimCount, Claimant: state.Claimant, FirstSendTime: state.FirstSendTime, RetryTime: state.RetryTime,
		UnverifiedReply: state.UnverifiedReply, DecodesReply: state.DecodesReply, KeyReplacementCount: state.KeyReplacementCount,
	}
}

// FindTransaction returns the open transaction with the given number.
func (r Reader) FindTransaction(number uint64) (view Transaction, isOpen bool) {
	if t := r.state.FindTransaction(number); t != nil {
		return viewTransaction(t), true
	}
	return Transaction{}, false
}

// GetCancellation returns the present result of a cancellation or termination of id, whose last result was status.
func (r Reader) GetCancellation(id string, status engine.CancelStatus) Cancellation {
	_, isOpen := r.state.FindTransactionNumber(id)
	if !isOpen || !status.IsUndecided() {
		return Cancellation{status, isOpen, r.state.GetArchiveWait(id)}
	}
	switch present, _ := r.state.GetCancelStatus(id); {
	case status == engine.CancelJoined && present == engine.CancelPending:
	case status == engine.CancelJoined && present == engine.CancelAccepted:
		status = engine.CancelNotOpen
	default:
		status = present
	}
	return Cancellation{status, isOpen, r.state.GetArchiveWait(id)}
}

// FindFetch returns the pending fetch with the given key.
func (r Reader) FindFetch(key FetchKey) (view Fetch, isPending bool) {
	if t := r.state.FindTransaction(key.Transaction); t != nil {
		if operation := t.FindPending(key.Operation); operation != nil && engine.IsFetch(operation) {
			return r.viewFetch(t, operation), true
		}
	}
	return Fetch{}, false
}

// visitPendingFetches requires that the transaction with the given number is open.
func (r Reader) visitPendingFetches(number uint64, visit func(Fetch)) {
	t := r.state.FindTransaction(number)
	for _, operation := range t.Pending {
		if engine.IsFetch(operation) {
			visit(r.viewFetch(t, operation))
		}
	}
}

// ListLoggedFetches returns Task.LoggedFetches for the open transaction with the given number.
func (r Reader) ListLoggedFetches(number uint64) (fetches []*programpb.LoggedFetch) {
	for _, operation := range r.state.FindTransaction(number).Pending {
		// An SDK that sets FetchId never logs a legacy body.
		if engine.IsFetch(operation) && operation.FetchId == 0 {
			fetches = append(fetches, &programpb.LoggedFetch{Operation: operation.Id, Digest: operation.Digest})
		}
	}
	return fetches
}

// CopyDiagnostic returns the cause of the hold of the transaction with the given number.
func (r Reader) CopyDiagnostic(number uint64) string {
	return strings.Clone(r.state.FindTransaction(number).Ending.Diagnostic)
}

// NewReplayTask is that of the open engine.Transaction with the given number.
func (r Reader) NewReplayTask(number uint64) *programpb.Task {
	return r.state.FindTransaction(number).NewReplayTask()
}

// CheckReplay evaluates the result of NewReplayTask on the deployment target. It returns the migration, or
// the reason why the open transaction with the given number cannot move.
func (r Reader) CheckReplay(number uint64, target uint32, result *programpb.TaskResult) (*enginepb.Migration, string) {
	t := r.state.FindTransaction(number)
	migration, reason := t.CheckReplay(target, result)
	if migration != nil {
		reason = r.state.CheckRemovalOfAllowAbort(t, migration, result)
	}
	if reason != "" {
		return nil, reason
	}
	return migration, ""
}

// newPrediction returns a prediction that visits each transaction with the record that it would have.
func newPrediction(backlogAllowance int, visit func(Transaction)) *engine.Prediction {
	prediction := &engine.Prediction{BacklogAllowance: backlogAllowance}
	prediction.Visit = func(t *engine.Transaction, record []byte) {
		view := viewTransaction(t)
		view.Record, view.NeedsBacklogAllowance = record, prediction.NeedsBacklogAllowance
		visit(view)
	}
	return prediction
}

// The remaining methods take the result of the last applied entry.

func (Reader) visitRunnable(result *engine.Result, visit func(Transaction)) {
	for _, t := range engine.VisitTransactions(result.Runnable) {
		if t.IsRunnable() {
			visit(viewTransaction(t))
		}
	}
}

// visitNewFetches skips the fetches that the same entry has ended.
func (r Reader) visitNewFetches(result *engine.Result, visit func(Fetch)) {
	for _, fetch := range engine.VisitFetches(result.Fetches) {
		if fetch.Transaction.FindPending(fetch.Operation.Id) == fetch.Operation {
			visit(r.viewFetch(fetch.Transaction, fetch.Operation))
		}
	}
}

// ViewReplays yields result.Replays with their positions.
func (Reader) ViewReplays(result *engine.Result) iter.Seq2[int, Transaction] {
	return func(yield func(int, Transaction) bool) {
		for position, t := range engine.VisitTransactions(result.Replays) {
			if !yield(position, viewTransaction(t)) {
				return
			}
		}
	}
}

// FindLastHeld returns the last transaction that the entry has put on hold, if it is still held.
func (Reader) FindLastHeld(result *engine.Result) (view Transaction, exists bool) {
	if t := result.LastHeld; t != nil && t.IsHeld() {
		return viewTransaction(t), true
	}
	return Transaction{}, false
}

// ListFetchKeys returns the keys of one of the lists of fetches in an engine.Result.
func ListFetchKeys(fetches []engine.Fetch) []FetchKey {
	keys := make([]FetchKey, len(fetches))
	for i, fetch := range fetches {
		keys[i] = FetchKey{fetch.Transaction.Number, fetch.Operation.Id}
	}
	return keys
}
