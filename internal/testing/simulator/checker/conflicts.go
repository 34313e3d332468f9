package checker

import (
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// startContent is what two starts of one ID must have in common to be the same request.
type startContent struct {
	program string
	input   []byte
}

func (s startContent) differsFrom(other startContent) bool {
	return s.program != other.program || !payload.Equal(s.input, other.input)
}

func listStartEffects(completion *programpb.Completion) []*programpb.Effect {
	return slices.DeleteFunc(slices.Clone(completion.Effects), func(effect *programpb.Effect) bool {
		return effect.Kind != programpb.EffectKind_EFFECT_KIND_START
	})
}

// bindContent is called for the start of t, and for each commit of a parent that starts t. All must agree.
func (t *transaction) bindContent(content startContent) {
	if t.content != nil && t.content.differsFrom(content) {
		Fail(CheckConflict, "a committed transaction starts %q, but that ID has another program or input", t.id)
	}
	t.content = &content
}

// addAttemptedStarts notes the starts of a logged completion, which may not commit.
func (c *Checker) addAttemptedStarts(encodedCompletion []byte) {
	var completion programpb.Completion
	decodeMessage(encodedCompletion, &completion)
	for _, effect := range listStartEffects(&completion) {
		child := c.getTransaction(effect.Id)
		child.attemptedContents = append(child.attemptedContents, startContent{effect.Program, effect.Value})
	}
}

// commitStarts is called when parent commits.
func (c *Checker) commitStarts(parent *transaction, completion *programpb.Completion) {
	for _, effect := range listStartEffects(completion) {
		c.requestedStarts = append(c.requestedStarts, effect)
		if isInvalidStart(effect) {
			Fail(CheckConflict, "transaction %q commits with a start of the unknown program %q", parent.id, effect.Program)
		}
		child := c.getTransaction(effect.Id)
		if child.content != nil {
			c.countEvent("identical start by a transaction")
		}
		child.bindContent(startContent{effect.Program, effect.Value})
	}
}

func isInvalidStart(effect *programpb.Effect) bool { return effect.Program != script.ProgramName }

// isConflictingStart reports whether the ID of a start has other content, or another parent may have reserved it.
func (c *Checker) isConflictingStart(effect *programpb.Effect) bool {
	child, content := c.getTransaction(effect.Id), startContent{effect.Program, effect.Value}
	return (child.content != nil && child.content.differsFrom(content)) ||
		slices.ContainsFunc(child.attemptedContents, content.differsFrom)
}

// checkRepeatedWrites checks the results of starts and messages against the content that the log has for their IDs.
func (c *Checker) checkRepeatedWrites(request *reprisev1.SubmitRequest, writes []*writeState, results []*reprisev1.WriteResult) {
	for index, start := range request.Starts {
		c.checkRepeatedStart(start, results[index])
	}
	for messageIndex, message := range slices.Concat(request.Sends, request.Publications) {
		index := len(request.Starts) + messageIndex
		c.checkRepeatedMessage(writes[index].key, message, results[index])
	}
}

func (c *Checker) checkRepeatedStart(request *reprisev1.StartRequest, result *reprisev1.WriteResult) {
	logged := c.getTransaction(request.Id).content
	differs := logged != nil && logged.differsFrom(startContent{request.Program, apipayload.GetBytes(request.Input)})
	checkRepetition(request.Id, result, differs)
}

func (c *Checker) checkRepeatedMessage(key writeKey, request *reprisev1.MessageRequest, result *reprisev1.WriteResult) {
	if result.Error.GetCode() == reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION && request.Recipient != "" {
		c.countEvent("message to an ended recipient")
		if !c.mayHaveEnded(c.getTransaction(request.Recipient)) {
			Fail(CheckReply, "message %q is refused, although its recipient %q has not ended", request.Id, request.Recipient)
		}
		if c.messages.byKey[key] != nil {
			Fail(CheckReply, "message %q is refused because its recipient has ended, expected a duplicate", request.Id)
		}
	}
	logged := c.messages.byKey[key]
	differs := logged != nil && (!payload.Equal(logged.content.Payload, apipayload.GetBytes(request.Payload)) ||
		getAttribute(logged.content, script.LabelAttribute) != request.Attributes[script.LabelAttribute])
	checkRepetition(request.Id, result, differs)
}

func checkRepetition(id string, result *reprisev1.WriteResult, differs bool) {
	isConflict := result.Error.GetCode() == reprisev1.ErrorCode_ERROR_CODE_CONFLICT
	if (isConflict && !differs) || (result.Duplicate && !result.Expired && differs) {
		Fail(CheckConflict, "the write %q has the result {%v}, but differs from the log = %t", id, result, differs)
	}
}
