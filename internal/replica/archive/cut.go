package archive

import (
	"slices"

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

// FindCut returns the latest consistent cut of points, which has those of each group in the order of its log, or nil if there
// is none. The result omits the last groups if none of its points knows them. Additional points never lower it.
func FindCut(points [][]*Point) (cut []*Point) {
	included := slices.Clone(points)
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for group := range included {
			for len(included[group]) > 0 && hasMissingDependency(included, group) {
				included[group], hasChanged = included[group][:len(included[group])-1], true
			}
		}
	}
	for _, remaining := range included {
		if len(remaining) > 0 {
			cut = append(cut, getLast(remaining))
		}
	}
	return cut
}

func hasMissingDependency(included [][]*Point, group int) bool {
	for peer, own := range getLast(included[group]).Streams {
		if peer >= len(included) || len(included[peer]) == 0 {
			return true
		}
		other := getStream(getLast(included[peer]), group)
		if own.LastReceived > other.GetLastSent() || own.LastAcknowledged > other.GetLastReceived() {
			return true
		}
	}
	return false
}
