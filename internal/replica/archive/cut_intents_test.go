package archive

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/archivepb"
)

// No chunk links the two groups, because a request for an intent travels outside the streams.
func TestCutWithACommitHasItsIntent(t *testing.T) {
	newPoint := func(sequence, intentSequence uint64) *Point {
		return &Point{Sequence: sequence, Streams: []*archivepb.Stream{{}, {IntentSequence: intentSequence}}}
	}
	home, owner := []*Point{newPoint(1, 0), newPoint(2, 7)}, []*Point{newPoint(6, 0), newPoint(7, 0)}
	for index := range owner {
		if cut, expected := FindCut([][]*Point{home, owner[:index+1]}), (Cut{home[index], owner[index]}); !slices.Equal(cut, expected) {
			t.Errorf("the cut is %v, expected %v", cut, expected)
		}
	}
}
