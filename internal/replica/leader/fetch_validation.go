package leader

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// proposeReply proposes a successful reply. If Apply would hold the request for an unusable one, a worker first checks
// that the program can decode it, because a recorded answer is final.
func (f *fetchScheduler) proposeReply(job *fetchJob, result platform.FetchResult) {
	if !job.HoldsUnusableReply || result.Detail != "" {
		f.proposeResult(job, statusOK, result)
		return
	}
	f.tasks.Add(job.Deployment, engine.NewReplyCheck(job.queue.name, result.Body), func(checked *programpb.TaskResult) {
		result.Detail = engine.FindReplyFault(checked)
		f.proposeResult(job, statusOK, result)
	})
}
