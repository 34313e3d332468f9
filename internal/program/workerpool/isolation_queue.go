package workerpool

import (
	"slices"
	"strings"
)

// isolationQueue serves programs in turn, so that the slow tasks of one delay those of another by one job only.
// The zero value is empty.
type isolationQueue struct{ queues []*programQueue }

// programQueue is never empty.
type programQueue struct {
	key  programKey
	jobs []*job
}

type programKey struct {
	executable *executable
	name       string
}

// addJob queues j behind the jobs of its program, or before them if isNext is set.
func (q *isolationQueue) addJob(j *job, isNext bool) {
	key := programKey{j.executable, strings.Clone(j.first.Name)}
	switch index := slices.IndexFunc(q.queues, func(queue *programQueue) bool { return queue.key == key }); {
	case index < 0:
		q.queues = append(q.queues, &programQueue{key, []*job{j}})
	case isNext:
		q.queues[index].jobs = slices.Insert(q.queues[index].jobs, 0, j)
	default:
		q.queues[index].jobs = append(q.queues[index].jobs, j)
	}
}

// takeJob removes jobs until filter returns one. It returns nil if the queue is then empty.
func (q *isolationQueue) takeJob(filter func(*job) *job) (taken *job) {
	for taken == nil && len(q.queues) > 0 {
		queue := q.queues[0]
		q.queues = slices.Delete(q.queues, 0, 1)
		for taken == nil && len(queue.jobs) > 0 {
			taken = filter(queue.jobs[0])
			queue.jobs[0] = nil
			queue.jobs = queue.jobs[1:]
		}
		if len(queue.jobs) > 0 {
			q.queues = append(q.queues, queue)
		}
	}
	return taken
}

// filterJobs replaces each job by the result of filter, and removes it if that is nil.
func (q *isolationQueue) filterJobs(filter func(*job) *job) {
	q.queues = slices.DeleteFunc(q.queues, func(queue *programQueue) bool {
		for i, j := range queue.jobs {
			queue.jobs[i] = filter(j)
		}
		queue.jobs = slices.DeleteFunc(queue.jobs, func(j *job) bool { return j == nil })
		return len(queue.jobs) == 0
	})
}

func (q *isolationQueue) listJobs() (jobs []*job) {
	for _, queue := range q.queues {
		jobs = append(jobs, queue.jobs...)
	}
	return jobs
}

func (q *isolationQueue) countJobs() (jobCount int) {
	for _, queue := range q.queues {
		jobCount += len(queue.jobs)
	}
	return jobCount
}
