package protocol

import (
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// ReplaceValues returns a copy of record with the result of replace for each message payload, map value and reply.
// It returns a malformed record unchanged.
func ReplaceValues(record []byte, replace func(payload.Recorded) []byte) []byte {
	replaced := make([]byte, 0, len(record))
	var choice programpb.Choice
	for list := record; len(list) > 0; {
		choice = programpb.Choice{}
		encoded, rest, err := CutElement(list)
		if err != nil || choice.UnmarshalVTUnsafe(encoded) != nil {
			return record
		}
		isPayload := choice.Kind != programpb.OperationKind_OPERATION_KIND_RANDOM &&
			choice.Kind != programpb.OperationKind_OPERATION_KIND_PARENT_ABORT
		if len(choice.Value) > 0 && isPayload {
			isReply := choice.Kind == programpb.OperationKind_OPERATION_KIND_FETCH
			choice.Value = replace(payload.Recorded{Data: choice.Value, IsReply: isReply})
		}
		replaced, list = AppendElement(replaced, &choice), rest
	}
	return replaced
}

// ListValues returns the input of task, followed by the distinct values of its record. They alias task.
func ListValues(task *programpb.Task) []payload.Recorded {
	type valueKey struct {
		data    string
		isReply bool
	}
	values, isListed := []payload.Recorded{{Data: task.Input}}, map[valueKey]bool{}
	ReplaceValues(task.Record, func(value payload.Recorded) []byte {
		if key := (valueKey{string(value.Data), value.IsReply}); !isListed[key] {
			values, isListed[key] = append(values, value), true
		}
		return nil
	})
	return values
}
