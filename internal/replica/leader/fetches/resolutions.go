package fetches

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// heldRequests counts the requests that wait for an operator. They have no job.
type heldRequests struct {
	// isFromRestore has an element for each request.
	isFromRestore map[stateview.FetchKey]bool
	restoredCount int
}

func (h *heldRequests) addRequest(fetch *stateview.Fetch) {
	h.removeRequest(fetch.GetKey())
	if h.isFromRestore == nil {
		h.isFromRestore = map[stateview.FetchKey]bool{}
	}
	h.isFromRestore[fetch.GetKey()] = fetch.IsHeldByRestore
	if fetch.IsHeldByRestore {
		h.restoredCount++
	}
}

func (h *heldRequests) removeRequest(key stateview.FetchKey) {
	if h.isFromRestore[key] {
		h.restoredCount--
	}
	delete(h.isFromRestore, key)
}

// CountHeldRequests counts the requests that a restore holds, and those that are held for a lost or unusable reply.
func (f *Scheduler) CountHeldRequests() (restoredCount, lostReplyCount int) {
	return f.held.restoredCount, len(f.held.isFromRestore) - f.held.restoredCount
}

// NewResolutionCall runs on the state stage.
func NewResolutionCall(state *engine.State, resolutions []*enginepb.FetchResolution) *resolutionCall {
	call := &resolutionCall{resolutions: resolutions, refusals: make([]*request.Error, len(resolutions))}
	for index, resolution := range resolutions {
		if check := state.NewResolutionCheck(resolution); check.Task != nil {
			call.checks = append(call.checks, replyCheck{index, check})
		}
	}
	return call
}

// resolutionCall holds an operator's answers to waiting requests.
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

// ResolveRequests proposes the resolutions of call whose replies their programs can decode. done gets a refusal or nil
// for each, or a nil slice if the term ends first.
func (f *Scheduler) ResolveRequests(call *resolutionCall, done func(refusals []*request.Error)) {
	call.done = done
	unfinishedCount := len(call.checks)
	if unfinishedCount == 0 {
		f.proposeResolutions(call)
		return
	}
	f.uncheckedCalls = append(f.uncheckedCalls, call)
	for _, check := range call.checks {
		f.Tasks.Add(check.Deployment, check.Task, func(result *programpb.TaskResult) {
			if fault := check.FindFault(result); fault != "" {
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

func (f *Scheduler) proposeResolutions(call *resolutionCall) {
	byteCount, position := (&enginepb.Entry{FetchResolutions: call.resolutions}).SizeVT(), 0
	entry := f.Proposals.ReserveEntryWithCallback(byteCount, func(isApplied bool) {
		if !isApplied {
			call.done(nil)
			return
		}
		for index, resolution := range call.resolutions {
			if call.refusals[index] == nil {
				call.refusals[index] = f.convertResolutionStatus(f.resolutionStatuses[position], resolution)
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

func (f *Scheduler) convertResolutionStatus(status engine.ResolutionStatus, resolution *enginepb.FetchResolution) *request.Error {
	refusal := status.DescribeRefusal()
	switch {
	case refusal == "":
		return nil
	case status == engine.ResolutionFrozen:
		return request.NewRedirect(f.State.ShardMap.GetEpoch(), "transaction %q %s", resolution.TransactionId, refusal)
	case status == engine.ResolutionNotOpen:
		return request.NewError(request.NotFound, "transaction %q %s", resolution.TransactionId, refusal)
	}
	return request.NewError(request.FailedPrecondition, "key %q: transaction %q %s", resolution.IdempotencyKey, resolution.TransactionId, refusal)
}
