package execution

import (
	"fmt"
	"reflect"
	"sync"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

type replyType struct {
	reflect.Type
	decode func(body []byte) error
}

var (
	replyTypesMutex sync.Mutex
	// replyTypes holds the distinct types that are declared for each endpoint name.
	replyTypes = map[string][]replyType{}
)

// DeclareReplyType registers the function with which a fetch from endpoint decodes a new reply as declared.
func DeclareReplyType(endpoint string, declared reflect.Type, decode func(body []byte) error) {
	replyTypesMutex.Lock()
	defer replyTypesMutex.Unlock()
	for _, earlier := range replyTypes[endpoint] {
		if earlier.Type == declared {
			return
		}
	}
	replyTypes[endpoint] = append(replyTypes[endpoint], replyType{declared, decode})
}

// validateReply rejects a body that decodes as none of the endpoint's reply types.
func validateReply(task *programpb.Task, result *programpb.TaskResult) {
	replyTypesMutex.Lock()
	candidates := replyTypes[task.Name]
	replyTypesMutex.Unlock()
	for _, candidate := range candidates {
		err := candidate.decodeReply(task.Input)
		if err == nil {
			result.Rejection = ""
			return
		}
		result.Rejection = truncateMessage(fmt.Sprintf("reply: %v", err))
	}
}

func (t replyType) decodeReply(body []byte) (err error) {
	defer func() {
		if panicValue := recover(); panicValue != nil {
			err = fmt.Errorf(decodingPanicFormat, panicValue)
		}
	}()
	return t.decode(body)
}
