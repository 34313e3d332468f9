package groupview

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

const (
	stateOpen      = reprisev1.TransactionState_TRANSACTION_STATE_OPEN
	stateHeld      = reprisev1.TransactionState_TRANSACTION_STATE_HELD
	stateCommitted = reprisev1.TransactionState_TRANSACTION_STATE_COMMITTED
	stateAborted   = reprisev1.TransactionState_TRANSACTION_STATE_ABORTED

	openCoordinateCount = 5
)

func summarizeOpen(group int, t *enginepb.Transaction, deployment string, isPaused bool) *reprisev1.TransactionSummary {
	summary := &reprisev1.TransactionSummary{
		Id: t.Id, Status: stateOpen, Group: uint32(group), Program: t.Program, Deployment: deployment,
		StartTimeMicros: t.StartTime, DeadlineMicros: cmp.Or(t.MissedDeadline, t.StartTime+t.Duration), ErrorCode: t.Ending.GetFailure().GetCode(),
		Overdue: rpc.ToOptionalFlag(t.MissedDeadline != 0),
	}
	if !engine.HasDeadline(t) {
		summary.DeadlineMicros = 0
	}
	summary.Labels, _ = rpc.DecodeAnnotations(t.Annotations)
	if t.Phase == enginepb.Phase_PHASE_HELD {
		summary.Status = stateHeld
	}
	visitWaits(t, isPaused, func(kind reprisev1.WaitKind, _ *enginepb.PendingOperation) {
		if !slices.Contains(summary.WaitsFor, kind) {
			summary.WaitsFor = append(summary.WaitsFor, kind)
		}
	})
	return summary
}

func getOutcomeState(outcome *historypb.Outcome) reprisev1.TransactionState {
	if outcome.ErrorCode != "" {
		return stateAborted
	}
	return stateCommitted
}

// summarizeFinished accepts a nil audit.
func summarizeFinished(group int, outcome *historypb.Outcome, audit *historypb.Audit, endTime int64) *reprisev1.TransactionSummary {
	labels, _ := rpc.DecodeAnnotations(outcome.Annotations)
	return &reprisev1.TransactionSummary{
		Id: outcome.Id, Status: getOutcomeState(outcome), Group: uint32(group), ErrorCode: outcome.ErrorCode, EndTimeMicros: endTime, Labels: labels,
		Program: audit.GetProgram(), Deployment: hex.EncodeToString(audit.GetDeployment()), StartTimeMicros: audit.GetStartTime(),
	}
}

// Scan collects the response to one ScanTransactionsRequest from consecutive slices of a group's transactions.
type Scan struct {
	group    int
	shardMap *keyspace.ShardMap
	filter   *reprisev1.TransactionFilter
	maxCount int
	// rest is the position behind what has been added.
	rest     *reprisev1.ScanPosition
	response reprisev1.ScanTransactionsResponse
	// history is rest in a scan of the finished transactions.
	history historyPosition
}

// NewScan returns the scan for a request with a valid filter and count.
func NewScan(group int, shardMap *keyspace.ShardMap, request *reprisev1.ScanTransactionsRequest) (*Scan, *reprisev1.Error) {
	s := &Scan{group: group, shardMap: shardMap, filter: request.Filter, maxCount: int(request.MaxCount), rest: request.Position}
	count := len(request.Position.GetCoordinates())
	if request.Finished && !s.history.decodePosition(request.Position, len(shardMap.ListRemovedGroups()) > 0) || !request.Finished && count != 0 && count != openCoordinateCount {
		return nil, validation.NewError("cursor", "no scan has %d coordinates", count)
	}
	return s, nil
}

// IsBeginning reports whether the scan has no position yet.
func (s *Scan) IsBeginning() bool { return len(s.rest.GetCoordinates()) == 0 }

// IsDone reports whether the response is full or the scan is complete.
func (s *Scan) IsDone() bool { return s.rest.GetComplete() || s.isFull() }

func (s *Scan) isFull() bool {
	return len(s.response.Transactions) >= s.maxCount
}

// Finish returns the response. At least one slice must have been added.
func (s *Scan) Finish() *reprisev1.ScanTransactionsResponse {
	s.response.Positions = append(s.response.Positions, s.rest)
	return &s.response
}

