package attestation

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/flatmap"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// A replica that is further behind than these limits skips replays: the decisions will not wait for it, and
// catching up must not wait for user code. If its attestation is needed after all, the leader asks again.
const (
	MaxEntryLag    = 128
	maxReplayTasks = 32_768
	maxReplayBytes = 64 << 20
)

// maxReplayWaiters bounds the repeated requests that one replay answers. The leader has deleted the older rounds.
const maxReplayWaiters = 8

// minEvictionQueueLength lets most transactions end before evictReplays reaches them, which saves a look-up in the state.
const minEvictionQueueLength = 8192

// maxUnneededAge is how long a task waits for a worker if the leader may no longer need it. Even a late replay can raise
// an alarm.
const maxUnneededAge = 10 * time.Second

// abstentionCodes are the failures that are no evidence of another path. A step that was near a resource limit on the
// leader may exceed it here.
var abstentionCodes = []string{
	abortcode.CPULimit, abortcode.MemoryLimit, taskqueue.CodeDeploymentRemoved, taskqueue.CodeMachineFault,
	taskqueue.CodeWithdrawn,
}

// State is the applied state of a replica, as a stateview.Reader presents it.
type State interface {
	FindFetch(stateview.FetchKey) (view stateview.Fetch, isPending bool)
	GetDeploymentDigest(number uint32) []byte
	// IsUndecided reports whether the transaction with the given number waits for attestations.
	IsUndecided(number uint64) bool
}

// ReplayerConfig holds the dependencies of a Replayer.
type ReplayerConfig struct {
	// Tasks runs the replays. The caller flushes it.
	Tasks  *taskqueue.Queue
	State  State
	GetNow func() time.Duration
	// IsBehindLog reports whether more than MaxEntryLag committed entries are not yet applied.
	IsBehindLog func() bool
	// SendToLeader sends a frame to the leader of this group, which may be this node.
	SendToLeader func(*peerpb.Frame)
	// ReportMismatch gets the ID of each transaction whose replay differs from the log.
	ReportMismatch func(id, description string)
	// InitialCommitIndex is that of the replica's start. Mismatches that the group had decided by then are not reported.
	InitialCommitIndex uint64
}

// Replayer executes transactions again from their committed records, and attests their results and their fetch
// requests to the leader. Every replica has one. Apply never waits for it.
//
// It executes a finished transaction once, however often and by whichever leader it is asked: a further request waits
// for the replay in progress, or gets its result. Only an abstention is repeated.
type Replayer struct {
	config ReplayerConfig
	// runningFetches keeps the leader's repeated requests from multiplying a slow replay.
	runningFetches map[stateview.FetchKey]*fetchBatch
	// runningChecks does the same for CheckTask.
	runningChecks map[uint64]bool
	// replays is keyed by transaction. evictionQueue has each of its keys, and those that DeleteReplays has removed.
	replays       flatmap.Map[uint64, replayedTransaction]
	evictionQueue fifo.Queue[uint64]
	newReplays    allocator.Values[replayedTransaction]
	ids           allocator.Bytes
}

// entryReplay is the replay of the transactions that finished in one entry.
type entryReplay struct {
	attestation     peerpb.Attestation
	unfinishedCount int
	startTime       time.Duration
}

// replayedTransaction holds what the result of a replay is compared with, since the state has moved on by then.
type replayedTransaction struct {
	id             []byte
	executionHash  engine.Digest
	completionHash uint64
	state          replayState
	// hash and mismatch are the result. mismatch is empty if the replay has the logged completion.
	hash     engine.Digest
	mismatch string
	// duration includes the wait for a worker.
	duration time.Duration
	// waiters holds the requests that have arrived during the replay.
	waiters []replayWaiter
}

type replayState uint8

const (
	replayAbsent replayState = iota
	replayRunning
	replayFinished
	// replayExecuted means that this replica has executed the logged step. Only completionHash is set.
	replayExecuted
)

