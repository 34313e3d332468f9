package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/storeurl"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/objectstore"
	"github.com/gendry-freight/reprise/internal/platform/textfile"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	planIDLength = 16
	// minSourceIdleTime is the time without an upload after which a source counts as stopped.
	minSourceIdleTime = time.Minute
)

// ArchiveSource is the restore of one cut of an archive.
type ArchiveSource struct {
	plan  archivePlan
	store platform.ObjectStore
	// OnProgress, unless nil, gets the downloaded and the total bytes of a snapshot.
	OnProgress func(doneBytes, totalBytes int64)
}

// archivePlan is the content of a plan's file. Its Cut is provisional, except for a rehearsal. Seal stores the final plan.
type archivePlan struct {
	ID          string             `json:"id"`
	URL         string             `json:"url"`
	IsRehearsal bool               `json:"is_rehearsal"`
	Target      archive.Target     `json:"target"`
	Cut         *archive.Selection `json:"cut"`
	// The next three fields describe the source's endpoints with effects.
	Endpoints              []string      `json:"endpoints"`
	AreEndpointsIdempotent bool          `json:"are_endpoints_idempotent"`
	MaxTimeout             time.Duration `json:"max_timeout_nanos"`
	// Aborts is set by Seal.
	Aborts []engine.SourceAbort `json:"aborts,omitempty"`
	// RevocationDigest is empty unless the new credentials have the archive's revocations.
	RevocationDigest string `json:"revocation_digest,omitempty"`
}

// ArchiveOptions selects a cut.
type ArchiveOptions struct {
	// SourceID may be empty if the archive has only clusters of one origin.
	SourceID string
	// Time is zero for the latest cut. StopTime is that of archive.Target, and is not needed for a rehearsal.
	Time, StopTime time.Time
	IsRehearsal    bool
}

// OpenArchive selects a cut for a new cluster ID, and changes nothing. ctx applies to all uses of the result.
func OpenArchive(ctx context.Context, url string, options ArchiveOptions) (*ArchiveSource, error) {
	store, err := objectstore.Open(ctx, url)
	origin := options.SourceID
	if err == nil && origin == "" {
		origin, err = findOnlyOrigin(store)
	}
	if err != nil {
		return nil, err
	}
	plan := archivePlan{ID: strings.ToLower(rand.Text()[:planIDLength]), URL: url, IsRehearsal: options.IsRehearsal}
	plan.Target = archive.Target{ClusterID: clusterid.NewRestored(origin, plan.ID), SourceID: options.SourceID, StopTime: max(0, options.StopTime.UnixMicro())}
	if !options.Time.IsZero() {
		plan.Target.Time = max(1, options.Time.UnixMicro())
	}
	source := &ArchiveSource{plan: plan, store: store}
	return source, source.selectCut()
}

func findOnlyOrigin(store platform.ObjectStore) (origin string, err error) {
	timelines, err := archive.ListTimelines(store, "")
	for _, timeline := range timelines {
		other := clusterid.GetOrigin(timeline.ClusterID)
		if origin != "" && other != origin {
			return "", fmt.Errorf("the archive has the clusters %q and %q; use 'reprise restore plan --rehearsal'", origin, other)
		}
		origin = other
	}
	if origin == "" {
		return "", cmp.Or(err, errors.New("the archive has no cluster"))
	}
	return origin, err
}

// parseURL returns the zero value for an empty or invalid URL. That of the plan is valid, because its store is open.
func parseURL(url string) storeurl.Archive {
	parsed, _ := storeurl.Parse(url)
	return parsed
}

