package archive

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
)

// maxGroupSilence is how long before the source's stop one group's log may end and still count as complete. The latest log has
// only MaxLag, because no later segment records its end.
const maxGroupSilence = time.Minute

// Target describes a restore. Its times are in microseconds since the Unix epoch.
type Target struct {
	// ClusterID is that of the new cluster. The other timelines of its origin replace SourceID only if that has no cut.
	ClusterID string `json:"cluster_id"`
	SourceID  string `json:"source_id"`
	// Time is zero for the latest cut.
	Time int64 `json:"time_micros,omitempty"`
	// StopTime is the time since which no node of the source has run.
	StopTime int64 `json:"stop_time_micros"`
}

// Selection is the cut that a restore reads.
type Selection struct {
	SourceID string `json:"source_id"`
	// Groups has no Point for a removed group.
	Groups            []GroupSelection `json:"groups"`
	InitialGroupCount int              `json:"initial_group_count"`
	// FormatVersion is that of all points. Only a bridge can replay an earlier one.
	FormatVersion uint32 `json:"format_version"`
	// LossCause says why the source may have sent requests that the cut lacks. It is empty if the restore is exact.
	LossCause string `json:"loss_cause,omitempty"`
	// HasAllRequests is set if the source's archived log has every request that may have been sent after the cut.
	HasAllRequests bool `json:"has_all_requests"`
	// URL is the one under which the source has written its last segment.
	URL string `json:"url"`
	// LastUploadTime is that of the latest segment of any timeline.
	LastUploadTime int64 `json:"last_upload_time_micros"`
	// ResultRetention is the longest of any group.
	ResultRetention int64 `json:"result_retention_micros"`
}

// GroupSelection is one group's point in a cut, and the objects that lead to it.
type GroupSelection struct {
	Point          *Point `json:"point"`
	SnapshotNumber uint64 `json:"snapshot_number"`
	FirstSequence  uint64 `json:"first_sequence"`
	LastSequence   uint64 `json:"last_sequence"`
	// LastClaimIndex is the last entry whose claims the source has released. Those after Point are orphans.
	LastClaimIndex uint64 `json:"last_claim_index"`
}

// GetTimes returns the earliest and the latest time of the cut's points.
func (s *Selection) GetTimes() (earliestTime, latestTime int64) {
	earliestTime = math.MaxInt64
	for _, group := range s.Groups {
		if group.Point != nil {
			earliestTime, latestTime = min(earliestTime, group.Point.Time), max(latestTime, group.Point.Time)
		}
	}
	return earliestTime, latestTime
}

// FormatTime converts a time of the archive for a message.
func FormatTime(micros int64) string {
	return time.UnixMicro(micros).UTC().Format("2006-01-02T15:04:05.000Z")
}

// SelectCut returns the latest cut for target, and checks that its objects exist. It changes nothing. Only after Seal is the
// result final.
func SelectCut(store platform.ObjectStore, target Target) (*Selection, error) {
	origin := clusterid.GetOrigin(target.ClusterID)
	timelines, err := ListTimelines(store, origin)
	if err != nil {
		return nil, err
	}
	if len(timelines) > 0 && target.SourceID != "" && !slices.ContainsFunc(timelines, func(t Timeline) bool { return t.ClusterID == target.SourceID }) {
		return nil, fmt.Errorf("the archive's directory %s is missing; if that cluster has never run, give the topology of its source",
			Timeline{store, target.SourceID}.getSharedName())
	}
	var scans []*timelineScan
	var source *timelineScan
	var cut Cut
	for _, timeline := range slices.DeleteFunc(timelines, func(t Timeline) bool { return t.ClusterID == target.ClusterID }) {
		scan, err := newTimelineScan(timeline)
		if err != nil {
			return nil, err
		}
		candidate, err := scan.findLatestCut()
		if err == nil && target.Time != 0 {
			candidate, err = scan.findCut(target.Time)
		}
		if err != nil {
			return nil, err
		}
		if damage := scan.findDamage(candidate); damage != nil && target.Time == 0 && scan.ClusterID == target.SourceID {
			return nil, fmt.Errorf("%w; an earlier --time may avoid it", damage)
		}
		if candidate != nil && (cut == nil || scan.ClusterID == target.SourceID ||
			source.ClusterID != target.SourceID && candidate.findMaximum((*Point).GetTime) > cut.findMaximum((*Point).GetTime)) {
			source, cut = scan, candidate
		}
		scans = append(scans, scan)
	}
	if cut == nil && target.Time != 0 {
		return nil, fmt.Errorf("the archive has no cut of cluster %q up to %s", origin, FormatTime(target.Time))
	} else if cut == nil {
		return nil, fmt.Errorf("the archive has no cut of cluster %q", origin)
	}
	selection := &Selection{SourceID: source.ClusterID}
	for group, point := range cut {
		if point == nil {
			selection.Groups = append(selection.Groups, GroupSelection{})
		} else if err := source.groups[group].selectObjects(point, selection); err != nil {
			return nil, err
		}
	}
	return selection, selection.findLossCause(scans, target)
}

