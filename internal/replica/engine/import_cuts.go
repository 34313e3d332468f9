package engine

import (
	"cmp"
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// cutIndex derives the cut of a cancellation from its time, for the format versions that export no cuts. They have no moves, so
// a group has accepted all messages of its keys.
type cutIndex struct {
	shared *core.Shared
	// Once isSorted is set, each row has the highest sequences up to its time.
	rows     []acceptedMessage
	isSorted bool
}

type acceptedMessage struct {
	acceptTime                    int64
	sequence, publicationSequence uint64
}

// addMessages must precede findCut.
func (x *cutIndex) addMessages(rows []*exportpb.Message) {
	for _, row := range rows {
		if !progress.IsTopic(row.Address) {
			x.rows = append(x.rows, acceptedMessage{acceptTime: row.AcceptTime, sequence: row.Sequence})
		} else if x.shared.GetOwner(row.Address) == x.shared.Group {
			x.rows = append(x.rows, acceptedMessage{acceptTime: row.AcceptTime, publicationSequence: row.PublicationSequence})
		}
	}
}

// findCut returns the least cut that follows every message up to time. The timer clock of the messages is not ahead of the log
// time, so time may be on either.
func (x *cutIndex) findCut(time int64) *enginepb.GroupCut {
	if !x.isSorted {
		slices.SortFunc(x.rows, func(a, b acceptedMessage) int { return cmp.Compare(a.acceptTime, b.acceptTime) })
		for i := 1; i < len(x.rows); i++ {
			row, previous := &x.rows[i], x.rows[i-1]
			row.sequence, row.publicationSequence = max(row.sequence, previous.sequence), max(row.publicationSequence, previous.publicationSequence)
		}
		x.isSorted = true
	}
	var last acceptedMessage
	if count := sort.Search(len(x.rows), func(i int) bool { return x.rows[i].acceptTime > time }); count > 0 {
		last = x.rows[count-1]
	}
	cut := x.shared.NewCut()
	cut.Sequence, cut.PublicationSequence = last.sequence, last.publicationSequence
	return cut
}
