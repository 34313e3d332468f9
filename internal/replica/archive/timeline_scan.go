package archive

import (
	"fmt"
	"math"
	"slices"
)

// timelineScan reads as few headers of a timeline as its cuts need.
type timelineScan struct {
	Timeline
	groups []*groupScan
	// storedIndexes merges the StoredIndexes of segments, and the marks of markReachedIndex, that were read before the tail of any group.
	storedIndexes []uint64
	// latestCut is the result of findLatestCut.
	latestCut Cut
}

type groupScan struct {
	Group
	// tail is the last intact segment, which has lastSequence. Without one, firstSequence is above lastSequence.
	tail                        *Header
	firstSequence, lastSequence uint64
	// damage, unless nil, names a segment that may hide a later cut than findCut has returned.
	damage error
}

// findDamage ignores the groups that were removed before cut.
func (s *timelineScan) findDamage(cut Cut) error {
	for number, group := range s.groups {
		if group.damage != nil && !cut.isRemoved(number) {
			return group.damage
		}
	}
	return nil
}

// findLateEnd returns a LossCause unless each log proves that its group has written to this store until about stopTime.
// hasAllRequests remains set if a group has stopped so recently that it cannot have left the archive without a mark.
func (s *timelineScan) findLateEnd(stopTime int64) (cause string, hasAllRequests bool) {
	hasAllRequests = true
	var endTime int64
	var newest *Point
	for _, group := range s.groups {
		last := group.tail.GetLastPoint()
		endTime = max(endTime, last.GetTime())
		if newest == nil || getShardMapEpoch(last) > getShardMapEpoch(newest) {
			newest = last
		}
	}
	for number := range newest.GetStreams() {
		var last *Point
		if number < len(s.groups) {
			last = s.groups[number].tail.GetLastPoint()
		}
		// A group that is being removed may have had transactions after the cut.
		isActive, directory := HasGroup(newest, number) || s.latestCut.getPoint(number) != nil, s.GetGroup(number).getName(logDirectory)
		if isActive && last == nil {
			return fmt.Sprintf("the archive's directory %s is empty, so that group may have run without the archive", directory), false
		} else if isActive && stopTime-last.Time > maxGroupSilence.Microseconds() {
			cause = fmt.Sprintf("the archive's directory %s ends at %s, more than %v before the source stopped", directory, FormatTime(last.Time), maxGroupSilence)
			hasAllRequests = hasAllRequests && stopTime-last.Time <= (detachTimeout-maxGroupSilence).Microseconds()
		}
	}
	if stopTime-endTime > MaxLag.Microseconds() {
		return fmt.Sprintf("the archive ends at %s, more than %v before the source stopped", FormatTime(endTime), MaxLag), false
	}
	return cause, hasAllRequests
}

// findLatestCut sets the damage of a group whose log ends before an entry that another group has recorded. That reveals segments
// which are lost together with their receipts.
func (s *timelineScan) findLatestCut() (Cut, error) {
	cut, err := s.findCut(math.MaxInt64)
	s.latestCut = cut
	for number, storedIndex := range s.storedIndexes {
		if storedIndex == 0 || cut.isRemoved(number) {
			continue
		}
		for len(s.groups) <= number {
			s.groups = append(s.groups, &groupScan{Group: s.GetGroup(len(s.groups)), firstSequence: 1})
		}
		if group := s.groups[number]; group.damage == nil && group.tail.GetLastIndex() < storedIndex {
			group.damage = newDamageError("the archive's directory %s lacks its latest segments: it ends at entry %d, but has had entry %d",
				group.getName(logDirectory), group.tail.GetLastIndex(), storedIndex)
		}
	}
	return cut, err
}

// newTimelineScan reads the tails twice, because a running source can record an entry that follows a tail of the same pass.
func newTimelineScan(timeline Timeline) (*timelineScan, error) {
	earlier, err := scanTails(timeline)
	if err != nil {
		return nil, err
	}
	storedIndexes := make([]uint64, len(earlier.groups))
	for number, group := range earlier.groups {
		reachedIndex, err := group.readReachedIndex()
		if err != nil {
			return nil, err
		}
		storedIndexes = mergeIndexes(storedIndexes, group.tail.GetStoredIndexes())
		storedIndexes[number] = max(storedIndexes[number], reachedIndex)
	}
	scan, err := scanTails(timeline)
	scan.storedIndexes = storedIndexes
	return scan, err
}

func scanTails(timeline Timeline) (*timelineScan, error) {
	groupCount, err := timeline.CountGroups()
	scan := &timelineScan{Timeline: timeline}
	for number := 0; err == nil && number < groupCount; number++ {
		err = scan.addGroup(timeline.GetGroup(number))
	}
	return scan, err
}

func (s *timelineScan) addGroup(group Group) error {
	firstSequence, err := group.findFirstSequence()
	if err != nil {
		return err
	}
	scan := &groupScan{Group: group, firstSequence: firstSequence}
	s.groups = append(s.groups, scan)
	scan.lastSequence, err = group.findLastSequence()
	if firstSequence == 0 {
		scan.firstSequence = max(scan.lastSequence, 1) // One missing segment shows the loss of all.
	}
	for ; err == nil && scan.lastSequence >= scan.firstSequence; scan.lastSequence-- {
		var header *Header
		header, err = group.readHeader(scan.lastSequence)
		if IsDamage(err) {
			scan.damage, err = err, nil
		} else if err == nil && header.Successor == "" {
			scan.tail = header
			break
		}
	}
	return err
}

// findCut returns the latest cut whose points are not after maxTime, or nil. It reads backward, twice as far in each round.
func (s *timelineScan) findCut(maxTime int64) (Cut, error) {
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
				if IsDamage(err) {
					group.damage = err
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
			// A later cut can have only those points of an added group that have a later map.
			hasEarlierMap := len(points[number]) > 0 && getShardMapEpoch(points[number][0]) <= cut.findMaximum(getShardMapEpoch)
			isFinal = isFinal && (hasEarlierMap || nextSequences[number] < s.groups[number].firstSequence)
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

func getShardMapEpoch(point *Point) int64 { return int64(point.GetShardMapEpoch()) }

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
		// The condition is monotonic only within one shard map, because a later one may lack the other group.
		isDependent := func(point *Point) bool {
			latest[number] = []*Point{point}
			return point != nil && point.ShardMapEpoch >= points[number][0].ShardMapEpoch && hasMissingDependency(latest, number)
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
