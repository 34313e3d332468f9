package engine

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// minTimeAfterWait is the least time that a default deadline leaves between the timeout of a wait and the abort.
const minTimeAfterWait = time.Hour

// extendDefaultDeadline lets a deadline that nobody chose count from timeoutTime, if it would cut that wait short.
func (s *State) extendDefaultDeadline(t *Transaction, timeoutTime int64) {
	if !t.HasDefaultDeadline || timeoutTime+minTimeAfterWait.Microseconds() <= t.getDeadline()-s.timerMargin {
		return
	}
	extension := &enginepb.DeadlineExtension{Sequence: s.takeSequence(), PreviousDeadline: t.getDeadline()}
	t.DeadlineExtensions = append(t.DeadlineExtensions, extension)
	s.indexes.extensions.addExtension(t.Number, extension)
	s.deleteDeadline(t)
	// timeoutTime includes the margin.
	t.Duration = timeoutTime + limits.DefaultDeadline.Microseconds() - t.StartTime
	s.indexes.deadlines.Insert(t.getDeadlineEvent())
}
