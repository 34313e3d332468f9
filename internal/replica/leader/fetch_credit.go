package leader

import "github.com/gendry-freight/reprise/internal/replica/stateview"

// creditPerResult is above 1, so that the rate of a backlog grows until the group or the endpoint limits it.
const creditPerResult = 2

// excessFetchPacer starts the jobs by which an endpoint's backlog exceeds maxBackgroundCount. The background budget
// grants only spare capacity, which an overloaded group spends on new starts. These jobs use the capacity for paced
// work instead, whose limit is above that of starts, so admission refuses starts before it delays them.
//
// Only results earn credit. An endpoint that fails or hangs therefore gets no further attempts, and causes no refusal.
type excessFetchPacer struct {
	fetches            *fetchScheduler
	maxBackgroundCount int
	// getFreeCapacity is loadMeter.getFreeCapacity.
	getFreeCapacity func() int
	// resultQueues has the endpoint of each result that was applied since the last call of grantCredit.
	resultQueues []*endpointQueue
}

// recordResults precedes fetchScheduler.endOperations.
func (p *excessFetchPacer) recordResults(endedFetches []stateview.FetchKey) {
	if p.fetches.jobs.Len() <= p.maxBackgroundCount {
		return
	}
	for _, key := range endedFetches {
		if job := p.fetches.findJob(key); job != nil && job.hasEnded {
			p.resultQueues = append(p.resultQueues, job.queue)
		}
	}
}

// grantCredit precedes fetchScheduler.startQueuedFetches. Unused credit expires with the next entry.
func (p *excessFetchPacer) grantCredit() {
	if len(p.resultQueues) == 0 {
		return
	}
	capacity := p.getFreeCapacity()
	for _, queue := range p.resultQueues {
		excessCount := queue.backlog.Len() - queue.backlogCredit - p.maxBackgroundCount
		credit := max(0, min(creditPerResult, excessCount, capacity))
		queue.backlogCredit += credit
		capacity -= credit
	}
	p.resultQueues = p.resultQueues[:0]
}
