package archive

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/archivepb"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestFindCutEqualsAnExhaustiveSearch(t *testing.T) {
	const groupCount = 3
	for seed := range uint64(2000) {
		random, states, points := rand.New(rand.NewPCG(seed, 0)), make([]*Point, groupCount), make([][]*Point, groupCount)
		for group := range states {
			states[group] = &Point{Streams: []*archivepb.Stream{{}, {}, {}}}
			points[group] = []*Point{proto.CloneOf(states[group])}
		}
		for range 80 {
			group, peer := random.IntN(groupCount), random.IntN(groupCount)
			switch own, other := states[group].Streams[peer], states[peer].Streams[group]; random.IntN(4) {
			case 0:
				own.LastSent++
			case 1:
				own.LastReceived = other.LastSent
			case 2:
				own.LastAcknowledged = other.LastReceived
			default:
				points[group] = append(points[group], proto.CloneOf(states[group]))
			}
		}
		var expected []*Point
		for _, first := range points[0] {
			for _, second := range points[1] {
				for _, third := range points[2] {
					if candidate := []*Point{first, second, third}; isConsistent(candidate) {
						expected = candidate
					}
				}
			}
		}
		if cut := FindCut(points); !slices.Equal(cut, Cut(expected)) {
			t.Fatalf("seed %d: the cut is %v, expected %v", seed, cut, expected)
		}
	}
}

func isConsistent(cut []*Point) bool {
	for from, sender := range cut {
		for to, sent := range sender.GetStreams() {
			if cut[to] == nil {
				continue
			}
			if received := cut[to].Streams[from].LastReceived; received < sent.LastAcknowledged || received > sent.LastSent {
				return false
			}
		}
	}
	return true
}

func TestReinitializedGroupDoesNotContinueTheArchivedLog(t *testing.T) {
	group := Timeline{&simulation.ObjectStore{}, "cluster"}.GetGroup(0)
	tail := &Header{Sequence: 1, FirstIndex: 10, LastIndex: 10, LastPoint: &Point{Index: 10, Time: 100}}
	testkit.RequireNoError(t, group.createSegment(tail, [][]byte{[]byte("original")}))
	findTail := func(own *Point, entry string) error {
		writer := logWriter{Group: group, readLog: func(_, _, _ uint64) ([][]byte, error) { return [][]byte{[]byte(entry)}, nil }}
		_, err := writer.findTail(appendRequest{points: []*Point{own}})
		return err
	}
	requireError := func(description string, err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Errorf("%s has the error %v, expected %v", description, err, expected)
		}
	}
	requireError("node init", group.CheckUnused(), ErrUsed)
	requireError("a lagging replica", findTail(&Point{Index: 5, Time: 50}, "original"), nil)
	requireError("a current replica", findTail(&Point{Index: 20, Time: 200}, "original"), nil)
	requireError("a shorter new log", findTail(&Point{Index: 5, Time: 200}, "other"), ErrLostState)
	requireError("a longer new log", findTail(&Point{Index: 20, Time: 200}, "other"), ErrLostState)
	testkit.RequireNoError(t, group.sealLog("successor"))
	requireError("a sealed log", findTail(&Point{Index: 20, Time: 200}, "original"), ErrSealed)
	requireError("an upload after the seal", group.createSegment(&Header{Sequence: 2}, nil), fs.ErrExist)
}
