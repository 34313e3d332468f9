package archive

import (
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

// maxPointCount bounds each list of points in memory. Dropping a point can only lower a cut.
const maxPointCount = 4096

// cutTracker holds the stored points that one replica knows, from the cut on.
type cutTracker struct {
	self   int
	points [][]*Point
	// updateTimes has the time at which each group's latest point became known.
	updateTimes []time.Duration
	// storedIndexes has the index of that point.
	storedIndexes []uint64
	// own is this group's point in the cut, or nil.
	own *Point
	// pending has this group's stored points after own.
	pending fifo.Queue[pendingPoint]
}

type pendingPoint struct {
	index     uint64
	storeTime time.Duration
}

func (t *cutTracker) addGroups(groupCount int) {
	for len(t.points) < groupCount {
		t.points, t.updateTimes, t.storedIndexes = append(t.points, nil), append(t.updateTimes, 0), append(t.storedIndexes, 0)
	}
}

// addPoints accepts stored points in any order.
func (t *cutTracker) addPoints(group int, points []*Point, now time.Duration) {
	for _, point := range points {
		t.addGroups(max(group+1, len(point.Streams)))
		t.storedIndexes[group] = max(t.storedIndexes[group], point.Index)
		known := t.points[group]
		position, isKnown := slices.BinarySearchFunc(known, point, func(a, b *Point) int { return cmp.Compare(a.Index, b.Index) })
		if isKnown {
			continue
		}
		if position == len(known) {
			t.updateTimes[group] = now
			if group == t.self && t.pending.Len() < maxPointCount {
				t.pending.Push(pendingPoint{point.Index, now})
			}
		}
		t.points[group] = limitPoints(slices.Insert(known, position, point))
	}
	for group, point := range FindCut(t.points) {
		if point == nil {
			t.points[group] = nil
			continue
		}
		t.points[group] = t.points[group][slices.Index(t.points[group], point):]
		if group == t.self && point.Index > t.own.GetIndex() {
			t.own = point
		}
	}
	// No cut needs a group before its addition or after its removal, and it has no transaction then.
	if last := getLast(points); group == t.self && last != nil && !HasGroup(last, group) && last.Index > t.own.GetIndex() {
		t.own = last
	}
	for t.pending.Len() > 0 && t.pending.Peek().index <= t.own.GetIndex() {
		t.pending.Pop()
	}
}

// limitPoints keeps the first point and the latest ones.
func limitPoints(points []*Point) []*Point {
	if len(points) > maxPointCount {
		return slices.Delete(points, 1, maxPointCount/2)
	}
	return points
}

// getStallDuration returns for how long a stored point of this group has been outside the cut.
func (t *cutTracker) getStallDuration(now time.Duration) time.Duration {
	if t.pending.Len() == 0 {
		return 0
	}
	return now - t.pending.Peek().storeTime
}

// listSilentGroups returns the other groups of the map at latest of which no point has become known after startTime.
func (t *cutTracker) listSilentGroups(latest *Point, startTime time.Duration) (groups []int) {
	for group, updateTime := range t.updateTimes {
		if group != t.self && HasGroup(latest, group) && updateTime <= startTime {
			groups = append(groups, group)
		}
	}
	return groups
}
