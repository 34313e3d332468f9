package archive

import (
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
)

// ListOtherLogs returns the groups that have run after the cut, and whose logs a replay of the cut cannot continue: those of
// other timelines, those that were added since, and all of a cut with an earlier format. clusterID is that of the new cluster.
func (s *Selection) ListOtherLogs(store platform.ObjectStore, clusterID string) (groups []Group, err error) {
	timelines, err := ListTimelines(store, clusterid.GetOrigin(clusterID))
	if err != nil {
		return nil, err
	}
	earliestTime, _ := s.GetTimes()
	for _, timeline := range timelines {
		if timeline.ClusterID == clusterID {
			continue
		}
		scan, err := scanTails(timeline)
		if err != nil {
			return nil, err
		}
		for number, group := range scan.groups {
			last := group.tail.GetLastPoint()
			hasRun := number < len(last.GetStreams()) && last.Time > earliestTime // An abandoned growth has had no shard.
			if timeline.ClusterID == s.SourceID && number < len(s.Groups) {
				point := s.Groups[number].Point
				hasRun = hasRun && point != nil && s.FormatVersion != formatversion.Latest && last.Time > point.Time
			}
			if hasRun {
				groups = append(groups, group.Group)
			}
		}
	}
	return groups, nil
}

// SelectLastPoint returns a Selection in which only g has a point. That is no cut, and serves to read the group's history.
func (g Group) SelectLastPoint() (*Selection, error) {
	scan := &timelineScan{Timeline: g.Timeline}
	if err := scan.addGroup(g); err != nil {
		return nil, err
	}
	last := scan.groups[0].tail.GetLastPoint()
	if last == nil {
		return nil, newMissingError(g.getName(logDirectory))
	}
	selection := &Selection{SourceID: g.ClusterID, Groups: make([]GroupSelection, g.Number)}
	return selection, scan.groups[0].selectObjects(last, selection)
}
