package scheduler

import "time"

// journal/background-budget.md explains these values.
const (
	minBackgroundItems = 16
	maxBackgroundItems = 1024
	backgroundItemStep = 2
	// A backlog that lasts beyond backlogGracePeriod is part of the sustained load. The minimum then grows by
	// minBackgroundItems per second up to maxSustainedItems, so that the backlog cannot grow without bound.
	backlogGracePeriod = 4 * time.Second
	maxSustainedItems  = 160
	// A fetch leads to the rest of its transaction, and a backlog of them ends with their deadlines at the latest.
	// They get fetchSharePercent of the budget, and at least sustainedFetches after fetchGracePeriod.
	fetchSharePercent = 75
	fetchGracePeriod  = 20 * time.Second
	sustainedFetches  = 32
	commitDelayTarget = 2 * time.Millisecond
	// A client waits for the transactions of a wake-up, so it may cause more delay, and has a higher minimum.
	wakeCommitDelayTarget = 4 * time.Millisecond
	MinWakeItems          = 32
	// MaxPredictedWakeItems waiters of a new wake-up are not paced: the predicted step of each adds to the wake budget
	// of its entry.
	MaxPredictedWakeItems = 512
	// WakeWindow stops a wake-up from outrunning workers that are slower than the log.
	WakeWindow = 2048
	// Beyond overloadCommitDelay, only one in overloadWakePeriod entries continues the wake-ups.
	overloadCommitDelay = 15 * time.Millisecond
	overloadWakePeriod  = 4
	// commandsPerTimer scales the timer budget with the size of an entry.
	commandsPerTimer = 16
)

// BackgroundBudget paces mass wake-ups, bursts of timers and backlogs of fetches, so that they use the spare capacity
// only. It grows while entries commit almost as fast as the fastest recent one, and shrinks otherwise.
type BackgroundBudget struct {
	// itemCount is the budget of each kind for one entry.
	itemCount int
	// baseCommitDelay follows the lowest recent time from proposal to application, and excessDelay is how much
	// longer the last entry took.
	baseCommitDelay, excessDelay time.Duration
	entryCount                   int
	// clearTime is when there last was no backlog, and backlogAge is the time from then to the last entry.
	clearTime, backlogAge time.Duration
}

func NewBackgroundBudget(now time.Duration) *BackgroundBudget {
	return &BackgroundBudget{itemCount: minBackgroundItems, baseCommitDelay: time.Second, clearTime: now}
}

// AdaptToDelay is called for each applied entry. HasBacklog covers timers and fetches.
func (b *BackgroundBudget) AdaptToDelay(now, commitDelay time.Duration, hasWakeUps, hasBacklog bool) {
	b.baseCommitDelay = min(commitDelay, b.baseCommitDelay+(commitDelay-b.baseCommitDelay)/1024)
	b.excessDelay = commitDelay - b.baseCommitDelay
	switch {
	case !hasWakeUps && !hasBacklog:
		b.itemCount, b.clearTime = minBackgroundItems, now
	case b.excessDelay <= commitDelayTarget || (hasWakeUps && b.excessDelay <= wakeCommitDelayTarget):
		b.itemCount = min(maxBackgroundItems, b.itemCount+backgroundItemStep)
	default:
		b.itemCount = max(minBackgroundItems, b.itemCount*7/8)
	}
	b.backlogAge = now - b.clearTime
}

// getItemBudget is itemCount, or the minimum that a lasting backlog has reached.
func (b *BackgroundBudget) getItemBudget() int {
	overdueSeconds := int(max(0, b.backlogAge-backlogGracePeriod) / time.Second)
	return max(b.itemCount, min(maxSustainedItems, (1+overdueSeconds)*minBackgroundItems))
}

func (b *BackgroundBudget) GetTimerBudget(commandCount int) int {
	return b.getItemBudget() + commandCount/commandsPerTimer
}

func (b *BackgroundBudget) GetFetchBudget() int {
	if b.backlogAge >= fetchGracePeriod {
		return max(b.itemCount, sustainedFetches)
	}
	return b.itemCount * fetchSharePercent / 100
}

// TakeWakeBudget is called once for each entry. While another group recovers, this one has spare capacity only because
// its transactions wait for that group, and then needs all of it for the burst that follows.
func (b *BackgroundBudget) TakeWakeBudget(busyTransactionCount int, hasRecoveringPeer bool) int {
	b.entryCount++
	switch {
	case (hasRecoveringPeer || b.excessDelay > overloadCommitDelay) && b.entryCount%overloadWakePeriod != 0:
		return 0
	case hasRecoveringPeer:
		b.itemCount = minBackgroundItems
	}
	return max(MinWakeItems, min(b.getItemBudget(), WakeWindow-busyTransactionCount))
}
