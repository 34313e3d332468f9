package replica

import (
	"cmp"
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// A look-up polls while an ID is reserved, because the parent's commit may already have been acknowledged.
const (
	reservedIDPollInterval = 10 * time.Millisecond
	reservedIDTimeout      = 2 * time.Second
)

// maxLookupSliceBytes is the size of the decoded rows at which a look-up yields the stage.
const maxLookupSliceBytes = 1 << 20

// TransactionService looks up transactions.
type TransactionService struct {
	environment
	leadership *leadership
	machine    *stateMachine
	history    *history.Store
	shardMap   *shardMapGuard
}

func newTransactionService(
	env environment, leadership *leadership, machine *stateMachine, store *history.Store, shardMap *shardMapGuard,
) *TransactionService {
	return &TransactionService{env, leadership, machine, store, shardMap}
}

// TransactionStatus is the result of a look-up. It is zero for an unknown ID.
type TransactionStatus struct {
	IsOpen, IsHeld, IsCancellationPending, IsOverdue bool
	// AwaitsArchive is set for engine.ArchiveWaitOverdue.
	AwaitsArchive bool
	// Diagnostic describes the cause of a hold. It need not be valid UTF-8.
	Diagnostic string
	// DeploymentID is set for a held transaction, and with includeAudit for every open one.
	DeploymentID string
	// CommittedStageCount and StageResult, that of the last such stage, are set for an open transaction.
	CommittedStageCount uint32
	StageResult         []byte
	// Finished has an outcome if the transaction has finished. It can have an empty audit without includeAudit; see
	// MayBeExpired.
	Finished history.Entry
}

// LookupQuery names transactions whose home must be this group.
type LookupQuery struct {
	IDs          []string
	IncludeAudit bool
	// IsAbandoned, unless nil, reports on any goroutine whether the caller has stopped waiting.
	IsAbandoned func() bool
}

// LookUpTransactions returns the status of each ID as of some moment after the call. Any goroutine may read the statuses.
func (s *TransactionService) LookUpTransactions(query LookupQuery, done func([]TransactionStatus, *request.Error)) {
	if err := s.leadership.checkServing(); err != nil {
		done(nil, err)
		return
	}
	l := &lookup{
		TransactionService: s, query: query, answer: holdAnswer(s.leadership, request.NotLeader, done), deadline: s.loop.Now() + reservedIDTimeout,
		statuses: make([]TransactionStatus, len(query.IDs)), unreadIndexes: make([]int, len(query.IDs)),
		remainingBytes: limits.MaxLookupBytes, loadedIndexes: map[string]int{}, serving: s.leadership.leader,
	}
	for index := range l.unreadIndexes {
		l.unreadIndexes[index] = index
	}
	runAfterReadIndex(s.leadership, l.answer, l.readSlice)
}

// lookup is a call of LookUpTransactions. It reads its IDs in slices, between which the stage handles other events.
type lookup struct {
	*TransactionService
	query    LookupQuery
	deadline time.Duration
	statuses []TransactionStatus
	// The present round has still to read unreadIndexes, and has found reservedIndexes, which the next round reads.
	unreadIndexes, reservedIndexes []int
	// loadedIndexes has the open transactions whose rows were decoded, so that a repeated ID shares its status.
	loadedIndexes map[string]int
	// remainingBytes is what limits.MaxLookupBytes leaves after the statuses so far.
	remainingBytes int
	// serving confirms the answer, so it must have read every slice.
	serving *leader.Leader
	answer  func([]TransactionStatus, *request.Error)
}

// readSlice looks in the state first and then in the history, which is the order in which a transaction passes through them.
func (l *lookup) readSlice() {
	if l.query.IsAbandoned != nil && l.query.IsAbandoned() {
		l.finishSlice(history.ErrAbandoned)
		return
	}
	ids := l.listIDs(l.unreadIndexes)
	if l.leadership.leader != l.serving {
		l.answer(nil, leader.NewUnconfirmedError(request.NotLeader, l.self))
		return
	}
	if err := cmp.Or(l.leadership.checkServing(), l.shardMap.checkHome(ids...)); err != nil {
		l.answer(nil, err)
		return
	}
	closedIndexes := l.readState(ids)
	l.findOutcomes(l.listIDs(closedIndexes), func(entries []history.Entry, err error) {
		for i, entry := range entries {
			l.statuses[closedIndexes[i]].Finished = entry
			l.remainingBytes -= entry.Outcome.SizeVT() + entry.Audit.SizeVT()
		}
		l.finishSlice(err)
	})
}

func (l *lookup) listIDs(indexes []int) []string {
	ids := make([]string, len(indexes))
	for i, index := range indexes {
		ids[i] = l.query.IDs[index]
	}
	return ids
}

// readState takes the first of unreadIndexes, whose IDs are ids, and returns those that are not open.
func (l *lookup) readState(ids []string) (closedIndexes []int) {
	state := l.machine.state
	for i, loadedBytes := 0, 0; i < len(ids) && loadedBytes < maxLookupSliceBytes && l.remainingBytes >= 0; i++ {
		if i%engine.PrefetchBatchSize == 0 {
			state.PrefetchIDs(ids[i:min(len(ids), i+engine.PrefetchBatchSize)])
		}
		index, rowBytes := l.unreadIndexes[0], 0
		status := &l.statuses[index]
		l.unreadIndexes = l.unreadIndexes[1:]
		if loadedIndex, isLoaded := l.loadedIndexes[ids[i]]; isLoaded {
			*status = l.statuses[loadedIndex]
		} else if number, isOpen := state.FindVisibleTransactionNumber(ids[i]); isOpen {
			*status, rowBytes = describeOpenTransaction(state, number, l.query.IncludeAudit)
			if rowBytes > 0 {
				l.loadedIndexes[ids[i]] = index
			}
		} else {
			closedIndexes = append(closedIndexes, index)
			if reservation := state.FindIDReservation(ids[i]); reservation != nil {
				l.reservedIndexes, rowBytes = append(l.reservedIndexes, index), len(reservation.Input)
			}
		}
		loadedBytes += rowBytes
		l.remainingBytes -= len(status.StageResult) + len(status.Diagnostic)
	}
	return closedIndexes
}

// finishSlice continues with the next slice, or else waits until the deadline for each reserved ID to be started or freed.
func (l *lookup) finishSlice(err error) {
	l.reservedIndexes = slices.DeleteFunc(l.reservedIndexes, func(index int) bool { return l.statuses[index].Finished.Outcome != nil })
	switch {
	case errors.Is(err, history.ErrTooLarge) || l.remainingBytes < 0 && len(l.statuses) > 1:
		l.answer(nil, request.NewError(request.InvalidArgument, "ids: %v; look up fewer IDs", history.ErrTooLarge))
	case err != nil:
		l.answer(nil, l.leadership.newUnavailableError(err))
	case len(l.unreadIndexes) > 0:
		l.loop.After(0, l.readSlice)
	case len(l.reservedIndexes) == 0:
		l.answer(l.statuses, nil)
	case l.loop.Now() < l.deadline:
		l.unreadIndexes, l.reservedIndexes = l.reservedIndexes, nil
		l.loop.After(reservedIDPollInterval, l.readSlice)
	default:
		l.answer(nil, admission.NewReservedIDError(l.query.IDs[l.reservedIndexes[0]]))
	}
}

// describeOpenTransaction also returns the size of what it has decoded.
func describeOpenTransaction(state *engine.State, number uint64, includeDeployment bool) (status TransactionStatus, rowBytes int) {
	status.IsOpen = true
	if !includeDeployment && !state.HasDelayedAborts() && !state.HasContinued(number) && state.GetFirstUnarchivedAbortNumber() == math.MaxInt64 {
		return status, 0
	}
	reader := stateview.NewReader(state)
	t, _ := reader.FindTransaction(number)
	stored := state.FindTransaction(number)
	status.IsCancellationPending, status.IsOverdue = stored.Cancellation.GetIsRequested(), stored.MissedDeadline != 0
	status.AwaitsArchive = state.ClassifyArchiveWait(stored) == engine.ArchiveWaitOverdue
	start := engine.FindStageStart(stored.Record)
	status.CommittedStageCount, status.StageResult = start.GetCommittedStageCount(), slices.Clone(start.GetResult())
	if t.Status == stateview.Held {
		status.IsHeld, status.Diagnostic = true, reader.CopyDiagnostic(number)
	}
	if includeDeployment || status.IsHeld {
		status.DeploymentID = hex.EncodeToString(state.GetDeployment(t.Deployment).GetDigest())
	}
	return status, t.GetByteCount()
}

func (l *lookup) findOutcomes(ids []string, done func([]history.Entry, error)) {
	l.history.FindOutcomesUpTo(ids, l.query.IncludeAudit, l.remainingBytes, l.query.IsAbandoned, func(entries []history.Entry, err error) {
		if err != nil || l.query.IncludeAudit {
			done(entries, err)
		} else {
			l.checkExpiry(ids, entries, func(err error) { done(entries, err) })
		}
	})
}

// expiryCheckIDCount keeps the largest audits of one query within limits.MaxLookupBytes.
const expiryCheckIDCount = 8

// checkExpiry gives an empty audit to each of entries that MayBeExpired and still has one. It does not count towards the limit.
func (l *lookup) checkExpiry(ids []string, entries []history.Entry, done func(error)) {
	var checkedIDs []string
	var checked []*history.Entry
	for ; len(entries) > 0 && len(checked) < expiryCheckIDCount; ids, entries = ids[1:], entries[1:] {
		if MayBeExpired(entries[0].Outcome) {
			checkedIDs, checked = append(checkedIDs, ids[0]), append(checked, &entries[0])
		}
	}
	if len(checked) == 0 {
		done(nil)
		return
	}
	l.history.FindOutcomesUpTo(checkedIDs, true, math.MaxInt, l.query.IsAbandoned, func(audited []history.Entry, err error) {
		if err != nil {
			done(err)
			return
		}
		for i, entry := range audited {
			if entry.Audit != nil {
				checked[i].Audit = &historypb.Audit{}
			}
		}
		l.checkExpiry(ids, entries, done)
	})
}

// MayBeExpired reports whether outcome has none of the details that retention removes. A program can abort with an
// empty message, so only the absence of the audit proves the expiry. The replica therefore always reads the audit of
// such an outcome.
func MayBeExpired(outcome *historypb.Outcome) bool {
	return outcome != nil && len(outcome.Result) == 0 && outcome.ErrorMessage == ""
}

// HashAudit returns the hash that the replicas attested for the outcome with the given id.
func HashAudit(id string, audit *historypb.Audit) engine.Digest {
	executionHash := engine.HashExecution(audit.Deployment, keyspace.TrimStage(id), audit.Program, audit.Input, audit.Record)
	return engine.HashTransaction(executionHash, audit.Completion)
}
