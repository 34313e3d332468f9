package attestation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

const (
	// taskCheckDelay is how long a check waits for a follower before it asks the next. The delay doubles up to
	// maxTaskCheckDelay, with which the check of a task that has reached the CPU limit begins.
	taskCheckDelay    = 100 * time.Millisecond
	maxTaskCheckDelay = 3 * time.Second
	// maxRefutations is the number of times that a task fails only on the leader until that counts as a machine fault.
	maxRefutations = 3
	// taskChecksPerTick is the number of checks whose timeout one tick examines.
	taskChecksPerTick = 256
)

// FailureGate holds the result of a task that has failed on the leader until a follower has reproduced the failure.
// Such a result aborts a transaction or rejects a write, and no replay follows it. If the follower succeeds, the leader
// executes the task again. After maxRefutations it reports a machine fault, which moves leadership.
//
// A machine fault of the leader is checked too. It moves leadership only once a follower has executed the task.
type FailureGate struct {
	config    *CollectorConfig
	attesters *attesterSet
	exclusion *exclusionPolicy
	peers     Peers
	tasks     *taskqueue.Queue
	// isMalformed reports whether Apply would abort the transaction for an encoded programpb.Step.
	isMalformed func(step []byte) bool

	// checks is keyed by TaskCheck.Id. timers has each of its keys, and some former ones.
	checks   map[uint64]*taskCheck
	timers   fifo.Queue[uint64]
	lastSlot int
	// oldest is the oldest check that HandleTick has found. It may have ended.
	oldest *taskCheck
}

type taskCheck struct {
	request *peerpb.TaskCheck
	task    taskqueue.HeldTask
	// result is the leader's, and summary its peerpb form.
	result                        *programpb.TaskResult
	summary                       *peerpb.TaskCheckResult
	lastSlot                      int
	delay, dueTime                time.Duration
	startTime, nextWithdrawalTime time.Duration
}

// NewFailureGate returns the gate for one term of a leader, and makes it the Reviewer of tasks.
func NewFailureGate(
	collector *Collector, peers Peers, tasks *taskqueue.Queue, isMalformed func(step []byte) bool,
) *FailureGate {
	g := &FailureGate{
		config: &collector.config, attesters: &collector.attesters, exclusion: collector.exclusion, peers: peers,
		tasks: tasks, isMalformed: isMalformed, checks: map[uint64]*taskCheck{},
	}
	tasks.SetReviewer(g)
	return g
}

func summarizeResult(id uint64, result *programpb.TaskResult) *peerpb.TaskCheckResult {
	summary := &peerpb.TaskCheckResult{
		Id: id, FailureCode: result.FailureCode, IsRejected: result.Rejection != "", StepHash: xxh3.Hash(result.Step),
	}
	if programtext.IsLookAheadFailure(result.FailureMessage) {
		summary.StepHash++ // The failure of one stage does not reproduce that of another.
	}
	return summary
}

// NeedsReview implements taskqueue.Reviewer.
func (g *FailureGate) NeedsReview(result *programpb.TaskResult) bool {
	return result.FailureCode != "" || result.Rejection != "" || g.isMalformed(result.Step)
}

// ReviewResult implements taskqueue.Reviewer.
func (g *FailureGate) ReviewResult(task taskqueue.HeldTask, result *programpb.TaskResult) {
	id, now := g.config.Loop.Random().Uint64(), g.config.Loop.Now()
	task.Encoded = bytes.Clone(task.Encoded)
	check := &taskCheck{
		request: &peerpb.TaskCheck{Id: id, Deployment: task.Deployment, Task: task.Encoded}, task: task,
		result: result, summary: summarizeResult(id, result), lastSlot: g.selectInitialSlot(), delay: taskCheckDelay,
		startTime: now, nextWithdrawalTime: now + taskqueue.WithdrawalInterval,
	}
	if result.FailureCode == abortcode.CPULimit {
		check.delay = maxTaskCheckDelay
	}
	g.checks[id] = check
	g.timers.Push(id)
	g.askNextFollower(check)
}

// selectInitialSlot returns the slot before the next follower that decisions await. A skipped one may have just failed.
func (g *FailureGate) selectInitialSlot() int {
	awaited := g.attesters.getAwaited() &^ (1 << g.config.Self.Slot)
	for slot := g.lastSlot; slot < g.lastSlot+platform.GroupSize; slot++ {
		if awaited.containsSlot((slot + 1) % platform.GroupSize) {
			return slot % platform.GroupSize
		}
	}
	return g.lastSlot
}

