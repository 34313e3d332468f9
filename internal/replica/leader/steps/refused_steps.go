package steps

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// This file holds the transactions whose step waits at a limit of a group. No event tells when it would be admitted, so it is
// executed again.

const (
	refusalRetryInterval = 500 * time.Millisecond
	// While a limit is reached, a tick repeats steps of retryBytesPerTick. Each counts as at least minRetryBytes.
	retryBytesPerTick = 64 << 10
	minRetryBytes     = 8 << 10
)

// Gate applies the limits of the groups. *admission.StepGate implements it.
type Gate interface {
	AdmitsUnchecked(step []byte) bool
	CheckStep(task *programpb.Task, step []byte, done func(*request.Error)) (isAdmitted bool)
	IsLimited() bool
}

type refusedStep struct {
	number    uint64
	byteCount int
	retryTime time.Duration
}

// checkLimits calls queueRun once the gate has admitted the step that run has executed on task.
func (s *Runner) checkLimits(run *Run, task *programpb.Task, isVeryExpensive bool) {
	if s.Gate.AdmitsUnchecked(run.step.Progress) || s.Gate.CheckStep(task, run.step.Progress, func(refusal *request.Error) {
		s.deferredCount--
		switch {
		case run.isOutdated:
			s.abandonRun(run)
		case refusal == nil:
			s.queueRun(run, task.Name, isVeryExpensive)
		case run.isLatest:
			s.refuseRun(run, len(task.Record), refusal.Message)
		}
	}) {
		s.queueRun(run, task.Name, isVeryExpensive)
	} else {
		s.deferredCount++
		s.clearDirect(run)
	}
}

func (s *Runner) refuseRun(run *Run, recordBytes int, refusal string) {
	if s.blockedSteps[run.transaction].Refusal == "" {
		byteCount := max(minRetryBytes, recordBytes+len(run.step.Progress))
		s.refused.Push(refusedStep{run.transaction, byteCount, s.Loop.Now() + refusalRetryInterval})
	}
	s.blockedSteps[run.transaction] = blockedStep{run.deployment, run.recordHash, Blocker{Refusal: refusal}}
	s.removeRun(run)
}

func (s *Runner) repeatRefusedSteps() {
	s.retryDebtBytes = max(0, s.retryDebtBytes-retryBytesPerTick)
	for count := 0; count < maxUnblockedPerTick && s.refused.Len() > 0 && s.refused.Peek().retryTime <= s.Loop.Now(); count++ {
		if s.Gate.IsLimited() && s.retryDebtBytes >= retryBytesPerTick {
			return
		}
		if next := s.refused.Pop(); s.blockedSteps[next.number].Refusal != "" {
			delete(s.blockedSteps, next.number)
			s.DeferStep(next.number)
			if s.Gate.IsLimited() {
				s.retryDebtBytes += next.byteCount
			}
		}
	}
}
