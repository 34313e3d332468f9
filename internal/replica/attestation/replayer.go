package attestation

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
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

// ReplayerConfig holds the dependencies of a Replayer.
type ReplayerConfig struct {
	// Tasks runs the replays. The caller flushes it.
	Tasks *taskqueue.Queue
	// FindTransaction returns an open transaction of the applied state, or nil.
	FindTransaction func(number uint64) *engine.Transaction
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
	runningFetches map[fetchReplayKey]bool
}

// entryReplay is the replay of the transactions that finished in one entry.
type entryReplay struct {
	attestation     peerpb.Attestation
	unfinishedCount int
}

// NewReplayer returns an idle Replayer.
func NewReplayer(config ReplayerConfig) *Replayer {
	return &Replayer{config: config, runningFetches: map[fetchReplayKey]bool{}}
}

func (p *Replayer) isBehind() bool {
	taskCount, byteCount := p.config.Tasks.GetBacklog()
	return p.config.IsBehindLog() || taskCount >= maxReplayTasks || byteCount >= maxReplayBytes
}

// ReplayTransactions attests the transactions that the entry at index asks to replay. state is the state after that
// entry, and stateHash its attested hash.
func (p *Replayer) ReplayTransactions(state State, index, stateHash uint64, transactions []*engine.Transaction) {
	if p.isBehind() {
		return
	}
	replay := &entryReplay{unfinishedCount: len(transactions)}
	replay.attestation.Index, replay.attestation.StateHash = index, stateHash
	replay.attestation.Hashes = make([]byte, len(transactions)*sha256.Size)
	for position, t := range transactions {
		// t is valid only until the next entry is applied, so the callback must not use it.
		executionHash, loggedHash, id := state.HashExecutionOf(t), xxh3.Hash(t.Ending.Completion), strings.Clone(t.Id)
		p.config.Tasks.Add(t.Deployment, t.NewTask(t.Record), func(result *programpb.TaskResult) {
			var step programpb.Step
			if step.UnmarshalVTUnsafe(result.Step) != nil {
				step.Reset()
			}
			if !slices.Contains(abstentionCodes, result.FailureCode) {
				hash := engine.HashTransaction(executionHash, step.Completion)
				copy(replay.attestation.Hashes[position*sha256.Size:], hash[:])
				if xxh3.Hash(step.Completion) != loggedHash {
					p.addMismatch(replay, position, id, describeMismatch(result, &step))
				}
			}
			replay.unfinishedCount--
			if replay.unfinishedCount == 0 {
				p.config.SendToLeader(&peerpb.Frame{Attestations: []*peerpb.Attestation{&replay.attestation}})
			}
		})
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
