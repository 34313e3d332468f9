package history

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
)

// marshaledBlock is the blockReader for an encoded historypb.Block, from the tail.
type marshaledBlock struct {
	sequence uint64
	encoded  []byte
}

func (b marshaledBlock) readTime() (int64, error) {
	header, _, err := visitBlock(b.sequence, b.encoded, blockVisitor{})
	return header.time, err
}

func (b marshaledBlock) visitIDs(visit func(index int, id []byte) bool) error {
	_, _, err := visitBlock(b.sequence, b.encoded, blockVisitor{
		visitOutcome: func(index int, outcome *historypb.Outcome) bool { return visit(index, aliasBytes(outcome.Id)) },
	})
	return err
}

func (b marshaledBlock) visitReceipts(visit func(*historypb.MessageReceipt)) error {
	_, _, err := visitBlock(b.sequence, b.encoded, blockVisitor{visitReceipt: visit})
	return err
}

func (b marshaledBlock) readEntries(indexes []int, includeAudit bool, store func(index int, entry Entry)) error {
	var outcomes []*historypb.Outcome
	var audits [][]byte
	visitor := blockVisitor{visitOutcome: func(index int, outcome *historypb.Outcome) bool {
		if len(outcomes) < len(indexes) && indexes[len(outcomes)] == index {
			outcomes = append(outcomes, cloneOutcome(outcome))
		}
		return includeAudit || len(outcomes) < len(indexes)
	}}
	if includeAudit {
		visitor.visitAudit = func(index int, audit []byte) {
			if len(audits) < len(indexes) && indexes[len(audits)] == index {
				audits = append(audits, audit)
			}
		}
	}
	header, _, err := visitBlock(b.sequence, b.encoded, visitor)
	if err != nil {
		return err
	}
	for position, outcome := range outcomes {
		entry := Entry{Outcome: outcome, Time: header.time}
		if position < len(audits) {
			entry.Audit = &historypb.Audit{}
			if err := entry.Audit.UnmarshalVT(audits[position]); err != nil {
				return newDecodeError(b.sequence, err)
			}
		}
		store(indexes[position], entry)
	}
	return nil
}

// cloneOutcome also copies the strings, which alias the encoded block.
func cloneOutcome(outcome *historypb.Outcome) *historypb.Outcome {
	return &historypb.Outcome{
		Id: strings.Clone(outcome.Id), ErrorCode: strings.Clone(outcome.ErrorCode), Timestamp: outcome.Timestamp,
		ErrorMessage: strings.Clone(outcome.ErrorMessage), Result: slices.Clone(outcome.Result),
		ReleasePending: outcome.ReleasePending, StartDigest: outcome.StartDigest, SideEffects: slices.Clone(outcome.SideEffects),
		Annotations: slices.Clone(outcome.Annotations), OriginTime: outcome.OriginTime, OriginGroup: outcome.OriginGroup,
	}
}

func (b marshaledBlock) copyBlock(includeAudit bool) (*historypb.Block, error) {
	_, summaryBytes, err := visitBlock(b.sequence, b.encoded, blockVisitor{})
	if err != nil {
		return nil, err
	}
	encoded, block := b.encoded, &historypb.Block{}
	if !includeAudit {
		encoded = encoded[:summaryBytes]
	}
	if err := block.UnmarshalVTUnsafe(slices.Clone(encoded)); err != nil {
		return nil, newDecodeError(b.sequence, err)
	}
	return block, nil
}

func (b marshaledBlock) verifyBlock() (header blockHeader, readBytes int, err error) {
	header, err = parseBlock(b.sequence, b.encoded, blockVisitor{})
	return header, len(b.encoded), err
}