type replayWaiter struct {
	replay   *entryReplay
	position int
}

// NewReplayer returns an idle Replayer.
func NewReplayer(config ReplayerConfig) *Replayer {
	return &Replayer{
		config: config, runningFetches: map[stateview.FetchKey]*fetchBatch{}, runningChecks: map[uint64]bool{},
	}
}

func (p *Replayer) isBehind() bool {
	taskCount, byteCount := p.config.Tasks.GetBacklog()
	return p.config.IsBehindLog() || taskCount >= maxReplayTasks || byteCount >= maxReplayBytes
}

// ReplayTransactions attests the count transactions that the last applied entry, at index, asks to replay. stateHash is
// the attested hash of the state.
func (p *Replayer) ReplayTransactions(
	index, stateHash uint64, count int, transactions iter.Seq2[int, stateview.Transaction],
) {
	if p.config.IsBehindLog() || (p.isBehind() && p.needsTasks(transactions)) {
		return
	}
	replay := &entryReplay{unfinishedCount: count, startTime: p.config.GetNow()}
	replay.attestation.Index, replay.attestation.StateHash = index, stateHash
	replay.attestation.Hashes = make([]byte, count*sha256.Size)
	for position, t := range transactions {
		p.replayTransaction(&t, replayWaiter{replay, position})
	}
	p.evictReplays(count)
}

// RecordExecutions replaces ReplayTransactions on the replica whose own steps have finished the transactions.
func (p *Replayer) RecordExecutions(count int, transactions iter.Seq2[int, stateview.Transaction]) {
	for _, t := range transactions {
		p.addReplay(t.Number, xxh3.Hash(t.Completion)).state = replayExecuted
	}
	p.evictReplays(count)
}

func (p *Replayer) findReplay(number uint64) *replayedTransaction {
	if known := p.replays.Get(flatmap.HashNumber(number), number); known != nil && known.state != replayAbsent {
		return known
	}
	return nil
}

func (p *Replayer) needsTasks(transactions iter.Seq2[int, stateview.Transaction]) bool {
	for _, t := range transactions {
		if p.findReplay(t.Number) == nil {
			return true
		}
	}
	return false
}

func (p *Replayer) addReplay(number, completionHash uint64) *replayedTransaction {
	added := p.newReplays.New()
	added.completionHash = completionHash
	if p.replays.Put(flatmap.HashNumber(number), number, added) == nil {
		p.evictionQueue.Push(number)
	}
	return added
}

// DeleteReplays is called with the numbers of the transactions that have ended. A running replay still gets its answer.
func (p *Replayer) DeleteReplays(numbers []uint64) {
	for _, number := range numbers {
		p.replays.Delete(flatmap.HashNumber(number), number)
	}
}

// evictReplays covers the transactions that stay open after their decision, or end in a snapshot. It checks twice as many
// replays as were added, so their number follows that of the undecided transactions.
func (p *Replayer) evictReplays(addedCount int) {
	for range min(2*addedCount, p.evictionQueue.Len()-max(addedCount, minEvictionQueueLength)) {
		switch number := p.evictionQueue.Pop(); {
		case p.replays.Get(flatmap.HashNumber(number), number) == nil:
		case p.config.State.IsUndecided(number):
			p.evictionQueue.Push(number)
		default:
			p.replays.Delete(flatmap.HashNumber(number), number)
		}
	}
}

