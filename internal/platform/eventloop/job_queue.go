package eventloop

type job struct {
	run       func() (completion func())
	submitter *Loop
}

// jobQueue implements one platform.Queue.
type jobQueue struct {
	jobs mailbox[job]
	// signal passes the acquired mailbox to runJobs.
	signal chan struct{}
}

func newJobQueue() *jobQueue { return &jobQueue{signal: make(chan struct{}, 1)} }

func (q *jobQueue) submitJob(submitted job) {
	if q.jobs.putItems(submitted) {
		q.signal <- struct{}{}
	}
}

// runJobs returns once done is closed, or instead of starting a job of a stopped loop.
func (q *jobQueue) runJobs(done <-chan struct{}) {
	defer q.jobs.closeQueue()
	for {
		select {
		case <-q.signal:
		case <-done:
			return
		}
		for !q.jobs.releaseIfIdle() {
			for _, next := range q.jobs.takeItems() {
				if next.submitter.IsStopped() {
					return
				}
				if completion := next.run(); completion != nil {
					next.submitter.Dispatch(completion)
				}
			}
		}
	}
}
