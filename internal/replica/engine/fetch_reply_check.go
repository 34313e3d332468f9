package engine

import (
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// HoldsUnusableReply reports whether pending, a fetch of t, waits for an operator after a lost or unusable reply.
func (t *Transaction) HoldsUnusableReply(pending *enginepb.PendingOperation) bool {
	return !pending.Fetch.IsReadOnly && pending.FetchTimeout == 0 && !t.AllowsAbort()
}

// IsUnusableReply reports whether choice, from the leader, has no usable result of a request that may have been processed.
func IsUnusableReply(choice *programpb.Choice) bool {
	return choice.Status != fetchFailed && (choice.Status != fetchSucceeded || choice.Detail != "")
}

// NewReplyCheck returns the task that decodes body as a reply of endpoint.
func NewReplyCheck(endpoint string, body []byte) *programpb.Task {
	return &programpb.Task{Kind: programpb.TaskKind_TASK_KIND_VALIDATE_REPLY, Name: endpoint, Input: body}
}

// NewResolutionCheck returns the NewReplyCheck for resolution, or nil if that has no reply to a pending request.
func (s *State) NewResolutionCheck(resolution *enginepb.FetchResolution) (deployment uint32, task *programpb.Task) {
	number, isOpen := s.FindTransactionNumber(resolution.TransactionId)
	if !isOpen || resolution.Action != enginepb.ResolutionAction_RESOLUTION_ACTION_REPLY {
		return 0, nil
	}
	t := s.FindTransaction(number)
	if pending := s.findFetchByKey(t, resolution.IdempotencyKey); pending != nil {
		return t.Deployment, NewReplyCheck(pending.Endpoint, resolution.Reply)
	}
	return 0, nil
}

// FindReplyFault returns why the reply of a NewReplyCheck does not decode. It returns "" if it does, or if the check has
// not run, as in the executable of an earlier SDK.
func FindReplyFault(result *programpb.TaskResult) string {
	if cause, isFault := strings.CutPrefix(result.Rejection, "reply: "); isFault {
		return "the program cannot decode the reply: " + strings.ToValidUTF8(cause, "?")
	}
	return ""
}