// MayMatchNewTransaction reports whether filter admits an open transaction that starts at the time now.
func MayMatchNewTransaction(filter *reprisev1.TransactionFilter, now time.Time) bool {
	startedBefore := filter.GetStartedBeforeMicros()
	return (len(filter.GetStatuses()) == 0 || slices.Contains(filter.GetStatuses(), stateOpen)) && !filter.GetOverdue() &&
		(startedBefore == 0 || startedBefore >= now.UnixMicro())
}

// matchesOutcome applies the parts of the filter that need no audit.
func (s *Scan) matchesOutcome(id string, state reprisev1.TransactionState, errorCode string) bool {
	statuses := s.filter.GetStatuses()
	return (len(statuses) == 0 || slices.Contains(statuses, state) || (state == stateHeld && slices.Contains(statuses, stateOpen))) &&
		strings.HasPrefix(id, s.filter.GetIdPrefix()) && (s.filter.GetErrorCode() == "" || s.filter.GetErrorCode() == errorCode)
}

func (s *Scan) matchesSummary(summary *reprisev1.TransactionSummary) bool {
	filter, startTime := s.filter, summary.StartTimeMicros
	for name, expected := range filter.GetLabels() {
		if value, exists := summary.Labels[name]; !exists || value != expected {
			return false
		}
	}
	return s.matchesOutcome(summary.Id, summary.Status, summary.ErrorCode) &&
		(filter.GetProgram() == "" || filter.GetProgram() == summary.Program) &&
		strings.HasPrefix(summary.Deployment, strings.ToLower(filter.GetDeployment())) &&
		(!filter.GetOverdue() || summary.GetOverdue()) &&
		startTime >= filter.GetStartedAfterMicros() &&
		(filter.GetStartedBeforeMicros() == 0 || (startTime != 0 && startTime <= filter.GetStartedBeforeMicros())) &&
		(len(filter.GetWaitsFor()) == 0 || slices.ContainsFunc(summary.WaitsFor, func(kind reprisev1.WaitKind) bool {
			return slices.Contains(filter.GetWaitsFor(), kind)
		}))
}

// addMatch copies the texts of summary, which would otherwise retain a whole slice.
func (s *Scan) addMatch(summary *reprisev1.TransactionSummary, position *reprisev1.ScanPosition) {
	summary.Id, summary.Program, summary.ErrorCode = strings.Clone(summary.Id), strings.Clone(summary.Program), strings.Clone(summary.ErrorCode)
	s.response.Transactions, s.response.Positions = append(s.response.Transactions, summary), append(s.response.Positions, position)
}

// GetOpenCursor returns where the next replica.OpenSlice begins, or nil at the beginning.
func (s *Scan) GetOpenCursor() *engine.ScanCursor {
	if s.IsBeginning() {
		return nil
	}
	c := s.rest.Coordinates
	return &engine.ScanCursor{Next: memory.Item{Key: c[0], Rank: c[1], Value: c[2]}, LastTime: c[3], LastNumber: c[4]}
}

// AddOpen adds the matches of a slice until the response is full.
func (s *Scan) AddOpen(slice replica.OpenSlice) error {
	newPosition := func(next memory.Item) *reprisev1.ScanPosition {
		return &reprisev1.ScanPosition{Order: int64(next.Key), Coordinates: []uint64{next.Key, next.Rank, next.Value, slice.Cursor.LastTime, slice.Cursor.LastNumber}}
	}
	deploymentIDs := map[uint32]string{}
	for number, deployment := range slice.Deployments {
		deploymentIDs[number] = hex.EncodeToString(deployment.Digest)
	}
	for _, scanned := range slice.Transactions {
		if s.isFull() {
			s.rest = newPosition(scanned.Timer)
			return nil
		}
		if len(scanned.Encoded) == 0 {
			continue
		}
		s.response.ScannedCount++
		var t enginepb.Transaction
		if err := t.UnmarshalVTUnsafe(scanned.Encoded); err != nil {
			return reprisev1.NewError(rpc.Internal, "open transaction %d does not decode: %v", scanned.Timer.Value, err)
		}
		summary := summarizeOpen(s.group, &t, deploymentIDs[t.Deployment], slice.Deployments[t.Deployment].Paused)
		if s.matchesSummary(summary) {
			s.addMatch(summary, newPosition(scanned.Timer))
		}
	}
	s.rest = newPosition(slice.Cursor.Next)
	s.rest.Complete = slice.IsComplete
	return nil
}