// findLossCause sets LossCause, HasAllRequests and LastUploadTime.
func (s *Selection) findLossCause(scans []*timelineScan, target Target) error {
	earliestTime, _ := s.GetTimes()
	var lateEndCause string
	hasOrphans, hasAllRequests := false, true
	for _, scan := range scans {
		latestCut := scan.latestCut
		for number, group := range scan.groups {
			lastTime := group.tail.GetLastPoint().GetTime()
			s.LastUploadTime = max(s.LastUploadTime, group.tail.GetUploadTime())
			if scan.ClusterID != s.SourceID && lastTime < earliestTime && (group.tail != nil || group.damage == nil) {
				continue // The source has inherited the holds for a predecessor.
			}
			if scan.ClusterID == s.SourceID && number < len(s.Groups) && s.Groups[number].Point == nil {
				continue // Its transactions have moved before the cut.
			}
			claimIndex, restoredIndex := group.tail.GetBypassedPoint().GetLastClaimIndex(), uint64(0)
			claimIndex = max(claimIndex, latestCut.getPoint(number).GetLastClaimIndex())
			if latestCut.isRemoved(number) {
				claimIndex = group.tail.GetLastPoint().GetLastClaimIndex()
			}
			if scan.ClusterID == s.SourceID && number < len(s.Groups) {
				restoredIndex, s.Groups[number].LastClaimIndex = s.Groups[number].Point.Index, claimIndex
			}
			hasReceipts, receiptErr := group.hasCurrentReceipts(group.tail)
			switch isAbandoned, err := group.isAbandoned(); {
			case err != nil || receiptErr != nil:
				return cmp.Or(err, receiptErr)
			case group.damage != nil:
				s.LossCause = group.damage.Error()
			case !hasReceipts:
				s.LossCause = fmt.Sprintf("the receipt %s is missing, so later segments may be lost unnoticed", group.getSegmentReceiptName(group.tail.Sequence))
			case scan.ClusterID == s.SourceID && latestCut.getPoint(number) != nil && group.tail.Url != s.URL:
				s.LossCause = fmt.Sprintf("the groups of the source have written to both %s and %s", group.tail.Url, s.URL)
			case isAbandoned:
				s.LossCause = fmt.Sprintf("cluster %q has continued without this archive", scan.ClusterID)
			case claimIndex > restoredIndex && (scan.ClusterID != s.SourceID || number >= len(s.Groups)):
				s.LossCause = fmt.Sprintf("group %d of cluster %q has run after the cut", number, scan.ClusterID)
			case claimIndex > restoredIndex:
				hasOrphans = true
			}
		}
		if scan.ClusterID == s.SourceID {
			lateEndCause, hasAllRequests = scan.findLateEnd(target.StopTime)
		}
	}
	if s.FormatVersion < formatversion.Latest {
		s.LossCause = fmt.Sprintf("the cut has format version %d, whose later requests and aborts only %s can read", s.FormatVersion, buildinfo.Bridge6.Name)
	}
	s.HasAllRequests, s.LossCause = s.LossCause == "" && hasAllRequests, cmp.Or(s.LossCause, lateEndCause)
	if hasOrphans && s.LossCause == "" {
		s.LossCause = "the source has released requests with effects after the cut"
	}
	return nil
}

// selectObjects adds the group's part to selection.
func (g *groupScan) selectObjects(point *Point, selection *Selection) error {
	// A converted snapshot can have the index of the last point before the conversion.
	snapshot, err := g.FindSnapshot(func(candidate *Point) bool {
		return candidate.Index <= point.Index && candidate.ShardMapEpoch <= point.ShardMapEpoch
	})
	switch {
	case err != nil:
		return err
	case snapshot == nil:
		return newDamageError("the archive's directory %s has no intact snapshot up to %s", g.getName(snapshotDirectory), FormatTime(point.Time))
	case snapshot.FormatVersion > formatversion.Latest:
		return fmt.Errorf("the cut has format version %d; restore it with release %s", snapshot.FormatVersion, snapshot.Release)
	case snapshot.FormatVersion < formatversion.Previous:
		return fmt.Errorf("the cut: %w", formatversion.CheckRestorable(snapshot.FormatVersion))
	}
	lastSequence, err := g.searchSegments(g.firstSequence, g.lastSequence, func(h *Header) bool { return h.LastIndex >= point.Index })
	if err != nil {
		return err
	}
	firstSequence, err := g.checkObjects(snapshot, g.firstSequence, lastSequence)
	selection.Groups = append(selection.Groups, GroupSelection{Point: point, SnapshotNumber: snapshot.Number, FirstSequence: firstSequence, LastSequence: lastSequence})
	selection.URL, selection.FormatVersion = g.tail.Url, snapshot.FormatVersion
	selection.InitialGroupCount = cmp.Or(int(snapshot.InitialGroupCount), len(point.Streams)) // Format version 5 cannot resize.
	selection.ResultRetention = max(selection.ResultRetention, snapshot.ResultRetention)
	return err
}

// CheckUnused returns an error if a group of the timeline has a segment or a seal.
func (g Group) CheckUnused() error {
	sequence, err := g.findLastSequence()
	if err == nil && sequence != 0 {
		return ErrUsed
	}
	return err
}

// ListAbandonedDirectories returns the group's directories if neither its log nor that of group 0 has it in the shard map.
func (g Group) ListAbandonedDirectories() ([]string, error) {
	for _, group := range []Group{g, g.GetGroup(0)} {
		tail, _, err := group.ReadTail()
		if last := tail.GetLastPoint(); err != nil || last == nil || g.Number < len(last.Streams) {
			return nil, err
		}
	}
	return []string{g.getName(), g.getReceiptName()}, nil
}

// ErrUsed is the error of CheckUnused.
var ErrUsed = errors.New("the archive has a log of this group")
