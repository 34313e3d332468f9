package archive

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/archivepb"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// shardMaps is indexed by epoch. The cluster adds group 2, moves shards, removes group 1 and moves shards again.
var shardMaps = []struct {
	groupCount    int
	removedGroups []uint32
}{{2, nil}, {3, nil}, {3, nil}, {3, []uint32{1}}, {3, []uint32{1}}}

func setShardMap(point *Point, epoch uint64) {
	point.ShardMapEpoch, point.RemovedGroups = epoch, shardMaps[epoch].removedGroups
	for len(point.Streams) < shardMaps[epoch].groupCount {
		point.Streams = append(point.Streams, &archivepb.Stream{})
	}
}

// drawResize returns the archived points of each group. Some groups lack the end of their logs.
func drawResize(random *rand.Rand) [][]*Point {
	states, points := []*Point{{}, {}, {}}, make([][]*Point, 3)
	addPoint := func(group int) {
		states[group].Index++
		states[group].Time, states[group].LastClaimIndex = 1, states[group].Index
		points[group] = append(points[group], proto.CloneOf(states[group]))
	}
	for group, state := range states {
		setShardMap(state, 0)
		addPoint(group)
	}
	for range 200 {
		group, peer := random.IntN(3), random.IntN(3)
		own, other := states[group], states[peer]
		switch action := random.IntN(12); {
		case action < 3:
			addPoint(group)
		case action == 3 && group == 0 && int(own.ShardMapEpoch) < len(shardMaps)-1:
			setShardMap(own, own.ShardMapEpoch+1)
		case other.ShardMapEpoch > own.ShardMapEpoch: // A decision precedes every message under its map.
			setShardMap(own, other.ShardMapEpoch)
		case !HasGroup(own, group) || !HasGroup(own, peer) || !HasGroup(other, group) || !HasGroup(other, peer):
		case action < 7:
			own.Streams[peer].LastSent++
		case action < 10:
			own.Streams[peer].LastReceived = other.Streams[group].LastSent
		default:
			own.Streams[peer].LastAcknowledged = other.Streams[group].LastReceived
		}
	}
	for group := range points {
		points[group] = points[group][:max(1, len(points[group])-max(0, random.IntN(30)-15))]
	}
	return points
}

// searchCutExhaustively relies on group 0 being in every map.
func searchCutExhaustively(points [][]*Point) (latest Cut) {
	for _, first := range points[0] {
		for _, second := range points[1] {
			for _, third := range points[2] {
				candidate := Cut{first, second, third}[:len(first.Streams)]
				for _, group := range first.RemovedGroups {
					candidate[group] = nil
				}
				hasOtherMap := func(point *Point) bool { return point != nil && point.ShardMapEpoch != first.ShardMapEpoch }
				if !slices.ContainsFunc(candidate, hasOtherMap) && isConsistent(candidate) {
					latest = candidate
				}
			}
		}
	}
	return latest
}

func storePoints(t *testing.T, group Group, points []*Point) {
	testkit.RequireNoError(t, group.createSnapshot(&Snapshot{Number: 1, Point: &Point{}, FormatVersion: formatversion.Latest, InitialGroupCount: 2}))
	for _, point := range points {
		header := &Header{Sequence: point.Index, FirstIndex: point.Index, LastIndex: point.Index, Points: []*Point{point}, LastPoint: point}
		testkit.RequireNoError(t, errors.Join(group.createSegment(header, nil), group.confirmSegment(header, false)))
	}
}

