// Package confirmation serves ConfirmTransactions: it confirms IDs at their homes, and then their descendants.
//
// A child or a follow-up that starts after its ancestor's confirmation inherits it in Apply. One that has started before, also before the
// cut, has no link to that ancestor, so it is found through the ancestor's history. The confirmation precedes that look-up, so no descendant
// falls between the two. One whose ancestors are past the retention period stays unconfirmed.
package confirmation

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

const (
	// MaxIDCount limits the IDs of one call.
	MaxIDCount = 1000
	// searchDuration is the time after which a call begins no further round, so that it ends within a client's timeout for an attempt.
	searchDuration = 2 * time.Second
	// maxAuditCount is the number of IDs in one look-up, and stageRunLength that of the stages of one transaction in one round.
	maxAuditCount, stageRunLength = 250, 250
)

// search is one call of Confirm.
type search struct {
	router   *routing.Router
	response *reprisev1.ConfirmTransactionsResponse
	// isQueued has every ID that response.RemainingIds has had.
	isQueued map[string]bool
}

// Confirm takes a valid request.
func Confirm(ctx context.Context, router *routing.Router, request *reprisev1.ConfirmTransactionsRequest) (*reprisev1.ConfirmTransactionsResponse, error) {
	s := &search{router: router, response: &reprisev1.ConfirmTransactionsResponse{}, isQueued: map[string]bool{}}
	s.queueIDs(request.Ids...)
	for endTime, isFirst := time.Now().Add(searchDuration), true; len(s.response.RemainingIds) > 0 && time.Now().Before(endTime); isFirst = false {
		count := min(len(s.response.RemainingIds), MaxIDCount)
		ids := s.response.RemainingIds[:count]
		s.response.RemainingIds = s.response.RemainingIds[count:]
		abortedIDs, unknownIDs, err := s.runRound(ctx, ids, isFirst && request.UndoesAborts)
		if err != nil {
			return nil, err
		}
		if isFirst {
			s.response.SourceAbortedIds, s.response.UnknownIds = abortedIDs, unknownIDs
		}
	}
	return s.response, nil
}

func (s *search) queueIDs(ids ...string) {
	for _, id := range ids {
		if id != "" && !s.isQueued[id] {
			s.isQueued[id], s.response.RemainingIds = true, append(s.response.RemainingIds, id)
		}
	}
}

// runRound confirms ids, and queues their children, follow-ups and earlier stages. The ID of a stage stands for its children and the earlier stages.
func (s *search) runRound(ctx context.Context, ids []string, undoesAborts bool) (abortedIDs, unknownIDs []string, err error) {
	var transactionIDs, searchedIDs []string
	for _, id := range ids {
		if keyspace.TrimStage(id) == id {
			transactionIDs = append(transactionIDs, id)
		} else {
			searchedIDs = append(searchedIDs, id)
		}
	}
	results, err := s.confirmAtHomes(ctx, transactionIDs, undoesAborts)
	if err != nil {
		return nil, nil, err
	}
	for _, result := range results {
		s.response.ConfirmedCount += result.ConfirmedCount
		abortedIDs, searchedIDs = append(abortedIDs, result.SourceAbortedIds...), append(searchedIDs, result.RemainingIds...)
	}
	// A part of the IDs at a time bounds the memory of their audits.
	for part := range slices.Chunk(searchedIDs, maxAuditCount) {
		found, err := s.router.Lookup(ctx, &reprisev1.LookupRequest{Ids: part, IncludeAudit: true})
		if err != nil {
			return nil, nil, err
		}
		for _, transaction := range found.Transactions {
			if transaction.Status == reprisev1.TransactionStatus_TRANSACTION_STATUS_NOT_FOUND {
				unknownIDs = append(unknownIDs, transaction.Id)
			} else if err := s.queueDescendants(transaction); err != nil {
				return nil, nil, reprisev1.NewError(rpc.Internal, "the audit of transaction %q does not decode: %v", transaction.Id, err)
			}
		}
	}
	return abortedIDs, unknownIDs, nil
}

func (s *search) queueDescendants(transaction *reprisev1.Transaction) error {
	var record programpb.Record
	var completion programpb.Completion
	if err := errors.Join(record.UnmarshalVTUnsafe(transaction.Audit.GetRecord()), completion.UnmarshalVT(transaction.Audit.GetCompletion())); err != nil {
		return err
	}
	s.queueIDs(transaction.SideEffects.GetFollowUpId())
	for _, effect := range completion.Effects {
		if effect.Kind == programpb.EffectKind_EFFECT_KIND_START && transaction.Status == reprisev1.TransactionStatus_TRANSACTION_STATUS_COMMITTED {
			s.queueIDs(effect.Id)
		}
	}
	// The search of earlier stages ends at the first one without an audit.
	var earlierStageCount uint32
	if transaction.Status == reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN {
		earlierStageCount = max(1, transaction.GetStage()) - 1
	} else if len(record.Choices) > 0 {
		earlierStageCount = record.Choices[0].StageStart.GetCommittedStageCount()
	}
	// Only the last of each run of stages queues the next run.
	if transaction.StageOf == nil || earlierStageCount%stageRunLength == 0 {
		for stage := earlierStageCount; stage > 0; stage-- {
			s.queueIDs(keyspace.NewStageID(keyspace.TrimStage(transaction.Id), stage))
			if (stage-1)%stageRunLength == 0 {
				break
			}
		}
	}
	return nil
}

// confirmAtHomes returns a response of ConfirmGroupTransactions for each part of ids.
func (s *search) confirmAtHomes(ctx context.Context, ids []string, undoesAborts bool) (results []*reprisev1.ConfirmTransactionsResponse, _ error) {
	for len(ids) > 0 {
		shardMap := s.router.GetShardMap()
		idsByGroup, responses := make([][]string, shardMap.GetGroupCount()), make([]*reprisev1.ConfirmTransactionsResponse, shardMap.GetGroupCount())
		for _, id := range ids {
			idsByGroup[shardMap.GetHome(id)] = append(idsByGroup[shardMap.GetHome(id)], id)
		}
		var calls errgroup.Group
		for group, groupIDs := range idsByGroup {
			if len(groupIDs) > 0 {
				calls.Go(func() (err error) {
					responses[group], err = s.confirmInGroup(ctx, group, &reprisev1.ConfirmTransactionsRequest{Ids: groupIDs, UndoesAborts: undoesAborts})
					return err
				})
			}
		}
		if err := calls.Wait(); err != nil {
			return nil, err
		}
		ids = nil
		for group, response := range responses {
			if response == nil {
				ids = append(ids, idsByGroup[group]...)
			} else {
				results = append(results, response)
			}
		}
	}
	return results, nil
}

// confirmInGroup returns nil if one of the IDs has moved to another group.
func (s *search) confirmInGroup(ctx context.Context, group int, request *reprisev1.ConfirmTransactionsRequest) (*reprisev1.ConfirmTransactionsResponse, error) {
	hasMoved := func(shardMap *keyspace.ShardMap) bool {
		return slices.ContainsFunc(request.Ids, func(id string) bool { return shardMap.GetHome(id) != group })
	}
	response, err := routing.CallLeaderUntilMoved(ctx, s.router, group, hasMoved, reprisev1connect.NewRestoreServiceClient,
		func(ctx context.Context, service reprisev1connect.RestoreServiceClient) (*reprisev1.ConfirmTransactionsResponse, error) {
			return service.ConfirmGroupTransactions(ctx, request)
		})
	if errors.Is(err, routing.ErrShardMoved) {
		return nil, nil
	}
	return response, err
}
