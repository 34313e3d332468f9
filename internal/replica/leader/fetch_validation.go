package leader

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// proposeReply proposes a successful reply. If Apply would hold the request for an unusable one, a worker first checks
// that the program can decode it, because a recorded answer is final.
func (f *fetchScheduler) proposeReply(job *fetchJob, result platform.FetchResult) {
	if !job.HoldsUnusableReply || result.Detail != "" {
		f.proposeResult(job, statusOK, result)
	} else {
		f.checkAndProposeReply(job, result)
	}
}

func (f *fetchScheduler) checkAndProposeReply(job *fetchJob, result platform.FetchResult) {
	key := job.GetKey()
	queryState(f.link, func(copier *stateview.Copier) engine.ReplyCheck {
		return copier.GetState().NewReplyCheck(key.Transaction, key.Operation, result.HTTPStatus, result.Body)
	}, func(check engine.ReplyCheck) {
		if check.Task == nil {
			f.endJob(job)
			return
		}
		f.tasks.Add(check.Deployment, check.Task, func(checked *programpb.TaskResult) {
			f.handleCheckedReply(job, result, engine.FindReplyFault(checked))
		})
	})
}

func (f *fetchScheduler) handleCheckedReply(job *fetchJob, result platform.FetchResult, fault string) {
	result.Detail = fault
	f.proposeResult(job, statusOK, result)
}
