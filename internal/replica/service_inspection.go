package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/replica/leader/fetches"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// InspectionService gives operators copies of a serving leader's state.
type InspectionService struct {
	environment
	leadership  *leadership
	machine     *stateMachine
	history     *history.Store
	shardMap    *shardMapGuard
	replayTasks *taskqueue.Queue
}

func newInspectionService(
	env environment, leadership *leadership, machine *stateMachine, store *history.Store, shardMap *shardMapGuard,
	replayTasks *taskqueue.Queue,
) *InspectionService {
	return &InspectionService{env, leadership, machine, store, shardMap, replayTasks}
}

// Inspector is an InspectionService whose replica serves. It is valid during one loop event. Each method does a
// bounded amount of work, and returns copies that any goroutine may keep.
type Inspector InspectionService

// GetInspector fails unless this replica serves. With confirmsLeadership it first waits until everything that was
// committed before the call is applied.
func (s *InspectionService) GetInspector(confirmsLeadership bool, done func(*Inspector, *request.Error)) {
	if confirmsLeadership {
		runAfterReadIndex(s.leadership, done, func() { s.GetInspector(false, done) })
	} else if err := s.leadership.checkServing(); err != nil {
		done(nil, err)
	} else {
		done((*Inspector)(s), nil)
	}
}

// DeploymentCopy is what an inspection shows of a deployment.
type DeploymentCopy struct {
	Digest []byte
	Paused bool
}

// copyDeployments returns the deployments by number.
func (i *Inspector) copyDeployments() map[uint32]DeploymentCopy {
	copies := map[uint32]DeploymentCopy{}
	for _, deployment := range i.machine.getDeployments() {
		copies[deployment.Number] = DeploymentCopy{slices.Clone(deployment.Digest), deployment.Paused}
	}
	return copies
}

// HomeCopy is a transaction in its home group.
type HomeCopy struct {
	// Time is the time of the last entry. The timer clock is behind it by TimerLag.
	Time, TimerLag int64
	// Open is nil unless the transaction is open. Fetches is keyed by operation.
	Open       *enginepb.Transaction
	Number     uint64
	Deployment DeploymentCopy
	Fetches    map[uint32]fetches.Progress
	// These five fields belong to Open. BlockingGroups has the group whose outbox blocks its step, if there is one, and
	// StepRefusal the limit that does.
	StepRefusal       string
	BlockingGroups    []uint32
	CancellationWaits engine.CancellationWaits
	SentRequests      []*programpb.SentRequest
	IsProtected       bool
	// Finished has an outcome if the transaction has finished.
	Finished history.Entry
	// Attestations is nil, and Hash is not set, unless the program has ended.
	Attestations *attestation.Answers
	Hash         engine.Digest
}

// CopyHome passes the transaction with the given id to done. It is neither open nor finished if id is unknown.
func (i *Inspector) CopyHome(id string, done func(*HomeCopy, *request.Error)) {
	if err := i.shardMap.checkHome(id); err != nil {
		done(nil, err)
		return
	}
	done = holdAnswer(i.leadership, request.NotLeader, done)
	home, serving := &HomeCopy{Time: i.machine.state.GetTime(), TimerLag: i.machine.state.GetTimerLag()}, i.leadership.leader
	if number, isOpen := i.machine.state.FindVisibleTransactionNumber(id); isOpen {
		home.Open, home.Number = i.machine.state.CopyTransaction(number), number
		home.Deployment = i.copyDeployments()[home.Open.Deployment]
		t := i.machine.state.FindTransaction(number)
		home.CancellationWaits, home.IsProtected = t.GetCancellationWaits(), i.machine.state.IsProtected(t)
		home.SentRequests = i.machine.state.ListSentRequests(t)
		home.Fetches = map[uint32]fetches.Progress{}
		for _, pending := range t.Pending {
			if engine.IsFetch(pending) {
				home.Fetches[pending.Id] = fetches.Progress{
					IdempotencyKey: i.machine.state.GetIdempotencyKey(t, pending), Attempt: i.machine.state.GetAttemptID(t, pending),
				}
			}
		}
		serving.InspectScheduler(home.addProgress, func() { done(home, nil) })
		return
	}
	i.history.FindOutcomes([]string{id}, true, func(entries []history.Entry, err error) {
		if err != nil {
			done(nil, i.leadership.newUnavailableError(err))
			return
		}
		home.Finished = entries[0]
		serving.InspectScheduler(home.addFinalAnswers, func() { done(home, nil) })
	})
}

func (home *HomeCopy) addFinalAnswers(scheduler leader.Inspector) {
	if outcome, audit := home.Finished.Outcome, home.Finished.Audit; len(audit.GetCompletion()) > 0 {
		home.Hash = HashAudit(outcome.Id, audit)
		answers := scheduler.Attestations.GetDecidedAnswers(home.Hash, audit.Attesters, outcome.ErrorMessage)
		home.Attestations = &answers
	}
}