func (g *FailureGate) askNextFollower(check *taskCheck) {
	check.dueTime, check.delay = g.config.Loop.Now()+check.delay, min(2*check.delay, maxTaskCheckDelay)
	excluded := g.exclusion.getExcluded(check.task.Deployment)
	for offset := range platform.GroupSize {
		slot := (check.lastSlot + 1 + offset) % platform.GroupSize
		if slot != g.config.Self.Slot && g.config.DescribeMember(slot).isHealthy() && !excluded.containsSlot(slot) {
			check.lastSlot, g.lastSlot = slot, slot
			g.peers.Send(platform.NodeID{Group: g.config.Self.Group, Slot: slot},
				&peerpb.Frame{TaskChecks: []*peerpb.TaskCheck{check.request}})
			return
		}
	}
}

func (g *FailureGate) acceptResult(check *taskCheck) {
	if check.result.FailureCode == taskqueue.CodeMachineFault {
		g.tasks.RetryTask(check.task, errors.New(check.result.FailureMessage))
	} else {
		g.tasks.AcceptResult(check.task, check.result)
	}
}

// CheckProgress returns an error if a failure has waited for longer than timeout.
func (g *FailureGate) CheckProgress(timeout time.Duration) error {
	check := g.oldest
	if check == nil || g.checks[check.request.Id] == nil || g.config.Loop.Now()-check.startTime < timeout {
		return nil
	}
	return fmt.Errorf("%s fails on the leader, and no follower has executed it for %v", check.task.DescribeTask(), timeout)
}

// ReceiveResult handles the answer of the follower in slot.
func (g *FailureGate) ReceiveResult(slot int, received *peerpb.TaskCheckResult) {
	check := g.checks[received.Id]
	if check == nil {
		return
	}
	delete(g.checks, received.Id)
	// The codes may differ, because a runaway step can reach either of two limits first.
	own := check.summary
	isReproduced := (received.FailureCode != "") == (own.FailureCode != "") && received.IsRejected == own.IsRejected &&
		received.StepHash == own.StepHash
	if isReproduced || own.FailureCode == taskqueue.CodeMachineFault {
		g.acceptResult(check)
		return
	}
	var machineFault error
	if check.task.GetRetryCount()+1 >= maxRefutations {
		cause := cmp.Or(check.result.FailureMessage, check.result.Rejection, "the step is malformed")
		machineFault = fmt.Errorf("%w of %s, which succeeds in slot %d: %s",
			platform.ErrMachineFault, check.task.DescribeTask(), slot, cause)
	}
	g.tasks.RetryTask(check.task, machineFault)
}

// HandleTick asks a further follower for each overdue check.
func (g *FailureGate) HandleTick(now time.Duration) {
	for range min(g.timers.Len(), taskChecksPerTick) {
		id := g.timers.Pop()
		switch check := g.checks[id]; {
		case check == nil:
		case g.config.State.GetDeployment(check.task.Deployment).Number == 0:
			delete(g.checks, id)
			g.tasks.RetryTask(check.task, nil)
		case !check.isNeeded(now):
			delete(g.checks, id)
			g.tasks.AcceptResult(check.task, &programpb.TaskResult{FailureCode: taskqueue.CodeWithdrawn})
		default:
			g.timers.Push(id)
			if g.oldest == nil || g.checks[g.oldest.request.Id] == nil || check.startTime < g.oldest.startTime {
				g.oldest = check
			}
			if now >= check.dueTime {
				g.askNextFollower(check)
			}
		}
	}
}

func (c *taskCheck) isNeeded(now time.Duration) bool {
	if now < c.nextWithdrawalTime {
		return true
	}
	c.nextWithdrawalTime = now + taskqueue.WithdrawalInterval
	return c.task.IsNeeded(now - c.startTime)
}

// CheckTask executes a task for the FailureGate of the leader. It stays silent if this machine cannot execute it.
func (p *Replayer) CheckTask(check *peerpb.TaskCheck) {
	id, task := check.Id, &programpb.Task{}
	hasDeployment := p.config.State.GetDeploymentDigest(check.Deployment) != nil
	if p.runningChecks[id] || !hasDeployment || p.isBehind() || task.UnmarshalVTUnsafe(check.Task) != nil {
		return
	}
	p.runningChecks[id] = true
	options := taskqueue.Options{IsSuspect: true, IsNeeded: func(age time.Duration) bool { return age < maxUnneededAge }}
	p.config.Tasks.AddWithOptions(check.Deployment, task, options, func(result *programpb.TaskResult) {
		delete(p.runningChecks, id)
		switch result.FailureCode {
		case taskqueue.CodeDeploymentRemoved, taskqueue.CodeMachineFault, taskqueue.CodeWithdrawn:
		default:
			p.config.SendToLeader(&peerpb.Frame{TaskCheckResults: []*peerpb.TaskCheckResult{summarizeResult(id, result)}})
		}
	})
}
