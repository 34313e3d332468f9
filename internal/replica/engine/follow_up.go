package engine

import (
	"bytes"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

const (
	operationStartOnAbort = programpb.OperationKind_OPERATION_KIND_START_ON_ABORT
	operationParentAbort  = programpb.OperationKind_OPERATION_KIND_PARENT_ABORT

	// followUpWork is the charge for the search of keyspace.NewFollowUpID.
	followUpWork = 16
)

// setFollowUp answers a START_ON_ABORT operation.
func (s *State) setFollowUp(t *Transaction, pending *enginepb.PendingOperation, issued *operation) {
	t.FollowUp = &enginepb.Start{Program: string(issued.endpoint), Input: bytes.Clone(issued.body), Duration: issued.amount}
	s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id})
}

// startFollowUp is part of the abort of parent, which happens once. It cannot fail: the ID is reserved for it and is in
// the parent's shard, and the parent's deployment has accepted the input.
func (s *State) startFollowUp(parent *Transaction) {
	s.usedWork += followUpWork
	start, failure := parent.FollowUp, parent.Ending.Failure
	start.Id, start.Deployment = keyspace.NewFollowUpID(parent.Id), parent.Deployment
	t := s.openTransaction(start)
	t.ParentAbort = wire.Encode(&programpb.Abort{
		TransactionId: parent.Id, ErrorCode: failure.Code, ErrorMessage: strings.ToValidUTF8(failure.Message, "\ufffd"),
		SentRequests: s.ListSentRequests(parent),
	})
	t.Runnable = true
	s.reportRunnable(t)
}
