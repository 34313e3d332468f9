// Package programtext describes the operations and effects of programs, and the values in them, for people.
package programtext

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

var kindNames = map[keyspace.Kind]string{
	keyspace.Counter: "counter", keyspace.Map: "map", keyspace.Channel: "channel", keyspace.Topic: "topic",
}

// FormatAddressKind returns "counter", "map", "channel" or "topic".
func FormatAddressKind(address []byte) string { return kindNames[keyspace.GetKind(address)] }

// FormatAddress returns the kind, the name and the quoted key of an address.
func FormatAddress(address []byte) string {
	name, keyParts := keyspace.SplitAddress(address)
	return FormatKey(FormatAddressKind(address), name, keyParts)
}

// FormatKey is FormatAddress for the parts of an address.
func FormatKey(kind, name string, keyParts []string) string {
	quoted := make([]string, len(keyParts))
	for index, part := range keyParts {
		quoted[index] = strconv.Quote(part)
	}
	return fmt.Sprintf("%s %s[%s]", kind, name, strings.Join(quoted, ", "))
}

// FormatPayload returns an encoded value as JSON, or in hexadecimal if it is malformed.
func FormatPayload(data []byte) string {
	text, err := payload.ToJSON(data)
	if err != nil {
		return fmt.Sprintf("0x%x", data)
	}
	return string(text)
}

// FormatFilters returns the sender and the attributes of a message or a receiver, each after a space.
func FormatFilters(sender string, attributes []*programpb.Attribute) (text string) {
	if sender != "" {
		text = fmt.Sprintf(" from %q", sender)
	}
	for _, attribute := range attributes {
		text += fmt.Sprintf(" with %s=%q", attribute.Name, attribute.Value)
	}
	return text
}

func convertDuration(microseconds int64) time.Duration {
	return time.Duration(microseconds) * time.Microsecond
}

// FormatOperation returns a noun phrase for what an operation waits for.
func FormatOperation(operation *programpb.Operation) string {
	switch operation.Kind {
	case programpb.OperationKind_OPERATION_KIND_RESERVE:
		return fmt.Sprintf("a reservation of %d on %s", operation.Amount, FormatAddress(operation.Address))
	case programpb.OperationKind_OPERATION_KIND_SELECT:
		var cases []string
		for _, c := range operation.Cases {
			cases = append(cases, "a message on "+FormatAddress(c.Address)+FormatFilters(c.Sender, c.Attributes))
		}
		if operation.Timeout > 0 {
			cases = append(cases, fmt.Sprint("a timeout of ", convertDuration(operation.Timeout)))
		}
		if operation.TimeoutTime > 0 {
			cases = append(cases, "the time "+FormatTime(operation.TimeoutTime))
		}
		return strings.Join(cases, " or ")
	case programpb.OperationKind_OPERATION_KIND_FETCH:
		return fmt.Sprintf("the reply of endpoint %s to %s", operation.Endpoint, httprequest.Format(operation.Body))
	case programpb.OperationKind_OPERATION_KIND_LOCK:
		mode := "a shared"
		if operation.Exclusive {
			mode = "an exclusive"
		}
		if operation.Timeout == 0 {
			return fmt.Sprintf("%s lock on %s", mode, FormatAddress(operation.Address))
		}
		return fmt.Sprintf("%s lock on %s within %v", mode, FormatAddress(operation.Address), convertDuration(operation.Timeout))
	case programpb.OperationKind_OPERATION_KIND_READ:
		return "the value of " + FormatAddress(operation.Address)
	case programpb.OperationKind_OPERATION_KIND_NOW:
		return "the time"
	case programpb.OperationKind_OPERATION_KIND_RANDOM:
		return "a random seed"
	case programpb.OperationKind_OPERATION_KIND_START_ON_ABORT:
		return fmt.Sprintf("the follow-up %s on %s%s", operation.Endpoint, FormatPayload(operation.Body), formatInheritance(operation.Reservations))
	case programpb.OperationKind_OPERATION_KIND_PARENT_ABORT:
		return "the abort of its parent"
	case programpb.OperationKind_OPERATION_KIND_PATCH:
		return fmt.Sprintf("the patch %q", operation.Endpoint)
	}
	return operation.Kind.String()
}

func formatInheritance(reservations []*programpb.Effect) string {
	var text strings.Builder
	for _, kept := range reservations {
		fmt.Fprintf(&text, ", inheriting %d of %s", kept.Delta, FormatAddress(kept.Address))
	}
	return text.String()
}

