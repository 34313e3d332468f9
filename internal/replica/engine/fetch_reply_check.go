package engine

import (
	"bytes"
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

// ReplyCheck is a task for FindReplyFault, which shares no memory with the state. Task is nil if there is nothing to check.
type ReplyCheck struct {
	Deployment uint32
	Task       *programpb.Task
}

// NewReplyCheck returns the check of a successful reply to a pending fetch of the transaction with the given number.
func (s *State) NewReplyCheck(number uint64, operation uint32, httpStatus int, body []byte) ReplyCheck {
	t := s.FindTransaction(number)
	if t == nil || t.FindPending(operation) == nil {
		return ReplyCheck{}
	}
	task := t.NewTask(bytes.Clone(t.Record))
	task.TransactionId, task.Name, task.Input = strings.Clone(t.Id), strings.Clone(t.Program), bytes.Clone(t.Input)
	task.Kind, task.Endpoint = programpb.TaskKind_TASK_KIND_VALIDATE_REPLY, strings.Clone(t.FindPending(operation).Endpoint)
	task.Reply = &programpb.Choice{Operation: operation, Number: int64(httpStatus), Value: body}
	SetBodyRules(task.Reply, s.GetDeployment(t.Deployment).GetManifest().GetProtocolVersion())
	return ReplyCheck{t.Deployment, task}
}

// NewResolutionCheck returns the NewReplyCheck for the reply of resolution.
func (s *State) NewResolutionCheck(resolution *enginepb.FetchResolution) ReplyCheck {
	number, isOpen := s.FindTransactionNumber(resolution.TransactionId)
	if !isOpen || resolution.Action != enginepb.ResolutionAction_RESOLUTION_ACTION_REPLY {
		return ReplyCheck{}
	}
	if pending := s.findFetchByKey(s.FindTransaction(number), resolution.IdempotencyKey); pending != nil {
		return s.NewReplyCheck(number, pending.Id, int(resolution.HttpStatus), resolution.Reply)
	}
	return ReplyCheck{}
}

// FindReplyFault returns why the reply of a NewReplyCheck does not decode. It returns "" if it does, or if the check has
// not run, as in the executable of an earlier SDK.
func FindReplyFault(result *programpb.TaskResult) string {
	if cause, isFault := strings.CutPrefix(result.Rejection, "reply: "); isFault {
		return "the program cannot decode the reply: " + strings.ToValidUTF8(cause, "?")
	}
	return ""
}
