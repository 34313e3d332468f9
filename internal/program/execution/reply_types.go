package execution

import (
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

type replyType struct {
	reflect.Type
	check func(reply *programpb.Choice) error
}

var (
	replyTypesMutex sync.Mutex
	// replyTypes holds the distinct types that are declared for each endpoint name. Its slices are append-only.
	replyTypes = map[string][]replyType{}
)

// DeclareReplyType registers the function that checks whether a fetch from endpoint can use a new reply as declared.
func DeclareReplyType(endpoint string, declared reflect.Type, check func(reply *programpb.Choice) error) {
	replyTypesMutex.Lock()
	defer replyTypesMutex.Unlock()
	for _, earlier := range replyTypes[endpoint] {
		if earlier.Type == declared {
			return
		}
	}
	replyTypes[endpoint] = append(replyTypes[endpoint], replyType{declared, check})
}

func listReplyTypes(endpoint string) []replyType {
	replyTypesMutex.Lock()
	defer replyTypesMutex.Unlock()
	return replyTypes[endpoint]
}

// NoteReplyType takes the reply type of the FETCH that is the next operation.
func (e *Execution) NoteReplyType(declared reflect.Type) {
	e.requireActive()
	if e.workspace.issuedReplyTypes != nil {
		e.workspace.issuedReplyTypes[uint32(len(e.operations))] = declared
	}
}

// validateReply rejects a reply that its fetch cannot use. Unless every reply type of the endpoint accepts it, a replay
// finds the type of that fetch.
func (r *Runtime) validateReply(task *programpb.Task, result *programpb.TaskResult) {
	candidates := listReplyTypes(task.Endpoint)
	if len(candidates) > 0 && !slices.ContainsFunc(candidates, func(t replyType) bool { return t.checkReply(task.Reply) != nil }) {
		return
	}
	issuedType := r.findReplyType(task)
	for _, candidate := range listReplyTypes(task.Endpoint) {
		if issuedType != nil && candidate.Type != issuedType {
			continue
		}
		if err := candidate.checkReply(task.Reply); err != nil {
			result.Rejection = truncateMessage(fmt.Sprintf("reply: %v", err))
		}
	}
}

// findReplyType returns nil if the replay does not issue the fetch that task.Reply answers.
func (r *Runtime) findReplyType(task *programpb.Task) reflect.Type {
	r.workspace.issuedReplyTypes = map[uint32]reflect.Type{}
	defer func() { r.workspace.issuedReplyTypes = nil }()
	r.executeStep(task, &programpb.TaskResult{})
	return r.workspace.issuedReplyTypes[task.Reply.Operation]
}

func (t replyType) checkReply(reply *programpb.Choice) (err error) {
	defer func() {
		if panicValue := recover(); panicValue != nil {
			err = fmt.Errorf(decodingPanicFormat, panicValue)
		}
	}()
	return t.check(reply)
}