func (p *Replayer) replayTransaction(t *stateview.Transaction, waiter replayWaiter) {
	executionHash := t.HashExecution(p.config.State.GetDeploymentDigest(t.Deployment))
	completionHash := xxh3.Hash(t.Completion)
	// The hashes differ if one of the two copies of the transaction was damaged.
	switch known := p.findReplay(t.Number); {
	case known == nil || known.completionHash != completionHash:
	case known.state == replayExecuted:
		p.answerWaiter(waiter, engine.HashTransaction(executionHash, t.Completion), "")
		return
	case known.executionHash != executionHash:
	case known.state == replayFinished:
		p.reuseResult(waiter, known)
		return
	default:
		known.waiters = append(known.waiters[max(0, len(known.waiters)+1-maxReplayWaiters):], waiter)
		return
	}
	added := p.addReplay(t.Number, completionHash)
	added.id, added.executionHash, added.state = append(p.ids.New(len(t.ID)), t.ID...), executionHash, replayRunning
	number := t.Number
	isNeeded := func(age time.Duration) bool { return age < maxUnneededAge || p.config.State.IsUndecided(number) }
	p.config.Tasks.AddWithOptions(t.Deployment, t.NewTask(), taskqueue.Options{IsNeeded: isNeeded}, func(result *programpb.TaskResult) {
		p.recordResult(added, result)
		added.duration = p.config.GetNow() - waiter.replay.startTime
		if added.mismatch != "" && (waiter.replay.attestation.Index > p.config.InitialCommitIndex || p.config.State.IsUndecided(number)) {
			p.config.ReportMismatch(string(added.id), added.mismatch)
		}
		p.answerWaiter(waiter, added.hash, added.mismatch)
		for _, later := range added.waiters {
			p.reuseResult(later, added)
		}
		added.waiters = nil
	})
}

func (p *Replayer) recordResult(t *replayedTransaction, result *programpb.TaskResult) {
	if slices.Contains(abstentionCodes, result.FailureCode) {
		t.state = replayAbsent
		return
	}
	var step programpb.Step
	if err := step.UnmarshalVTUnsafe(result.Step); err != nil {
		step = programpb.Step{}
	}
	t.state, t.hash = replayFinished, engine.HashTransaction(t.executionHash, step.Completion)
	if xxh3.Hash(step.Completion) != t.completionHash {
		t.mismatch = describeMismatch(result, &step)
	}
}

// reuseResult reports the duration of t, since a new leader would take an immediate answer for an idle group.
func (p *Replayer) reuseResult(waiter replayWaiter, t *replayedTransaction) {
	attestation := &waiter.replay.attestation
	attestation.ReusedReplayDuration = max(attestation.ReusedReplayDuration, int64(t.duration))
	p.answerWaiter(waiter, t.hash, t.mismatch)
}

// answerWaiter sends the attestation of the waiter's entry if it is then complete. A zero hash is an abstention.
func (p *Replayer) answerWaiter(waiter replayWaiter, hash engine.Digest, mismatch string) {
	attestation := &waiter.replay.attestation
	copy(attestation.Hashes[waiter.position*sha256.Size:], hash[:])
	if mismatch != "" {
		attestation.Mismatches = append(attestation.Mismatches,
			&peerpb.Mismatch{Position: uint32(waiter.position), Description: mismatch})
	}
	waiter.replay.unfinishedCount--
	if waiter.replay.unfinishedCount == 0 {
		p.config.SendToLeader(&peerpb.Frame{Attestations: []*peerpb.Attestation{attestation}})
	}
}

func describeMismatch(result *programpb.TaskResult, step *programpb.Step) string {
	var completion programpb.Completion
	switch err := completion.UnmarshalVT(step.Completion); {
	case result.FailureCode != "":
		return fmt.Sprintf("the program failed with %s: %s", result.FailureCode, result.FailureMessage)
	case result.Rejection != "":
		return "the program rejected its input: " + result.Rejection
	case err != nil || len(step.Completion) == 0:
		return "the program needs a choice beyond the end of the record"
	case completion.ErrorCode == abortcode.ReplayMismatch:
		return completion.ErrorMessage
	case completion.ErrorCode != "":
		return fmt.Sprintf("every choice matches, but the program aborts with %s: %s",
			completion.ErrorCode, completion.ErrorMessage)
	default:
		return "every choice matches, but the program commits with other effects or another result"
	}
}
