package replica

import (
	"encoding/hex"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// ConvertBlocks returns the batch of the outcome stream for the blocks of a group that follow cursor. If there
// are any, the batch has the plain cursor of the last one.
func ConvertBlocks(group int, cursor uint64, blocks []*historypb.Block) (*reprisev1.OutcomeBatch, error) {
	batch := &reprisev1.OutcomeBatch{Cursor: cursor}
	for _, block := range blocks {
		batch.Cursor = block.Sequence
		transactions := make([]reprisev1.Transaction, len(block.Outcomes))
		for i, outcome := range block.Outcomes {
			var audit *historypb.Audit
			if i < len(block.Audits) {
				audit = &historypb.Audit{}
				if err := audit.UnmarshalVTUnsafe(block.Audits[i]); err != nil {
					return nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_INTERNAL, "the audit of transaction %q does not decode: %v", outcome.Id, err)
				}
			}
			transactions[i].Id, transactions[i].Group = outcome.Id, uint32(group)
			fillTransaction(&transactions[i], outcome, audit)
			batch.Transactions = append(batch.Transactions, &transactions[i])
		}
	}
	return batch, nil
}

func newPayload(encoded []byte) *reprisev1.Payload {
	return apipayload.New(encoded)
}

// mayBeExpired reports whether outcome has none of the details that retention removes. A program can abort with an
// empty message, so only the absence of the audit proves the expiry.
func mayBeExpired(outcome *historypb.Outcome) bool {
	return outcome != nil && len(outcome.Result) == 0 && outcome.ErrorMessage == ""
}

// fillTransaction copies a stored outcome into its API form. audit may be nil, but if mayBeExpired(outcome), only
// because the history has none.
func fillTransaction(transaction *reprisev1.Transaction, outcome *historypb.Outcome, audit *historypb.Audit) {
	transaction.Status = reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED
	if outcome.ErrorCode != "" {
		transaction.Status = reprisev1.TransactionStatus_TRANSACTION_STATUS_ABORTED
	}
	transaction.Result, transaction.Timestamp = newPayload(outcome.Result), outcome.Timestamp
	transaction.ErrorCode, transaction.ErrorMessage = outcome.ErrorCode, outcome.ErrorMessage
	transaction.ReleasePending = outcome.ReleasePending
	if audit != nil {
		transaction.Audit = convertAudit(outcome, audit)
	} else if mayBeExpired(outcome) {
		transaction.MarkExpired()
	}
}

// RemoveAudits removes the audits that were read only to detect expiry.
func RemoveAudits(transactions []*reprisev1.Transaction) {
	for _, transaction := range transactions {
		transaction.Audit = nil
	}
}

// hashAudit returns the hash that the replicas attested.
func hashAudit(id string, audit *historypb.Audit) engine.Digest {
	return engine.HashTransaction(engine.HashExecution(audit.Deployment, id, audit.Program, audit.Input, audit.Record), audit.Completion)
}

func convertAudit(outcome *historypb.Outcome, audit *historypb.Audit) *reprisev1.Audit {
	hash := hashAudit(outcome.Id, audit)
	converted := &reprisev1.Audit{
		Program: audit.Program, Deployment: hex.EncodeToString(audit.Deployment), Input: newPayload(audit.Input),
		Record: audit.Record, Completion: audit.Completion, Hash: hex.EncodeToString(hash[:]), StartTimeMicros: audit.StartTime,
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
		if name, keyParts := keyspace.SplitAddress(effect.Address); effect.Kind == programpb.EffectKind_EFFECT_KIND_ADD && len(keyParts) == 1 {
			converted.CounterChanges = append(converted.CounterChanges, &reprisev1.CounterChange{Counter: name, Key: keyParts[0], Delta: effect.Delta})
		}
	}
	return converted
}
