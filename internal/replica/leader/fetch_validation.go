package leader

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// proposeReply proposes a successful reply. A recorded answer is final, so a worker first checks it if Apply would hold
// the request for an unusable one, or if only the reply type can tell a result from the description of a job.
func (f *fetchScheduler) proposeReply(job *fetchJob, result platform.FetchResult) {
	if !job.HoldsUnusableReply && result.HTTPStatus != httpstatus.Accepted || result.Detail != "" {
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
			f.handleCheckedReply(job, result, checked)
		})
	})
}

func (f *fetchScheduler) handleCheckedReply(job *fetchJob, result platform.FetchResult, checked *programpb.TaskResult) {
	result.Detail = engine.FindReplyFault(checked)
	fault := cmp.Or(result.Detail, checked.FailureCode)
	if fault == "" || result.HTTPStatus != httpstatus.Accepted || job.isOperationEnded {
		f.proposeResult(job, statusOK, result)
		return
	}
	f.handleLostReply(job, platform.FetchResult{Status: platform.FetchLost, Detail: "no final reply: the status is 202, and " + fault})
}