func (s *ArchiveSource) selectCut() (err error) {
	s.plan.Cut, err = archive.SelectCut(s.store, s.plan.Target)
	switch cut := s.plan.Cut; {
	case err != nil:
		return err
	case s.plan.IsRehearsal:
		cut.LossCause = "a rehearsal does not stop its source"
	case parseURL(cut.URL).Store != parseURL(s.plan.URL).Store:
		cut.LossCause, cut.HasAllRequests = fmt.Sprintf("the source has written to %s, of which this may be an outdated copy", cut.URL), false
	case parseURL(cut.URL) != parseURL(s.plan.URL):
		cut.LossCause, cut.HasAllRequests = fmt.Sprintf("the source has written to %s, and the given URL has another witness or none", cut.URL), false
	case parseURL(cut.URL).MayRollBackUnnoticed():
		cut.LossCause, cut.HasAllRequests = cmp.Or(cut.LossCause, "a directory can lose its latest files in the disaster, and the archive has no witness"), false
	}
	return nil
}

// WritePlan writes the file for OpenPlan.
func (s *ArchiveSource) WritePlan(path string) error {
	encoded, err := json.MarshalIndent(s.plan, "", "  ")
	if err != nil {
		return err
	}
	return disk.WriteFileAtomically(disk.OS{}, path, append(encoded, '\n'))
}

// OpenPlan reads a file of WritePlan. ctx applies to all uses of the result.
func OpenPlan(ctx context.Context, path string) (*ArchiveSource, error) {
	source := &ArchiveSource{}
	encoded, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	if err := source.decodePlan(encoded); err != nil {
		return nil, fmt.Errorf("%s is no plan of 'reprise restore plan': %w", path, err)
	}
	source.store, err = objectstore.Open(ctx, source.plan.URL)
	return source, err
}

func (s *ArchiveSource) decodePlan(encoded []byte) error {
	s.plan = archivePlan{}
	if err := json.Unmarshal(encoded, &s.plan); err != nil {
		return err
	}
	if cut := s.plan.Cut; cut == nil || cut.InitialGroupCount < 1 || len(s.GetLayout().ListGroups()) == 0 {
		return errors.New("it has no cut")
	}
	return nil
}

func (s *ArchiveSource) getNewTimeline() archive.Timeline {
	return archive.Timeline{Store: s.store, ClusterID: s.plan.Target.ClusterID}
}

var errNotSealed = errors.New("the plan is not sealed; run 'reprise restore seal' first")

// LoadSeal replaces the plan by the result of Seal, unless it is a rehearsal.
func (s *ArchiveSource) LoadSeal() error {
	if s.plan.IsRehearsal {
		return nil
	}
	encoded, err := s.getNewTimeline().ReadPlan()
	if errors.Is(err, fs.ErrNotExist) {
		return errNotSealed
	} else if err != nil {
		return err
	}
	return s.decodePlan(encoded)
}

// SealOptions are the choices of the operator.
type SealOptions struct {
	// StopsSource accepts a source that may be running.
	StopsSource bool
	// SkipsAborts leaves the log after the cut unread, which makes the restore lossy.
	SkipsAborts bool
	// TemporaryDirectory is as for ListOrphans.
	TemporaryDirectory string
}

// Seal stops the source for good, and fixes the cut. It can be interrupted and repeated.
func (s *ArchiveSource) Seal(ctx context.Context, options SealOptions) error {
	if s.plan.IsRehearsal {
		return errors.New("the plan is a rehearsal, which needs no seal and leaves its source running")
	}
	if err := s.LoadSeal(); !errors.Is(err, errNotSealed) {
		return err
	}
	plannedLayout := s.GetLayout()
	if err := s.selectCut(); err != nil {
		return err
	}
	if age := time.Since(time.UnixMicro(s.plan.Cut.LastUploadTime)); age < minSourceIdleTime && !options.StopsSource {
		return fmt.Errorf("the archive has advanced %v ago, so its cluster may be running; pass --stop-source to stop it for good", max(0, age).Round(time.Second))
	}
	if err := archive.CheckStore(s.store); err != nil {
		return err
	}
	if err := archive.Seal(s.store, s.plan.Target.ClusterID); err != nil {
		return err
	}
	if err := s.selectCut(); err != nil {
		return err
	}
	if s.GetLayout().String() != plannedLayout.String() {
		return fmt.Errorf("the source is sealed with %v, but the plan has %v; run 'reprise restore plan' again", s.GetLayout(), plannedLayout)
	}
	if err := s.checkRevocations(); err != nil {
		return err
	}
	if err := s.findAborts(ctx, options); err != nil {
		return err
	}
	encoded, err := json.Marshal(s.plan)
	if err == nil {
		encoded, err = s.getNewTimeline().StorePlan(encoded)
	}
	if err != nil {
		return err
	}
	return s.decodePlan(encoded)
}

