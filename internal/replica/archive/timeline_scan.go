package archive

import "slices"

// timelineScan reads as few headers of a timeline as its cuts need.
type timelineScan struct {
	Timeline
	groups []*groupScan
	// damage, unless nil, names a segment that may hide a later cut than findCut has returned.
	damage error
}

type groupScan struct {
	Group
	// tail is the last intact segment, which has lastSequence. Without one, firstSequence is above lastSequence.
	tail                        *Header
	firstSequence, lastSequence uint64
}

func newTimelineScan(timeline Timeline) (*timelineScan, error) {
	groupCount, err := timeline.CountGroups()
	scan := &timelineScan{Timeline: timeline}
	for number := 0; err == nil && number < groupCount; number++ {
		err = scan.addGroup(timeline.GetGroup(number))
	}
	return scan, err
}

func (s *timelineScan) addGroup(group Group) error {
	firstSequence, err := group.findOuterSequence(false)
	if err != nil {
		return err
	}
	scan := &groupScan{Group: group, firstSequence: max(firstSequence, 1)}
	s.groups = append(s.groups, scan)
	for scan.lastSequence, err = group.findOuterSequence(true); err == nil && scan.lastSequence >= scan.firstSequence; scan.lastSequence-- {
		var header *Header
		header, err = group.readHeader(scan.lastSequence)
		if isDamage(err) {
			s.damage, err = err, nil
		} else if err == nil && header.Successor == "" {
			scan.tail = header
			break
		}
	}
	return err
}

// findCut returns the latest cut whose points are not after maxTime, or nil. It reads backward, twice as far in each round.
func (s *timelineScan) findCut(maxTime int64) ([]*Point, error) {
	points, nextSequences := make([][]*Point, len(s.groups)), make([]uint64, len(s.groups))
	for number, group := range s.groups {
		nextSequences[number] = group.lastSequence
		if group.tail.GetLastPoint().GetTime() > maxTime {
			sequence, err := group.searchSegments(group.firstSequence, group.lastSequence, func(h *Header) bool { return h.LastPoint.GetTime() > maxTime })
			if err != nil {
				return nil, err
			}
			nextSequences[number] = sequence
		}
	}
	for segmentCount, hasRead := 1, true; hasRead; segmentCount *= 2 {
		hasRead = false
		for number, group := range s.groups {
			// The result is the latest of all, because each group's points after it have been read.
			var earlier []*Point
			for count := 0; count < segmentCount && nextSequences[number] >= group.firstSequence; count++ {
				header, err := group.readHeader(nextSequences[number])
				if isDamage(err) {
					s.damage = err
				} else if err != nil {
					return nil, err
				}
				for _, point := range slices.Backward(header.GetPoints()) {
					if point.Time <= maxTime {
						earlier = append(earlier, point)
					}
				}
				nextSequences[number], hasRead = nextSequences[number]-1, true
			}
			slices.Reverse(earlier)
			points[number] = append(earlier, points[number]...)
		}
		cut := FindCut(points)
		isFinal := cut != nil
		for number := len(cut); number < len(s.groups); number++ {
			isFinal = isFinal && nextSequences[number] < s.groups[number].firstSequence
		}
		if isFinal {
			return cut, nil
		}
		if err := s.skipDependentSegments(points, nextSequences); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// skipDependentSegments passes over the segments that need more of another group than its latest point has. They can span
// days if that group was lost.
func (s *timelineScan) skipDependentSegments(points [][]*Point, nextSequences []uint64) error {
	for number, group := range s.groups {
		latest := make([][]*Point, len(s.groups))
		for peer, other := range s.groups {
			if point := other.tail.GetLastPoint(); point != nil {
				latest[peer] = []*Point{point}
			}
		}
		isDependent := func(point *Point) bool {
			latest[number] = []*Point{point}
			return point != nil && hasMissingDependency(latest, number)
		}
		if len(points[number]) == 0 || !isDependent(points[number][0]) {
			continue
		}
		sequence, err := group.searchSegments(group.firstSequence, nextSequences[number], func(h *Header) bool { return isDependent(h.LastPoint) })
		if err != nil {
			return err
		}
		points[number], nextSequences[number] = nil, min(sequence, nextSequences[number])
	}
	return nil
}
