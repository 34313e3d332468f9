package replica

import (
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// A look-up polls while an ID is reserved, because the parent's commit may already have been acknowledged.
const (
	reservedIDPollInterval = 10 * time.Millisecond
	reservedIDTimeout      = 2 * time.Second
)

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
	// Diagnostic describes the cause of a hold. It need not be valid UTF-8.
	Diagnostic string
	// DeploymentID is set for a held transaction, and with includeAudit for every open one.
	DeploymentID string
	// CommittedStageCount and StageResult, that of the last such stage, are set for an open transaction.
	CommittedStageCount uint32
	StageResult         []byte
	// Finished has an outcome if the transaction has finished. It can have an audit without includeAudit; see
	// MayBeExpired.
	Finished history.Entry
}

// LookUpTransactions returns the status of each of ids, whose home must be this group, as of some moment after the
// call.
func (s *TransactionService) LookUpTransactions(
	ids []string, includeAudit bool, done func([]TransactionStatus, *request.Error),
) {
	s.pollTransactions(ids, includeAudit, s.loop.Now()+reservedIDTimeout, done)
}

// pollTransactions waits until deadline for each reserved ID to be started or freed.
func (s *TransactionService) pollTransactions(
	ids []string, includeAudit bool, deadline time.Duration, done func([]TransactionStatus, *request.Error),
) {
	if err := s.leadership.checkServing(); err != nil {
		done(nil, err)
		return
	}
	answer := holdAnswer(s.leadership, request.NotLeader, done)
	runAfterReadIndex(s.leadership, answer, func() {
		if err := s.shardMap.checkHome(ids...); err != nil {
			answer(nil, err)
			return
		}
		s.readStatuses(ids, includeAudit, func(statuses []TransactionStatus, reservedIndexes []int, err error) {
			switch {
			case errors.Is(err, history.ErrTooLarge):
				answer(nil, request.NewError(request.InvalidArgument, "ids: %v; look up fewer IDs", err))
			case err != nil:
				answer(nil, s.leadership.newUnavailableError(err))
			case len(reservedIndexes) == 0:
				answer(statuses, nil)
			case s.loop.Now() < deadline:
				s.loop.After(reservedIDPollInterval, func() { s.pollTransactions(ids, includeAudit, deadline, done) })
			default:
				answer(nil, admission.NewReservedIDError(ids[reservedIndexes[0]]))
			}
		})
	})
}

// readStatuses looks in the state first and then in the history, which is the order in which a transaction passes
// through them. reservedIndexes lists the ids that are in neither, but are reserved.
func (s *TransactionService) readStatuses(
	ids []string, includeAudit bool, done func(statuses []TransactionStatus, reservedIndexes []int, err error),
) {
	state, statuses := s.machine.state, make([]TransactionStatus, len(ids))
	var closedIDs []string
	var closedIndexes, reservedIndexes []int
	for i, id := range ids {
		if i%engine.PrefetchBatchSize == 0 {
			state.PrefetchIDs(ids[i:min(len(ids), i+engine.PrefetchBatchSize)])
		}
		if number, isOpen := state.FindTransactionNumber(id); isOpen {
			statuses[i] = describeOpenTransaction(state, number, includeAudit)
			continue
		}
		closedIDs, closedIndexes = append(closedIDs, id), append(closedIndexes, i)
		if state.FindIDReservation(id) != nil {
			reservedIndexes = append(reservedIndexes, i)
		}
	}
	s.findOutcomes(closedIDs, includeAudit, func(entries []history.Entry, err error) {
		for i, entry := range entries {
			statuses[closedIndexes[i]].Finished = entry
		}
		isFinished := func(index int) bool { return statuses[index].Finished.Outcome != nil }
		done(statuses, slices.DeleteFunc(reservedIndexes, isFinished), err)
	})
}

func describeOpenTransaction(state *engine.State, number uint64, includeDeployment bool) TransactionStatus {
	status := TransactionStatus{IsOpen: true}
	if !includeDeployment && !state.HasDelayedAborts() && !state.HasContinued(number) {
		return status // The record need not be decoded.
	}
	reader := stateview.NewReader(state)
	t, _ := reader.FindTransaction(number)
	stored := state.FindTransaction(number)
	status.IsCancellationPending, status.IsOverdue = stored.Cancellation.GetIsRequested(), stored.MissedDeadline != 0
	start := engine.FindStageStart(stored.Record)
	status.CommittedStageCount, status.StageResult = start.GetCommittedStageCount(), slices.Clone(start.GetResult())
	if t.Status == stateview.Held {
		status.IsHeld, status.Diagnostic = true, reader.CopyDiagnostic(number)
	}
	if includeDeployment || status.IsHeld {
		status.DeploymentID = hex.EncodeToString(state.GetDeployment(t.Deployment).GetDigest())
	}
	return status
}

// findOutcomes also returns the audits if an outcome may be expired.
func (s *TransactionService) findOutcomes(ids []string, includeAudit bool, done func([]history.Entry, error)) {
	s.history.FindOutcomes(ids, includeAudit, func(entries []history.Entry, err error) {
		needsAudit := func(entry history.Entry) bool { return MayBeExpired(entry.Outcome) }
		if !includeAudit && slices.ContainsFunc(entries, needsAudit) {
			s.history.FindOutcomes(ids, true, done)
		} else {
			done(entries, err)
		}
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