// GetQuietTime returns the time by which a sealed source's last request has ended, or the zero time if that does not matter,
// because the restore repeats each such request under its key.
func (s *ArchiveSource) GetQuietTime() time.Time {
	if len(s.plan.Endpoints) == 0 || s.plan.Cut.LossCause == "" && s.plan.AreEndpointsIdempotent {
		return time.Time{}
	}
	return time.UnixMicro(s.plan.Cut.LastUploadTime).Add(archive.LeaseDuration + s.plan.MaxTimeout)
}

// GetSummary describes the present cut of the plan.
func (s *ArchiveSource) GetSummary() Summary {
	cut := s.plan.Cut
	earliestTime, _ := cut.GetTimes()
	summary := Summary{CutTime: time.UnixMicro(earliestTime), LossCause: cut.LossCause, HasOrphanList: cut.HasAllRequests, AbortCount: len(s.plan.Aborts)}
	for _, abort := range s.plan.Aborts {
		if abort.ErrorCode != "" {
			summary.AbortCount, summary.RepeatedAbortCount = summary.AbortCount-1, summary.RepeatedAbortCount+1
		}
	}
	summary.MayInheritHolds = clusterid.GetOrigin(cut.SourceID) != cut.SourceID
	if sourceID := s.plan.Target.SourceID; sourceID != "" && sourceID != cut.SourceID {
		summary.PredecessorID = cut.SourceID
	}
	if cut.LossCause != "" {
		stopTime := time.UnixMicro(max(s.plan.Target.StopTime, cut.LastUploadTime+archive.LeaseDuration.Microseconds()))
		summary.HeldEndpoints, summary.ListStartTime, summary.ListEndTime = s.plan.Endpoints, GetListStartTime(summary.CutTime), stopTime.Add(s.plan.MaxTimeout).UTC()
	}
	return summary
}

// GetLayout returns the groups of the cut.
func (s *ArchiveSource) GetLayout() topology.Layout {
	layout := topology.Layout{InitialGroupCount: s.plan.Cut.InitialGroupCount, GroupCount: len(s.plan.Cut.Groups)}
	for number, group := range s.plan.Cut.Groups {
		if group.Point == nil {
			layout.RemovedGroups = append(layout.RemovedGroups, uint32(number))
		}
	}
	return layout
}

// GetRestoredClusterID returns the ID of the new cluster. A rehearsal may add a label.
func (s *ArchiveSource) GetRestoredClusterID() string { return s.plan.Target.ClusterID }

// GetRetention returns the source's longest retention of results.
func (s *ArchiveSource) GetRetention() time.Duration {
	return time.Duration(s.plan.Cut.ResultRetention) * time.Microsecond
}

// CheckTopology returns an error unless target describes the cluster of the plan.
func (s *ArchiveSource) CheckTopology(target *topology.Topology) error {
	switch id := s.GetRestoredClusterID(); {
	case target.ClusterID != id && (!s.plan.IsRehearsal || !clusterid.IsRestored(target.ClusterID, id, s.plan.ID)):
		return fmt.Errorf("the topology's cluster_id is %q, but the plan is for %q", target.ClusterID, id)
	case s.plan.IsRehearsal && parseURL(target.Archive.URL).Store == parseURL(s.plan.URL).Store:
		return errors.New("a rehearsal must not write to the archive of its source; remove [archive] from the topology")
	case !s.plan.IsRehearsal && parseURL(target.Archive.URL) != parseURL(s.plan.URL):
		return fmt.Errorf("the topology's archive.url must be %s, so that a later restore finds this cluster; change it once the cluster runs", s.plan.URL)
	}
	return cmp.Or(target.CheckLayout(s.GetLayout()), checkRetention(target, s.GetRetention()))
}
