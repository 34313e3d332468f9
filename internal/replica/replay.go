package replica

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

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
	maxReplayEntryLag = 64
	maxReplayTasks    = 32_768
	maxReplayBytes    = 64 << 20

	mismatchAlarmDuration = 10 * time.Minute
)

// abstentionCodes are the failures that are no evidence of another path. A step that was near a resource limit on the
// leader may exceed it here.
var abstentionCodes = []string{
	abortcode.CPULimit, abortcode.MemoryLimit, taskqueue.CodeDeploymentRemoved, taskqueue.CodeMachineFault,
}

// replayer executes finished transactions again from their committed records, and attests the result to the
// leader. Apply never waits for it.
type replayer struct {
	*Replica
	tasks   *taskqueue.Queue
	fetches fetchReplayer
}

// entryReplay is the replay of the transactions that finished in one entry.
type entryReplay struct {
	attestation     peerpb.Attestation
	unfinishedCount int
}

func (p *replayer) attachReplica(r *Replica) {
	p.Replica, p.tasks = r, r.newTaskQueue(0)
	p.tasks.EnableDropping()
	p.fetches = fetchReplayer{
		tasks: p.tasks, running: map[fetchReplayKey]bool{},
		findTransaction: func(number uint64) *engine.Transaction {
			if r.stopped || r.state == nil || r.monitor.failedIndex != 0 {
				return nil
			}
			return r.state.FindTransaction(number)
		},
		sendToLeader:   func(frame *peerpb.Frame) { r.peers.SendToLeader(r.config.Self.Group, frame) },
		reportMismatch: p.reportMismatch,
	}
}

func (p *replayer) isBehind() bool {
	taskCount, byteCount := p.tasks.GetBacklog()
	return p.consensus.GetStatus().CommitIndex > p.appliedIndex+maxReplayEntryLag ||
		taskCount >= maxReplayTasks || byteCount >= maxReplayBytes
}

func (p *replayer) replayTransactions(index, stateHash uint64, transactions []*engine.Transaction) {
	if p.isBehind() {
		return
	}
	replay := &entryReplay{unfinishedCount: len(transactions)}
	replay.attestation.Index, replay.attestation.StateHash = index, stateHash
	replay.attestation.Hashes = make([]byte, len(transactions)*sha256.Size)
	for position, t := range transactions {
		executionHash, loggedHash, id := p.state.HashExecutionOf(t), xxh3.Hash(t.Ending.Completion), strings.Clone(t.Id)
		p.tasks.Add(t.Deployment, t.NewTask(t.Record), func(result *programpb.TaskResult) {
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
				p.peers.SendToLeader(p.config.Self.Group, &peerpb.Frame{Attestations: []*peerpb.Attestation{&replay.attestation}})
			}
		})
	}
}

func (p *replayer) addMismatch(replay *entryReplay, position int, id, description string) {
	replay.attestation.Mismatches = append(replay.attestation.Mismatches, &peerpb.Mismatch{Position: uint32(position), Description: description})
	p.reportMismatch(id, description)
}

func (p *replayer) reportMismatch(id, description string) {
	p.recordMismatch()
	p.raiseAlarm(alarmMismatch, mismatchAlarmDuration, fmt.Sprintf("the replay of transaction %q differs from the log: %s", id, description))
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
		return fmt.Sprintf("every choice matches, but the program aborts with %s: %s", completion.ErrorCode, completion.ErrorMessage)
	default:
		return "every choice matches, but the program commits with other effects or another result"
	}
}
