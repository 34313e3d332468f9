package execution

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
)

const (
	// maxRetainedRequestBytes bounds the requests that the replay of a migration keeps to describe a mismatch.
	maxRetainedRequestBytes = 64 << 10
	maxStackFrames          = 64
)

// requestLog holds the encoded requests of a migration's replay by operation ID, as far as they fit.
type requestLog struct {
	requests  map[uint32][]byte
	byteCount int
	// decodesReply has Operation.decodes_reply of each fetch, which the encoded requests lack.
	decodesReply map[uint32]*bool
}

func (l *requestLog) retainRequest(id uint32, encoded []byte, decodesReply *bool) {
	if decodesReply != nil {
		l.decodesReply[id] = decodesReply
	}
	if l.byteCount+len(encoded) <= maxRetainedRequestBytes {
		l.requests[id] = bytes.Clone(encoded)
		l.byteCount += len(encoded)
	}
}

// findRequest returns an issued operation. Unless hasArguments is set, it has only its ID, kind and digest.
func (e *Execution) findRequest(id uint32) (request *programpb.Operation, hasArguments bool) {
	request = &programpb.Operation{}
	if e.requestLog != nil {
		encoded, exists := e.requestLog.requests[id]
		hasArguments = exists && request.UnmarshalVT(encoded) == nil
		request.DecodesReply = e.requestLog.decodesReply[id]
	}
	request.Id, request.Kind, request.Digest = id, e.operations[id].kind, e.operations[id].digest
	request.FetchId = e.operations[id].fetchID
	return request, hasArguments
}

// describeChangedRequest describes an issued operation that differs from the one that choice answers.
// The record has only the kind and the digest of the latter.
func (e *Execution) describeChangedRequest(choice *programpb.Choice) error {
	request, hasArguments := e.findRequest(choice.Operation)
	recordedKind := programtext.FormatEnum(choice.Kind)
	text := fmt.Sprintf("operation %d (%s) was recorded with other arguments", choice.Operation, recordedKind)
	if request.Kind != choice.Kind {
		text = fmt.Sprintf("operation %d was recorded as %s, not as %s", choice.Operation, recordedKind, programtext.FormatEnum(request.Kind))
	}
	if hasArguments {
		text += "; the program now requests " + programtext.FormatOperation(request)
	}
	return errors.New(text)
}

// formatPanicStack lists the callers of a panic, innermost first, without the frames of the Go runtime and
// of this package. It must be called by a deferred function, while the stack is still in place.
func formatPanicStack() string {
	var text strings.Builder
	var addresses [maxStackFrames]uintptr
	ownPrefix := reflect.TypeFor[Execution]().PkgPath() + "."
	frames := runtime.CallersFrames(addresses[:runtime.Callers(1, addresses[:])])
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		frame, hasMore = frames.Next()
		if frame.Function == ownPrefix+"(*Execution).runProgram" || frame.Function == ownPrefix+"(*Execution).runBranch" {
			break
		}
		if !strings.HasPrefix(frame.Function, "runtime.") && !strings.HasPrefix(frame.Function, ownPrefix) {
			fmt.Fprintf(&text, "\n%s\n\t%s:%d", frame.Function, frame.File, frame.Line)
		}
	}
	return text.String()
}
