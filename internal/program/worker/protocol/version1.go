package protocol

import (
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// ConvertFrameToVersion1 returns a copy of a frame of tasks for a worker of version 1. It returns a malformed frame
// unchanged, for the worker to refuse.
func ConvertFrameToVersion1(frame []byte) []byte {
	converted := append(make([]byte, 0, len(frame)), frame[:HeaderBytes]...)
	var task programpb.Task
	for list := frame[HeaderBytes:]; len(list) > 0; {
		task = programpb.Task{}
		encoded, rest, err := CutElement(list)
		if err != nil || task.UnmarshalVTUnsafe(encoded) != nil {
			return frame
		}
		ConvertTaskToVersion1(&task)
		converted, list = AppendElement(converted, &task), rest
	}
	return FinishFrame(converted)
}

// ConvertTaskToVersion1 reduces each payload of task to its CBOR part, because version 1 has no other.
func ConvertTaskToVersion1(task *programpb.Task) {
	task.Input = payload.Split(task.Input).CBOR
	task.Record = ReplaceValues(task.Record, func(value payload.Recorded) []byte {
		if value.IsReply {
			return value.Data
		}
		return payload.Split(value.Data).CBOR
	})
}
