package leader

// removeEndedJobs drops the ended jobs of each backlog in which they are the majority. They would otherwise keep
// their memory until the endpoint has a free slot for each.
func (f *fetchScheduler) removeEndedJobs() {
	for _, queue := range f.endpoints {
		if queue.backlog.Len() <= 2*f.jobs.Len() {
			continue
		}
		for range queue.backlog.Len() {
			if job := queue.backlog.Pop(); job.isOperationEnded {
				f.endJob(job)
			} else {
				queue.backlog.Push(job)
			}
		}
	}
}
