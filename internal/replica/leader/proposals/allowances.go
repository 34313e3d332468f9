package proposals

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// The leader does not know how many timers an entry will find due. Each may therefore fire minControlAllowance without a
// grant, and one more for every commandsPerTimer commands. That is up to 12,000 per second. Timers that are late by
// timerBacklogAge are a backlog, which the scheduler paces, and get only minBacklogTimerCount without a grant.
const (
	minControlAllowance  = 16
	commandsPerTimer     = 16
	timerBacklogAge      = 20 * time.Millisecond
	minBacklogTimerCount = 4
)

// Allowances passes the scheduler's grants to Apply, for the work that waits in the replicated state.
type Allowances struct {
	timers, wakeUps *scheduler.Allowance
	hasTimerBacklog bool
	// unapplied has one element for each unapplied entry.
	unapplied fifo.Queue[takenSlots]
}

type takenSlots struct{ timerCount, wakeUpCount int }

// NewAllowances returns Allowances without grants.
func NewAllowances(s *scheduler.Scheduler) *Allowances {
	return &Allowances{
		timers: s.NewAllowance(scheduler.ClassControl, 1), wakeUps: s.NewAllowance(scheduler.ClassBacklog, engine.BacklogTurnAllowance),
	}
}

// UpdateDemand precedes each Dispatch. It asks for slots for the work that the last entry has left.
func (a *Allowances) UpdateDemand(state *stateview.Summary) {
	a.timers.SetDemand(state.HasDueTimer(state.Time, 0))
	a.hasTimerBacklog = state.HasDueTimer(state.Time-timerBacklogAge.Microseconds(), -timerBacklogAge.Microseconds())
	a.wakeUps.SetDemand(state.HasBacklog)
}

// GetActiveCount returns the number of granted slots that are not yet applied.
func (a *Allowances) GetActiveCount() int {
	return a.timers.GetActiveCount() + a.wakeUps.GetActiveCount()
}

func (a *Allowances) hasGrants() bool {
	return a.timers.GetGrantedCount()+a.wakeUps.GetGrantedCount() > 0
}

// fillEntry keeps a larger BacklogAllowance that the entry's predicted steps need.
func (a *Allowances) fillEntry(entry *enginepb.Entry, commandCount int) {
	freeCount := minControlAllowance + commandCount/commandsPerTimer
	if a.hasTimerBacklog {
		freeCount = minBacklogTimerCount
	}
	entry.ControlAllowance = uint32(freeCount + a.timers.GetGrantedCount())
	entry.BacklogAllowance = max(entry.BacklogAllowance, uint32(a.wakeUps.GetGrantedCount()))
}

func (a *Allowances) handleProposed() {
	a.unapplied.Push(takenSlots{a.timers.TakeSlots(), a.wakeUps.TakeSlots()})
}

func (a *Allowances) handleApplied() {
	taken := a.unapplied.Pop()
	a.timers.ReleaseSlots(taken.timerCount)
	a.wakeUps.ReleaseSlots(taken.wakeUpCount)
}
