package replicaapi

import (
	"encoding/hex"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// LookUpTransactions is the Handler of Lookup.
func LookUpTransactions(r *replica.Replica, query *reprisev1.LookupRequest, done Callback[*reprisev1.LookupResponse]) {
	r.Transactions.LookUpTransactions(replica.LookupQuery{IDs: query.Ids, IncludeAudit: query.IncludeAudit},
		convertAnswer(done, func(statuses []replica.TransactionStatus) *reprisev1.LookupResponse {
			return NewLookupResponse(r.GetNodeID().Group, query, statuses)
		}))
}

// NewLookupResponse converts the answer to query. It hashes and decodes each audit, so a node calls it off the stage.
func NewLookupResponse(group int, query *reprisev1.LookupRequest, statuses []replica.TransactionStatus) *reprisev1.LookupResponse {
	transactions := make([]*reprisev1.Transaction, len(statuses))
	for i, status := range statuses {
		transactions[i] = convertTransactionStatus(group, query.Ids[i], status)
	}
	if !query.IncludeAudit {
		RemoveAudits(transactions)
	}
	return &reprisev1.LookupResponse{Transactions: transactions}
}

func convertTransactionStatus(group int, id string, status replica.TransactionStatus) *reprisev1.Transaction {
	transaction := &reprisev1.Transaction{Id: id, Group: uint32(group), Deployment: status.DeploymentID}
	if status.IsOpen {
		transaction.Status = reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN
	}
	transaction.CancellationPending = rpc.ToOptionalFlag(status.IsCancellationPending)
	transaction.Overdue, transaction.AwaitsArchive = rpc.ToOptionalFlag(status.IsOverdue), rpc.ToOptionalFlag(status.AwaitsArchive)
	if status.CommittedStageCount > 0 {
		transaction.Stage, transaction.Result = new(status.CommittedStageCount+1), apipayload.New(status.StageResult)
	}
	if status.IsHeld {
		transaction.Held, transaction.Diagnostic = new(true), strings.ToValidUTF8(status.Diagnostic, "\ufffd")
	}
	if finished := status.Finished; finished.Outcome != nil {
		transaction.EndTimeMicros = new(finished.Time)
		fillTransaction(transaction, finished.Outcome, finished.Audit)
	}
	return transaction
}

// ConvertBlocks returns the batch of the outcome stream for the blocks of a group that follow cursor. If there
// are any, the batch has the plain cursor of the last one.
func ConvertBlocks(group int, cursor uint64, blocks []*historypb.Block) (*reprisev1.OutcomeBatch, error) {
	batch := &reprisev1.OutcomeBatch{Cursor: cursor}
	for _, block := range blocks {
		batch.Cursor = block.Sequence
		transactions, endTime := make([]reprisev1.Transaction, len(block.Outcomes)), new(block.Time)
		for i, outcome := range block.Outcomes {
			var audit *historypb.Audit
			if i < len(block.Audits) {
				audit = &historypb.Audit{}
				if err := audit.UnmarshalVTUnsafe(block.Audits[i]); err != nil {
					return nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_INTERNAL,
						"the audit of transaction %q does not decode: %v", outcome.Id, err)
				}
			}
			transactions[i].Id, transactions[i].Group, transactions[i].EndTimeMicros = outcome.Id, uint32(group), endTime
			fillTransaction(&transactions[i], outcome, audit)
			batch.Transactions = append(batch.Transactions, &transactions[i])
		}
	}
	return batch, nil
}

// fillTransaction copies a stored outcome into its API form. audit may be nil, but if the outcome may be expired, only
// because the history has none.
func fillTransaction(transaction *reprisev1.Transaction, outcome *historypb.Outcome, audit *historypb.Audit) {
	transaction.Status = reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED
	if outcome.ErrorCode != "" {
		transaction.Status = reprisev1.TransactionStatus_TRANSACTION_STATUS_ABORTED
	}
	transaction.Result, transaction.Timestamp = apipayload.New(outcome.Result), outcome.Timestamp
	transaction.ErrorCode, transaction.ErrorMessage = outcome.ErrorCode, outcome.ErrorMessage
	transaction.ReleasePending, transaction.SideEffects = outcome.ReleasePending, rpc.DecodeSideEffects(outcome)
	transaction.Labels, transaction.Interventions = rpc.DecodeAnnotations(outcome.Annotations)
	if transactionID, stage := keyspace.SplitStageID(outcome.Id); stage != 0 {
		transaction.StageOf, transaction.Stage = new(transactionID), new(stage)
	} else if count := rpc.GetCommittedStageCount(outcome); count > 0 {
		transaction.Stage = new(count + 1)
	}
	if audit != nil {
		transaction.Audit = convertAudit(outcome, audit)
	} else if replica.MayBeExpired(outcome) {
		transaction.MarkExpired()
	}
}

// RemoveAudits removes the audits that were read only to detect expiry.
func RemoveAudits(transactions []*reprisev1.Transaction) {
	for _, transaction := range transactions {
		transaction.Audit = nil
	}
}

func convertAudit(outcome *historypb.Outcome, audit *historypb.Audit) *reprisev1.Audit {
	hash := replica.HashAudit(outcome.Id, audit)
	converted := &reprisev1.Audit{
		Program: audit.Program, Deployment: hex.EncodeToString(audit.Deployment), StartTimeMicros: audit.StartTime,
		Input: apipayload.New(audit.Input), Record: audit.Record, Completion: audit.Completion,
		Hash: hex.EncodeToString(hash[:]),
	}
	for slot := range uint32(platform.GroupSize) {
		if audit.Attesters&(1<<slot) != 0 {
			converted.Attesters = append(converted.Attesters, slot)
		}
	}
	// Apply has decoded the completion of every committed transaction.
	var completion programpb.Completion
	if outcome.ErrorCode != "" || completion.UnmarshalVTUnsafe(audit.Completion) != nil {
		return converted
	}
	for _, effect := range completion.Effects {
		name, keyParts := keyspace.SplitAddress(effect.Address)
		switch {
		case len(keyParts) != 1:
		case effect.Kind == programpb.EffectKind_EFFECT_KIND_ADD:
			converted.CounterChanges = append(converted.CounterChanges,
				&reprisev1.CounterChange{Counter: name, Key: keyParts[0], Delta: effect.Delta})
		case effect.Kind == programpb.EffectKind_EFFECT_KIND_WRITE:
			converted.MapChanges = append(converted.MapChanges,
				&reprisev1.MapEntry{Map: name, Key: keyParts[0], Value: apipayload.New(effect.Value)})
		}
	}
	return converted
}
