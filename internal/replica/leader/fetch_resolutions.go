package leader

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// ResolveRequests proposes those of resolutions whose replies their programs can decode. done gets a refusal or nil for
// each, or a nil slice if the term ends first.
func (l *Leader) ResolveRequests(resolutions []*enginepb.FetchResolution, done func(refusals []*request.Error)) {
	call := &resolutionCall{resolutions: resolutions, refusals: make([]*request.Error, len(resolutions))}
	for index, resolution := range resolutions {
		if check := l.config.State.NewResolutionCheck(resolution); check.Task != nil {
			call.checks = append(call.checks, replyCheck{index, check})
		}
	}
	callScheduler(l, func(s *scheduler, answer func([]*request.Error)) {
		call.done = answer
		s.fetches.checkResolutions(call)
	}, done)
}

// resolutionCall is one call of ResolveRequests.
type resolutionCall struct {
	resolutions []*enginepb.FetchResolution
	checks      []replyCheck
	refusals    []*request.Error
	done        func([]*request.Error)
}

// replyCheck is the task for the resolution at index.
type replyCheck struct {
	index int
	engine.ReplyCheck
}

func (f *fetchScheduler) checkResolutions(call *resolutionCall) {
	unfinishedCount := len(call.checks)
	if unfinishedCount == 0 {
		f.proposeResolutions(call)
		return
	}
	f.uncheckedCalls = append(f.uncheckedCalls, call)
	for _, check := range call.checks {
		f.tasks.Add(check.Deployment, check.Task, func(result *programpb.TaskResult) {
			if fault := engine.FindReplyFault(result); fault != "" {
				call.refusals[check.index] = request.NewError(request.InvalidArgument, "reply: %s", fault)
			}
			unfinishedCount--
			if unfinishedCount == 0 {
				f.uncheckedCalls = slices.DeleteFunc(f.uncheckedCalls, func(other *resolutionCall) bool { return other == call })
				f.proposeResolutions(call)
			}
		})
	}
}

func (f *fetchScheduler) proposeResolutions(call *resolutionCall) {
	byteCount, position := (&enginepb.Entry{FetchResolutions: call.resolutions}).SizeVT(), 0
	entry := f.proposals.reserveEntryWithCallback(byteCount, func(isApplied bool) {
		if !isApplied {
			call.done(nil)
			return
		}
		for index, resolution := range call.resolutions {
			if call.refusals[index] == nil {
				call.refusals[index] = convertResolutionStatus(f.resolutionStatuses[position], resolution)
				position++
			}
		}
		call.done(call.refusals)
	})
	position = len(entry.FetchResolutions)
	for index, resolution := range call.resolutions {
		if call.refusals[index] == nil {
			entry.FetchResolutions = append(entry.FetchResolutions, resolution)
		}
	}
}

func convertResolutionStatus(status engine.ResolutionStatus, resolution *enginepb.FetchResolution) *request.Error {
	refusal := status.DescribeRefusal()
	switch {
	case refusal == "":
		return nil
	case status == engine.ResolutionNotOpen:
		return request.NewError(request.NotFound, "transaction %q %s", resolution.TransactionId, refusal)
	}
	return request.NewError(request.FailedPrecondition, "key %q: transaction %q %s", resolution.IdempotencyKey, resolution.TransactionId, refusal)
}
