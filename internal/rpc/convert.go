package rpc

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// The functions of this file convert between package request and the API's messages. Results alias the payloads,
// keys and attributes of the arguments.

// ToAPIError returns nil for nil.
func ToAPIError(err *request.Error) *reprisev1.Error {
	if err == nil {
		return nil
	}
	converted := &reprisev1.Error{
		Code: reprisev1.ErrorCode(err.Code), Message: err.Message, LeaderSlot: err.LeaderSlot, CausedAbort: ToOptionalFlag(err.CausedAbort),
		CancellationPending: ToOptionalFlag(err.IsCancellationPending), BeganCancellation: ToOptionalFlag(err.BeganCancellation),
		MayCancelLater: ToOptionalFlag(err.MayCancelLater),
		RefusingGroup:  err.RefusingGroup,
	}
	if err.RetryAfter > 0 {
		converted.RetryAfterMs = new(uint32(min((err.RetryAfter-1).Milliseconds()+1, math.MaxUint32)))
	}
	if err.Scope != request.ScopeWrite {
		converted.Scope = new(reprisev1.OverloadScope(err.Scope))
	}
	if err.ShardMapEpoch != 0 {
		converted.ShardMapEpoch = new(err.ShardMapEpoch)
	}
	if err.Scope == request.ScopeDestination {
		converted.DestinationGroup = new(uint32(err.DestinationGroup))
	}
	return converted
}

// ToOptionalFlag returns nil for false, so that JSON omits the field.
func ToOptionalFlag(isSet bool) *bool {
	if isSet {
		return new(true)
	}
	return nil
}

// FromAPIError is the inverse of ToAPIError.
func FromAPIError(err *reprisev1.Error) *request.Error {
	if err == nil {
		return nil
	}
	return &request.Error{
		Code: request.Code(err.Code), Message: err.Message, LeaderSlot: err.LeaderSlot, CausedAbort: err.GetCausedAbort(),
		IsCancellationPending: err.GetCancellationPending(), BeganCancellation: err.GetBeganCancellation(),
		MayCancelLater: err.GetMayCancelLater(),
		RetryAfter:     time.Duration(err.GetRetryAfterMs()) * time.Millisecond, ShardMapEpoch: err.GetShardMapEpoch(),
		Scope: request.Scope(err.GetScope()), DestinationGroup: int(err.GetDestinationGroup()), RefusingGroup: err.RefusingGroup,
	}
}

// FromStartRequest returns the write of a start.
func FromStartRequest(start *reprisev1.StartRequest) request.Write {
	return request.Write{
		Kind: request.Start, ID: start.GetId(), Name: start.GetProgram(),
		Payload: apipayload.GetParts(start.GetInput()), DurationMs: start.GetDeadlineMs(), Attributes: start.GetLabels(),
	}
}

// FromMessageRequest returns the write of a message. kind is request.Send or request.Publication.
func FromMessageRequest(kind request.WriteKind, message *reprisev1.MessageRequest) request.Write {
	return request.Write{
		Kind: kind, ID: message.GetId(), Name: message.GetName(), Sender: message.GetSender(),
		Key: request.GetMessageKey(message.GetKey(), message.GetRecipient()), Recipient: message.GetRecipient(),
		Payload: apipayload.GetParts(message.GetPayload()), DurationMs: message.GetTtlMs(),
		Attributes: message.GetAttributes(), Consumers: message.GetConsumers(),
	}
}

// FromCancelRequest returns the write of an abort. kind is request.Cancellation or request.Termination.
func FromCancelRequest(kind request.WriteKind, abort *reprisev1.CancelRequest) request.Write {
	return request.Write{Kind: kind, ID: abort.GetId(), Sender: abort.GetSubject()}
}

// FromSubmitRequest returns the writes of batch, in the order of their kinds.
func FromSubmitRequest(batch *reprisev1.SubmitRequest) []request.Write {
	writes := make([]request.Write, 0, len(batch.Starts)+len(batch.Sends)+len(batch.Publications))
	for _, start := range batch.Starts {
		writes = append(writes, FromStartRequest(start))
	}
	for _, message := range batch.Sends {
		writes = append(writes, FromMessageRequest(request.Send, message))
	}
	for _, message := range batch.Publications {
		writes = append(writes, FromMessageRequest(request.Publication, message))
	}
	for _, cancellation := range batch.Cancellations {
		writes = append(writes, FromCancelRequest(request.Cancellation, cancellation))
	}
	for _, termination := range batch.Terminations {
		writes = append(writes, FromCancelRequest(request.Termination, termination))
	}
	return writes
}

const writeKindCount = request.Termination + 1

func countByKind(writes []request.Write) (counts [writeKindCount]int) {
	for index := range writes {
		counts[writes[index].Kind]++
	}
	return counts
}

// newMessages returns count empty messages, with two allocations.
func newMessages[Message any](count int) []*Message {
	storage, messages := make([]Message, count), make([]*Message, count)
	for index := range storage {
		messages[index] = &storage[index]
	}
	return messages
}

func getResultsByKind(response *reprisev1.SubmitResponse) [writeKindCount][]*reprisev1.WriteResult {
	return [...][]*reprisev1.WriteResult{
		response.Starts, response.Sends, response.Publications, response.Cancellations, response.Terminations,
	}
}

// ToSubmitResponse returns the answer to a batch of writes. results has one element per write.
func ToSubmitResponse(writes []request.Write, results []request.WriteResult) *reprisev1.SubmitResponse {
	counts := countByKind(writes)
	response := &reprisev1.SubmitResponse{
		Starts:        newMessages[reprisev1.WriteResult](counts[request.Start]),
		Sends:         newMessages[reprisev1.WriteResult](counts[request.Send]),
		Publications:  newMessages[reprisev1.WriteResult](counts[request.Publication]),
		Cancellations: newMessages[reprisev1.WriteResult](counts[request.Cancellation]),
		Terminations:  newMessages[reprisev1.WriteResult](counts[request.Termination]),
	}
	remaining := getResultsByKind(response)
	for index, result := range results {
		kind := writes[index].Kind
		message := remaining[kind][0]
		remaining[kind] = remaining[kind][1:]
		FillWriteResult(message, result)
	}
	return response
}

// FillWriteResult stores result in the empty message, and returns message.
func FillWriteResult(message *reprisev1.WriteResult, result request.WriteResult) *reprisev1.WriteResult {
	message.Duplicate, message.Expired, message.Error = result.Duplicate, result.Expired, ToAPIError(result.Error)
	message.WasCancelled = ToOptionalFlag(result.WasCancelled)
	return message
}

// FromSubmitResponse is the inverse of ToSubmitResponse. It fails if response lacks the result of a write.
func FromSubmitResponse(writes []request.Write, response *reprisev1.SubmitResponse) ([]request.WriteResult, error) {
	results, remaining := make([]request.WriteResult, len(writes)), getResultsByKind(response)
	for index := range writes {
		kind := writes[index].Kind
		if len(remaining[kind]) == 0 {
			return nil, reprisev1.NewError(Internal, "the node returned fewer results than the %d writes", len(writes))
		}
		message := remaining[kind][0]
		remaining[kind] = remaining[kind][1:]
		results[index] = request.WriteResult{
			Duplicate: message.GetDuplicate(), Expired: message.GetExpired(), Error: FromAPIError(message.GetError()),
			WasCancelled: message.GetWasCancelled(),
		}
	}
	return results, nil
}
