package archive

import (
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/internal/format/pb/archivepb"
)

// Point is immutable once it has been passed to this package.
type Point = archivepb.Point

func getStream(point *Point, group int) *archivepb.Stream {
	if group < len(point.Streams) {
		return point.Streams[group]
	}
	return nil
}

func getLast[T any](elements []*T) *T {
	if len(elements) == 0 {
		return nil
	}
	return elements[len(elements)-1]
}

// HasGroup reports whether the shard map at point has group. An added group has the initial map until it learns of its addition.
func HasGroup(point *Point, group int) bool {
	return group < len(point.GetStreams()) && !slices.Contains(point.RemovedGroups, uint32(group))
}

// Cut has one point for each group of one shard map, and nil for each removed group.
type Cut []*Point

func (c Cut) getPoint(group int) *Point {
	if group < len(c) {
		return c[group]
	}
	return nil
}

func (c Cut) isRemoved(group int) bool { return group < len(c) && c[group] == nil }

// findMaximum returns the highest value of any point.
func (c Cut) findMaximum(getValue func(*Point) int64) (maximum int64) {
	for _, point := range c {
		maximum = max(maximum, getValue(point))
	}
	return maximum
}

// FindCut returns the latest consistent cut of points, which has those of each group in the order of its log, or nil if there
// is none. Additional points never lower it.
//
// All points of a cut have the same shard map. A move is therefore either complete in it, or undecided, and then a restored
// source aborts it. Otherwise a target could import transactions after its restore has held the requests of its own.
func FindCut(points [][]*Point) Cut {
	for remaining := slices.Clone(points); ; {
		var newest *Point
		for _, known := range remaining {
			if last := getLast(known); last != nil && (newest == nil || last.ShardMapEpoch > newest.ShardMapEpoch) {
				newest = last
			}
		}
		if newest == nil {
			return nil
		}
		included := make([][]*Point, len(newest.Streams))
		for group, known := range remaining {
			start := sort.Search(len(known), func(position int) bool { return known[position].ShardMapEpoch >= newest.ShardMapEpoch })
			remaining[group] = known[:start]
			if HasGroup(newest, group) {
				included[group] = known[start:]
			}
		}
		if cut := findCutInShardMap(included); cut != nil {
			return cut
		}
	}
}

// findCutInShardMap shortens the elements of included.
func findCutInShardMap(included [][]*Point) (cut Cut) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for group := range included {
			for len(included[group]) > 0 && hasMissingDependency(included, group) {
				included[group], hasChanged = included[group][:len(included[group])-1], true
			}
		}
	}
	for _, remaining := range included {
		cut = append(cut, getLast(remaining))
	}
	if !slices.ContainsFunc(cut, func(point *Point) bool { return point != nil }) {
		return nil
	}
	return cut
}

func hasMissingDependency(included [][]*Point, group int) bool {
	point := getLast(included[group])
	for peer, own := range point.Streams {
		if !HasGroup(point, peer) {
			continue
		}
		if peer >= len(included) || len(included[peer]) == 0 || getLast(included[peer]).ShardMapEpoch < point.ShardMapEpoch {
			return true
		}
		other := getStream(getLast(included[peer]), group)
		if own.LastReceived > other.GetLastSent() || own.LastAcknowledged > other.GetLastReceived() || own.IntentSequence > getLast(included[peer]).Sequence {
			return true
		}
	}
	return false
}
