package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

// Inspector is the view of a serving leader for operators. It is valid during one loop event. Each method does a
// bounded amount of work, and returns copies that any goroutine may keep.
type Inspector struct {
	replica *Replica
	State   *engine.State
	Leader  *leader.Leader
	// Term identifies the process that leads.
	Term uint64
}

// Inspect calls inspect if this replica serves, and fail otherwise. With confirmsLeadership it first waits until
// everything that was committed before the call is applied.
func (r *Replica) Inspect(confirmsLeadership bool, inspect func(Inspector), fail func(*reprisev1.Error)) {
	switch err := r.CheckServing(); {
	case err != nil:
		fail(err)
	case !confirmsLeadership:
		inspect(Inspector{replica: r, State: r.state, Leader: r.leader, Term: r.leaderTerm})
	default:
		r.consensus.ReadIndex(func(err error) {
			if err != nil {
				fail(r.newUnavailableError(err))
			} else {
				r.Inspect(false, inspect, fail)
			}
		})
	}
}

// DeploymentCopy is what an inspection shows of a deployment.
type DeploymentCopy struct {
	Digest []byte
	// Paused is the deployment's own pause. TakesNoSteps also covers the pause after a restore.
	Paused, TakesNoSteps bool
}

// CopyDeployments returns the deployments by number.
func (i Inspector) CopyDeployments() map[uint32]DeploymentCopy {
	copies := map[uint32]DeploymentCopy{}
	for _, deployment := range i.State.GetDeployments() {
		copies[deployment.Number] = DeploymentCopy{slices.Clone(deployment.Digest), deployment.Paused, i.State.IsPaused(deployment.Number)}
	}
	return copies
}

// HomeCopy is a transaction in its home group.
type HomeCopy struct {
	// Time is the time of the last entry.
	Time int64
	// Open is nil unless the transaction is open. Fetches is keyed by operation.
	Open       *enginepb.Transaction
	Number     uint64
	Deployment DeploymentCopy
	Fetches    map[uint32]leader.FetchProgress
	// Finished has an outcome if the transaction has finished.
	Finished history.Entry
	// Attestations is nil, and Hash is not set, unless the program has ended.
	Attestations *attestation.Answers
	Hash         engine.Digest
}

// CopyHome passes the transaction with the given id to done. It is neither open nor finished if id is unknown.
func (i Inspector) CopyHome(id string, done func(*HomeCopy, *reprisev1.Error)) {
	done = holdAnswer(i.replica, done)
	home := &HomeCopy{Time: i.State.GetTime()}
	if number, isOpen := i.State.FindTransactionNumber(id); isOpen {
		i.copyOpenTransaction(home, number)
		done(home, nil)
		return
	}
	i.replica.history.FindOutcomes([]string{id}, true, func(entries []history.Entry, err error) {
		if err != nil {
			done(nil, i.replica.newUnavailableError(err))
			return
		}
		home.Finished = entries[0]
		if audit := home.Finished.Audit; len(audit.GetCompletion()) > 0 {
			home.Hash = hashAudit(id, audit)
			home.Attestations = new(i.Leader.GetAttestationCollector().GetDecidedAnswers(home.Hash, audit.Attesters, home.Finished.Outcome.ErrorMessage))
		}
		done(home, nil)
	})
}

func (i Inspector) copyOpenTransaction(home *HomeCopy, number uint64) {
	t := i.State.CopyTransaction(number)
	home.Open, home.Number, home.Deployment, home.Fetches = t, number, i.CopyDeployments()[t.Deployment], map[uint32]leader.FetchProgress{}
	for _, operation := range t.Pending {
		if engine.IsFetch(operation) {
			home.Fetches[operation.Id] = i.Leader.GetFetchProgress(number, operation)
		}
	}
	if len(t.Ending.GetCompletion()) == 0 {
		return
	}
	home.Hash = engine.HashTransaction(engine.HashExecution(home.Deployment.Digest, t.Id, t.Program, t.Input, t.Record), t.Ending.Completion)
	if t.Phase == enginepb.Phase_PHASE_FINISHED && t.Ending.Attesters == 0 {
		home.Attestations = new(i.Leader.GetAttestationCollector().GetPendingAnswers(number))
	} else {
		home.Attestations = new(i.Leader.GetAttestationCollector().GetDecidedAnswers(home.Hash, t.Ending.Attesters, t.Ending.Failure.GetMessage()))
	}
}

// ReplaySuspended passes the encoded step of a replay of a suspended transaction to done, or nil for any other
// transaction. The program has already reached this point on the same record.
func (i Inspector) ReplaySuspended(id string, done func(step []byte)) {
	var t *engine.Transaction
	if number, isOpen := i.State.FindTransactionNumber(id); isOpen {
		t = i.State.FindTransaction(number)
	}
	if t == nil || !t.IsSuspended() {
		done(nil)
		return
	}
	i.replica.replayer.tasks.Add(t.Deployment, t.NewReplayTask(), func(result *programpb.TaskResult) { done(slices.Clone(result.Step)) })
}

// ReadBlocksBackward is history.Store.ReadBlocksBackward.
func (i Inspector) ReadBlocksBackward(lastSequence uint64, needsAudits func(*historypb.Block) bool, done func([]*historypb.Block, *reprisev1.Error)) {
	done = holdAnswer(i.replica, done)
	i.replica.history.ReadBlocksBackward(lastSequence, needsAudits, func(blocks []*historypb.Block, err error) {
		if err != nil {
			done(nil, i.replica.newUnavailableError(err))
		} else {
			done(blocks, nil)
		}
	})
}

// CounterCopy is a counter key with its committed value.
type CounterCopy struct {
	engine.TentativeAmounts
	Amount int64
}

// CopyCounters passes the state of counter keys at one moment to done.
func (i Inspector) CopyCounters(addresses [][]byte, done func([]CounterCopy, *reprisev1.Error)) {
	done = holdAnswer(i.replica, done)
	i.replica.data.Peek(addresses, func(values [][]byte, err error) {
		if err != nil {
			done(nil, i.replica.newUnavailableError(err))
			return
		}
		copies := make([]CounterCopy, len(addresses))
		for index, address := range addresses {
			copies[index] = CounterCopy{i.State.GetTentativeAmounts(address), engine.DecodeCounter(values[index])}
		}
		done(copies, nil)
	})
}
