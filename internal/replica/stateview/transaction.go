// Package stateview presents the applied state as plain values that do not depend on the engine's layout.
//
// A Reader returns values that share memory with the state, and a Copier returns values that another stage may keep.
// Both run on the state stage. reader.go and wait.go are the only files outside the engine that use engine.Transaction.
package stateview

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/flatmap"
)

// Status tells what an open transaction waits for.
type Status uint8

// The values of Status.
const (
	Ending    Status = iota // It is decided or aborted, and waits for its participants.
	Runnable                // It waits for a step.
	Suspended               // It waits for the answer to an operation.
	Held                    // It has panicked, and waits for a migration.
	Undecided               // Its program has ended, and it waits for attestations.
)

// Transaction is an open transaction at one log index.
type Transaction struct {
	Number        uint64
	ID, Program   string
	Input, Record []byte
	// Completion is set once the program has ended.
	Completion                                    []byte
	Deployment, OperationCount, CancellationCount uint32
	Status                                        Status
	// RowBytes is about what a command on the transaction loads, also in a partial copy.
	RowBytes int
	// IsPartial is set in a copy without Input, Record and Completion.
	IsPartial bool
	// NeedsBacklogAllowance is engine.Prediction.NeedsBacklogAllowance if Record is predicted.
	NeedsBacklogAllowance bool
	// NeedsPrepare and RemoteReservations are those of the enginepb.Transaction.
	NeedsPrepare       bool
	RemoteReservations []byte
	// IntentAddresses lists the counters of other groups that the decision needs intents for. Only AppliedEntry.Replays has it.
	IntentAddresses [][]byte
}

// NewTask returns the task that executes the transaction on its record.
func (t *Transaction) NewTask() *programpb.Task {
	return &programpb.Task{
		TransactionId: t.ID, Name: t.Program, Input: t.Input, Record: t.Record,
		KnownOperationCount: t.OperationCount, KnownCancellationCount: t.CancellationCount,
	}
}

// HashRecord returns the record_hash of the step that NewTask produces.
func (t *Transaction) HashRecord() uint64 { return engine.HashTask(t.NewTask()) }

// HashInput returns the input_hash of a step of the transaction.
func (t *Transaction) HashInput() uint32 { return engine.HashInput(t.ID, t.Program, t.Input) }

// HashExecution is engine.HashExecution. deploymentDigest belongs to t.Deployment.
func (t *Transaction) HashExecution(deploymentDigest []byte) engine.Digest {
	return engine.HashExecution(deploymentDigest, t.ID, t.Program, t.Input, t.Record)
}

// GetByteCount returns the size of the fields that a partial copy lacks.
func (t *Transaction) GetByteCount() int { return len(t.Input) + len(t.Record) + len(t.Completion) }

// MakePartial drops the fields that only an execution needs.
func (t *Transaction) MakePartial() {
	t.Input, t.Record, t.Completion, t.RemoteReservations, t.IsPartial = nil, nil, nil, nil, true
}

// FetchKey identifies a fetch operation.
type FetchKey struct {
	Transaction uint64
	Operation   uint32
}

// GetHash returns the hash for a flatmap.Map.
func (k FetchKey) GetHash() uint64 {
	return flatmap.HashNumber(flatmap.HashNumber(k.Transaction) + uint64(k.Operation))
}

// Fetch is a pending fetch operation at one log index.
type Fetch struct {
	Transaction Transaction
	Endpoint    string
	Body        []byte
	// Digest and FetchID are the operation's, which its choice repeats. KeyID is engine.GetKeyID.
	Digest, FetchID, KeyID uint64
	KeyReplacementCount    uint32
	Operation              uint32
	IsClaimed              bool
	// HoldsUnusableReply is that of the engine.State.
	HoldsUnusableReply bool
	// FollowsSmallInput is set if the record is below engine.MaxSmallRecordBytes, and engine.HasInput holds.
	FollowsSmallInput bool
	// Deadline is the transaction's.
	Deadline int64

	// The remaining fields are those of the enginepb.FetchState. DecodesReply is immutable.
	IsReadOnly, MayBeProcessed, HasFailed, WasIdempotent bool
	IsHeld, IsHeldByRestore                              bool
	ClaimCount                                           uint32
	Claimant                                             uint64
	FirstSendTime, RetryTime                             int64
	UnverifiedReply                                      *enginepb.UnverifiedReply
	DecodesReply                                         *bool
}

// GetKey returns the key of the operation.
func (f *Fetch) GetKey() FetchKey { return FetchKey{f.Transaction.Number, f.Operation} }

// HashRequest returns a hash of everything that determines the request.
func (f *Fetch) HashRequest() uint64 {
	return engine.HashRequest(f.Transaction.ID, f.Operation, f.Endpoint, f.Body) + f.FetchID
}