func TestLeadersAndRestoresFindTheLatestCutOfAResize(t *testing.T) {
	countsByEpoch := make([]int, len(shardMaps))
	for seed := range uint64(400) {
		random, timeline := rand.New(rand.NewPCG(seed, 0)), Timeline{&simulation.ObjectStore{}, "cluster"}
		points := drawResize(random)
		expected := searchCutExhaustively(points)
		countsByEpoch[expected[0].ShardMapEpoch]++
		tracker := cutTracker{}
		for _, group := range random.Perm(len(points)) {
			storePoints(t, timeline.GetGroup(group), points[group])
			for chunk := range slices.Chunk(points[group], 3) {
				tracker.addPoints(group, chunk, 0)
			}
		}
		if cut := FindCut(points); !slices.Equal(cut, expected) || tracker.own != expected[0] {
			t.Fatalf("seed %d: the cut is %v and group 0 has %v, expected %v", seed, cut, tracker.own, expected)
		}
		selection, err := SelectCut(timeline.Store, Target{ClusterID: "cluster.restored-plan", SourceID: "cluster"})
		testkit.RequireNoError(t, err)
		isEqual := func(group GroupSelection, point *Point) bool { return proto.Equal(group.Point, point) }
		if !slices.EqualFunc(selection.Groups, expected, isEqual) || selection.LossCause != "" || selection.InitialGroupCount != 2 {
			t.Fatalf("seed %d: a restore selects %+v, expected an exact one of %v", seed, selection, expected)
		}
	}
	if slices.Contains(countsByEpoch, 0) {
		t.Errorf("the numbers of cuts by epoch are %v, expected no zero", countsByEpoch)
	}
}

func TestLostAddedGroupDoesNotSelectTheCutBeforeItsAddition(t *testing.T) {
	timeline, before, after := Timeline{&simulation.ObjectStore{}, "cluster"}, &Point{Index: 1, Time: 1}, &Point{Index: 2, Time: 2}
	setShardMap(before, 0)
	setShardMap(after, 1)
	for number := range 2 {
		group := timeline.GetGroup(number)
		storePoints(t, group, []*Point{before, after})
		testkit.RequireNoError(t, group.createSegment(&Header{Sequence: 3, FirstIndex: 3, LastIndex: 3, LastPoint: after, StoredIndexes: []uint64{2, 2, 2}}, nil))
	}
	const expectedText = "cluster-cluster/group-2/log lacks"
	target := Target{ClusterID: "cluster.restored-plan", SourceID: "cluster"}
	if selection, err := SelectCut(timeline.Store, target); err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("a restore selects %+v with the error %v, expected an error with %q", selection, err, expectedText)
	}
	target.Time = after.Time
	if selection, err := SelectCut(timeline.Store, target); err != nil || selection.HasAllRequests || !strings.Contains(selection.LossCause, expectedText) {
		t.Errorf("a restore to a time selects %+v with the error %v, expected a LossCause with %q", selection, err, expectedText)
	}
}

func TestGroupOutsideTheShardMapWaitsForNoCut(t *testing.T) {
	for group, epoch := range map[int]uint64{2: 0, 1: 3} {
		tracker, point := cutTracker{self: group}, &Point{Index: 7}
		setShardMap(point, epoch)
		tracker.addPoints(group, []*Point{point}, 0)
		if tracker.own != point || tracker.getStallDuration(bypassDelay) != 0 {
			t.Errorf("group %d has the point %v and a stall of %v, expected %v and none", group, tracker.own, tracker.getStallDuration(bypassDelay), point)
		}
	}
}

func TestAddedGroupDoesNotBeginInASealedTimeline(t *testing.T) {
	timeline := Timeline{&simulation.ObjectStore{}, "cluster"}
	storePoints(t, timeline.GetGroup(0), []*Point{{Index: 1}})
	testkit.RequireNoError(t, Seal(timeline.Store, "cluster.restored-plan"))
	storePoints(t, timeline.GetGroup(1), nil)
	writer := logWriter{Group: timeline.GetGroup(1), readLog: func(_, _, _ uint64) ([][]byte, error) { return [][]byte{nil}, nil }}
	if _, _, err := writer.appendSegment(appendRequest{points: []*Point{{Index: 1}}}); !errors.Is(err, ErrSealed) {
		t.Errorf("the first upload returns %v, expected %v", err, ErrSealed)
	}
}
