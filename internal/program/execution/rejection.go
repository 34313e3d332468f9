package execution

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// maxReasonBytes limits what a rejection adds to the record.
const maxReasonBytes = 256

// rejectionSet holds the messages that an execution has received but does not use.
type rejectionSet struct {
	// isMarked holds the operations whose rejection is in the record. The engine has released their messages, so the
	// program must skip them even if a migration has made them valid.
	isMarked map[uint32]bool
	added    []*programpb.Rejection
	// skippedCount is the number of delivered choices that were rejected. MaxOperations does not count their operations.
	skippedCount int
}

// addMarker ignores the markers of other kinds.
func (r *rejectionSet) addMarker(marker *programpb.Choice) {
	if marker.Rejection == nil {
		return
	}
	if r.isMarked == nil {
		r.isMarked = map[uint32]bool{}
	}
	r.isMarked[marker.Rejection.Operation] = true
}

// hasAcceptedMarkedMessage reports whether record, which continues what e has consumed, marks a message that e has
// accepted. Another deployment has then rejected it, between two migrations.
func (e *Execution) hasAcceptedMarkedMessage(record []byte) bool {
	var later rejectionSet
	visitMarkers(record, later.addMarker)
	for _, rejection := range e.rejections.added {
		delete(later.isMarked, rejection.Operation)
	}
	if len(later.isMarked) == 0 {
		return false
	}
	for id := range e.operations {
		if e.operations[id].answered && later.isMarked[uint32(id)] {
			return true
		}
	}
	return false
}

func (r *rejectionSet) addRejection(operationID uint32, cause error) {
	r.added = append(r.added, &programpb.Rejection{Operation: operationID, Reason: truncateText(cause.Error(), maxReasonBytes)})
}

func (r *rejectionSet) listUnmarked() []*programpb.Rejection {
	r.added = slices.DeleteFunc(r.added, func(rejection *programpb.Rejection) bool { return r.isMarked[rejection.Operation] })
	return r.added
}