// addProgress adds the fetches and the attestations of an open transaction.
func (home *HomeCopy) addProgress(scheduler leader.Inspector) {
	t, number := home.Open, home.Number
	if blocker, exists := scheduler.FindBlocker(number); exists && blocker.Refusal == "" {
		home.BlockingGroups = []uint32{uint32(blocker.Group)}
	} else {
		home.StepRefusal = blocker.Refusal
	}
	for _, operation := range t.Pending {
		if engine.IsFetch(operation) {
			key := stateview.FetchKey{Transaction: number, Operation: operation.Id}
			progress := scheduler.GetFetchProgress(key)
			progress.IdempotencyKey, progress.Attempt = home.Fetches[operation.Id].IdempotencyKey, home.Fetches[operation.Id].Attempt
			home.Fetches[operation.Id] = progress
		}
	}
	if len(t.Ending.GetCompletion()) == 0 {
		return
	}
	executionHash := engine.HashExecution(home.Deployment.Digest, t.Id, t.Program, t.Input, t.Record)
	home.Hash = engine.HashTransaction(executionHash, t.Ending.Completion)
	collector := scheduler.Attestations
	if t.Phase == enginepb.Phase_PHASE_FINISHED && t.Ending.Attesters == 0 {
		home.Attestations = new(collector.GetPendingAnswers(number))
	} else {
		errorMessage := t.Ending.Failure.GetMessage()
		home.Attestations = new(collector.GetDecidedAnswers(home.Hash, t.Ending.Attesters, errorMessage))
	}
}

// ReplaySuspended passes the encoded step of a replay of a suspended transaction to done, or nil for any other
// transaction. The program has already reached this point on the same record.
func (i *Inspector) ReplaySuspended(id string, done func(step []byte)) {
	var t stateview.Transaction
	if number, isOpen := i.machine.state.FindTransactionNumber(id); isOpen {
		t, _ = stateview.NewReader(i.machine.state).FindTransaction(number)
	}
	if t.Status != stateview.Suspended {
		done(nil)
		return
	}
	i.replayTasks.Add(t.Deployment, stateview.NewReader(i.machine.state).NewReplayTask(t.Number), func(result *programpb.TaskResult) {
		done(slices.Clone(result.Step))
	})
}

// ListTransactionIDs returns the ID of each of numbers, which is empty unless the transaction is open.
func (i *Inspector) ListTransactionIDs(numbers []uint64) (ids []string) {
	for _, number := range numbers {
		ids = append(ids, i.machine.state.CopyTransaction(number).GetId())
	}
	return ids
}

// ParticipantCopy is a transaction in one of its participants.
type ParticipantCopy struct {
	Transaction   engine.TransactionReference
	Participation engine.ParticipationCopy
	// LockHolders are the holders of the awaited locks that ScanLockHolders has found, including Transaction.
	LockHolders []engine.LockHolder

	lockAddresses           [][]byte
	lockHoldCount, nextPart int
}

// CopyParticipant returns the holds and waits of the transaction with the given number in homeGroup.
func (i *Inspector) CopyParticipant(homeGroup int, number uint64) (p ParticipantCopy) {
	p.Transaction = engine.TransactionReference{Home: homeGroup, Number: number}
	p.Participation = i.machine.state.CopyParticipation(p.Transaction)
	for _, hold := range p.Participation.Holds {
		if hold.LockHoldCount > 0 {
			p.lockAddresses = append(p.lockAddresses, hold.Operation.Address)
			p.lockHoldCount += hold.LockHoldCount
		}
	}
	return p
}

// LacksLockHolders reports whether p has fewer than maxCount holders, and ScanLockHolders may find further ones.
func (p ParticipantCopy) LacksLockHolders(maxCount int) bool {
	return p.nextPart < memory.PartCount && len(p.LockHolders) < min(p.lockHoldCount, maxCount)
}

// ScanLockHolders returns p with the lock holders among about maxItemCount further participations.
func (i *Inspector) ScanLockHolders(p ParticipantCopy, maxItemCount int) ParticipantCopy {
	holders, nextPart := i.machine.state.ScanLockHolders(p.lockAddresses, p.nextPart, maxItemCount)
	p.LockHolders, p.nextPart = append(p.LockHolders, holders...), nextPart
	return p
}

// OpenSlice is a part of a scan of the open transactions.
type OpenSlice struct {
	Transactions []engine.ScannedTransaction
	// Cursor is where the next slice begins.
	Cursor      engine.ScanCursor
	IsComplete  bool
	Deployments map[uint32]DeploymentCopy
}

// ScanOpenTransactions returns the slice that begins at cursor, or the first slice if cursor is nil.
func (i *Inspector) ScanOpenTransactions(cursor *engine.ScanCursor, maxTimerCount, maxBytes int) OpenSlice {
	state, slice := i.machine.state, OpenSlice{Deployments: i.copyDeployments()}
	if cursor == nil {
		slice.Cursor = state.BeginScan()
	} else {
		slice.Cursor = *cursor
	}
	slice.Transactions, slice.IsComplete = state.CopyScannedTransactions(&slice.Cursor, maxTimerCount, maxBytes)
	return slice
}

// ReadBlocksBackward is history.Store.ReadBlocksBackward.
func (i *Inspector) ReadBlocksBackward(
	lastSequence uint64, needsAudits func(*historypb.Block) bool, done func([]*historypb.Block, *request.Error),
) {
	done = holdAnswer(i.leadership, request.NotLeader, done)
	i.history.ReadBlocksBackward(lastSequence, needsAudits, func(blocks []*historypb.Block, err error) {
		if err != nil {
			done(nil, i.leadership.newUnavailableError(err))
		} else {
			done(blocks, nil)
		}
	})
}