// FormatEffect returns an imperative phrase for an effect.
func FormatEffect(effect *programpb.Effect) string {
	var text string
	switch effect.Kind {
	case programpb.EffectKind_EFFECT_KIND_ADD:
		return fmt.Sprintf("add %d to %s", effect.Delta, FormatAddress(effect.Address))
	case programpb.EffectKind_EFFECT_KIND_WRITE:
		if len(effect.Value) == 0 {
			return "delete " + FormatAddress(effect.Address)
		}
		return fmt.Sprintf("set %s to %s", FormatAddress(effect.Address), FormatPayload(effect.Value))
	case programpb.EffectKind_EFFECT_KIND_KEEP:
		return fmt.Sprintf("keep %d of %s reserved", effect.Delta, FormatAddress(effect.Address))
	case programpb.EffectKind_EFFECT_KIND_CONTINUE:
		text = fmt.Sprintf("continue with %s on %s", effect.Program, FormatPayload(effect.Value))
		if followUp := new(programpb.Operation); len(effect.FollowUp) > 0 && followUp.UnmarshalVT(effect.FollowUp) == nil {
			text += ", and keep " + FormatOperation(followUp)
		}
		return text
	case programpb.EffectKind_EFFECT_KIND_MESSAGE:
		text = fmt.Sprintf("send %s to %s%s", FormatPayload(effect.Value), FormatAddress(effect.Address), FormatFilters(effect.Sender, effect.Attributes))
	case programpb.EffectKind_EFFECT_KIND_START:
		text = fmt.Sprintf("start %s on %s", effect.Program, FormatPayload(effect.Value))
		for _, label := range effect.Attributes {
			text += fmt.Sprintf(" labeled %q=%q", label.Name, label.Value)
		}
	}
	text += fmt.Sprintf(" with ID %q", effect.Id)
	if effect.Consumers != 0 {
		text += fmt.Sprintf(" for %d consumers", effect.Consumers)
	}
	if effect.Duration != 0 {
		text += fmt.Sprint(", expiring after ", convertDuration(effect.Duration))
	}
	return text
}

// FormatEnding returns a verb phrase for the end of an execution, without its effects.
func FormatEnding(completion *programpb.Completion) string {
	if completion.ErrorCode != "" {
		return fmt.Sprintf("aborts with %s (%s)", completion.ErrorCode, completion.ErrorMessage)
	}
	return "commits with the result " + FormatPayload(completion.Result)
}

// FindDifference returns a verb phrase for each of two completions, at the first part in which they differ.
func FindDifference(first, second *programpb.Completion) (firstText, secondText string) {
	if first.ErrorCode == "" && second.ErrorCode == "" {
		for index := range max(len(first.Effects), len(second.Effects)) {
			if index >= min(len(first.Effects), len(second.Effects)) ||
				!bytes.Equal(wire.Encode(first.Effects[index]), wire.Encode(second.Effects[index])) {
				return formatEffectAt(first, index), formatEffectAt(second, index)
			}
		}
	}
	return FormatEnding(first), FormatEnding(second)
}

func formatEffectAt(completion *programpb.Completion, index int) string {
	if index >= len(completion.Effects) {
		return fmt.Sprintf("has no effect %d", index)
	}
	return fmt.Sprintf("has effect %d: %s", index, FormatEffect(completion.Effects[index]))
}

// FormatChoice describes a recorded answer, or a marker.
func FormatChoice(choice *programpb.Choice) string {
	if choice.SkippedPatch == LookAheadPatch {
		return "the first step of the next stage has exhausted its worker, so the last of this one is repeated without it"
	}
	if choice.SkippedPatch != "" {
		return fmt.Sprintf("the patch %q is skipped, because the transaction had passed it before its migration", choice.SkippedPatch)
	}
	if start := choice.StageStart; start != nil {
		return fmt.Sprintf("stage %d begins%s", start.CommittedStageCount+1, formatInheritance(start.Reservations))
	}
	if rejection := choice.Rejection; rejection != nil {
		return fmt.Sprintf("operation %d (rejection): the message is invalid and was not consumed: %s",
			rejection.Operation, rejection.Reason)
	}
	text := fmt.Sprintf("operation %d (%s): %s", choice.Operation, FormatEnum(choice.Kind), FormatEnum(choice.Status))
	if choice.IsFromOperator {
		text += ", " + FormatOperator(choice)
	}
	if choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK && choice.Number == 0 {
		return text
	}
	switch choice.Kind {
	case programpb.OperationKind_OPERATION_KIND_SELECT:
		if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT {
			return text + " at " + FormatTime(choice.Number)
		}
		return fmt.Sprintf("%s, case %d, message %q%s: %s", text, choice.CaseIndex, choice.MessageId,
			FormatFilters(choice.Sender, choice.Attributes), FormatPayload(choice.Value))
	case programpb.OperationKind_OPERATION_KIND_FETCH:
		head := fmt.Sprintf("HTTP %d %v", choice.Number, httprequest.FromAttributes(choice.Attributes))
		return fmt.Sprintf("%s, %s: %s", text, strings.TrimSpace(head), choice.Value)
	case programpb.OperationKind_OPERATION_KIND_LOCK, programpb.OperationKind_OPERATION_KIND_READ:
		if len(choice.Value) > 0 {
			return text + ", " + FormatPayload(choice.Value)
		} else if choice.Number != 0 {
			return fmt.Sprint(text, ", ", choice.Number)
		}
		return text + ", absent or zero"
	case programpb.OperationKind_OPERATION_KIND_NOW:
		return text + ", " + time.UnixMicro(choice.Number).UTC().Format(time.RFC3339Nano)
	case programpb.OperationKind_OPERATION_KIND_RANDOM:
		return fmt.Sprintf("%s, %x", text, choice.Value)
	case programpb.OperationKind_OPERATION_KIND_PARENT_ABORT:
		var abort programpb.Abort
		if len(choice.Value) == 0 || abort.UnmarshalVTUnsafe(choice.Value) != nil {
			return text + ", none"
		}
		return fmt.Sprintf("%s, transaction %q aborted with %s after %d requests with effects",
			text, abort.TransactionId, abort.ErrorCode, len(abort.SentRequests))
	}
	return text
}

// FormatOperator names the origin of a choice that has IsFromOperator.
func FormatOperator(choice *programpb.Choice) string {
	if choice.Sender == "" {
		return "given by an operator"
	}
	return fmt.Sprintf("given by the operator %q", choice.Sender)
}
