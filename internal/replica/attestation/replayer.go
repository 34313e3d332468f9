package attestation

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// A replica that is further behind than these limits skips replays: the decisions will not wait for it, and
// catching up must not wait for user code. If its attestation is needed after all, the leader asks again.
const (
	MaxEntryLag    = 64
	maxReplayTasks = 32_768
	maxReplayBytes = 64 << 20
)

// abstentionCodes are the failures that are no evidence of another path. A step that was near a resource limit on the
// leader may exceed it here.
var abstentionCodes = []string{
	abortcode.CPULimit, abortcode.MemoryLimit, taskqueue.CodeDeploymentRemoved, taskqueue.CodeMachineFault,
}

// State is the applied state of a replica, as a stateview.Reader presents it.
type State interface {
	FindFetch(stateview.FetchKey) (view stateview.Fetch, isPending bool)
	GetDeploymentDigest(number uint32) []byte
}

// ReplayerConfig holds the dependencies of a Replayer.
type ReplayerConfig struct {
	// Tasks runs the replays. The caller flushes it.
	Tasks *taskqueue.Queue
	State State
	// IsBehindLog reports whether more than MaxEntryLag committed entries are not yet applied.
	IsBehindLog func() bool
	// SendToLeader sends a frame to the leader of this group, which may be this node.
	SendToLeader func(*peerpb.Frame)
	// ReportMismatch gets the ID of each transaction whose replay differs from the log.
	ReportMismatch func(id, description string)
}

// Replayer executes transactions again from their committed records, and attests their results and their fetch
// requests to the leader. Every replica has one. Apply never waits for it.
type Replayer struct {
	config ReplayerConfig
	// runningFetches keeps the leader's repeated requests from multiplying a slow replay.
	runningFetches map[stateview.FetchKey]bool
	ids            allocator.Bytes
}

// entryReplay is the replay of the transactions that finished in one entry.
type entryReplay struct {
	attestation     peerpb.Attestation
	transactions    []replayedTransaction
	unfinishedCount int
}

// replayedTransaction holds what the result of a replay is compared with, since the state has moved on by then.
type replayedTransaction struct {
	id             []byte
	executionHash  engine.Digest
	completionHash uint64
}

// NewReplayer returns an idle Replayer.
func NewReplayer(config ReplayerConfig) *Replayer {
	return &Replayer{config: config, runningFetches: map[stateview.FetchKey]bool{}}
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
	if p.isBehind() {
		return
	}
	replay := &entryReplay{transactions: make([]replayedTransaction, count), unfinishedCount: count}
	replay.attestation.Index, replay.attestation.StateHash = index, stateHash
	replay.attestation.Hashes = make([]byte, count*sha256.Size)
	for position, t := range transactions {
		replay.transactions[position] = replayedTransaction{
			id: append(p.ids.New(len(t.ID)), t.ID...), completionHash: xxh3.Hash(t.Completion),
			executionHash: t.HashExecution(p.config.State.GetDeploymentDigest(t.Deployment)),
		}
		p.config.Tasks.Add(t.Deployment, t.NewTask(), func(result *programpb.TaskResult) {
			p.attestResult(replay, position, result)
		})
	}
}

func (p *Replayer) attestResult(replay *entryReplay, position int, result *programpb.TaskResult) {
	var step programpb.Step
	if err := step.UnmarshalVTUnsafe(result.Step); err != nil {
		step = programpb.Step{}
	}
	if t := &replay.transactions[position]; !slices.Contains(abstentionCodes, result.FailureCode) {
		hash := engine.HashTransaction(t.executionHash, step.Completion)
		copy(replay.attestation.Hashes[position*sha256.Size:], hash[:])
		if xxh3.Hash(step.Completion) != t.completionHash {
			p.addMismatch(replay, position, string(t.id), describeMismatch(result, &step))
		}
	}
	replay.unfinishedCount--
	if replay.unfinishedCount == 0 {
		p.config.SendToLeader(&peerpb.Frame{Attestations: []*peerpb.Attestation{&replay.attestation}})
	}
}

func (p *Replayer) addMismatch(replay *entryReplay, position int, id, description string) {
	mismatch := &peerpb.Mismatch{Position: uint32(position), Description: description}
	replay.attestation.Mismatches = append(replay.attestation.Mismatches, mismatch)
	p.config.ReportMismatch(id, description)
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
