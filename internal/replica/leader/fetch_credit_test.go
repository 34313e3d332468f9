package leader

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

func TestOnlyResultsEarnCreditForExcessFetches(t *testing.T) {
	for name, test := range map[string]struct {
		backlogCount, capacity int
		hasResult              bool
		expectedCredit         int
	}{
		"large backlog":    {200, 1000, true, 20},
		"small excess":     {103, 1000, true, 3},
		"no excess":        {100, 1000, true, 0},
		"little capacity":  {200, 5, true, 5},
		"no capacity":      {200, -5, true, 0},
		"ended by timeout": {200, 1000, false, 0},
	} {
		queue, otherQueue, f := &endpointQueue{}, &endpointQueue{}, &fetchScheduler{}
		var keys []stateview.FetchKey
		for index := range 10 + test.backlogCount {
			key, job := stateview.FetchKey{Transaction: uint64(index + 1)}, &fetchJob{queue: queue}
			f.jobs.Put(key.GetHash(), key, job)
			if index < 10 {
				job.hasEnded, keys = test.hasResult, append(keys, key)
			} else {
				queue.backlog.Push(job)
				otherQueue.backlog.Push(&fetchJob{queue: otherQueue})
			}
		}
		f.endpoints = []*endpointQueue{queue, otherQueue}
		pacer := excessFetchPacer{fetches: f, maxBackgroundCount: 100, getFreeCapacity: func() int { return test.capacity }}
		pacer.recordResults(keys)
		pacer.grantCredit()
		pacer.grantCredit()
		if queue.backlogCredit != test.expectedCredit || otherQueue.backlogCredit != 0 {
			t.Errorf("%s: the credits are %d and %d, expected %d and 0",
				name, queue.backlogCredit, otherQueue.backlogCredit, test.expectedCredit)
		}
	}
}
