package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	labelLength = 6
	// listMargin allows for a service whose clock differs from the cluster's.
	listMargin = time.Minute
)

// Plan describes a new cluster for a backup or an archive.
type Plan struct {
	// Topology has the addresses, settings and endpoints of the source, and a cluster ID that no other plan has.
	Topology *topology.Topology
	// Archive is nil for a backup.
	Archive *ArchiveSource
	Summary
}

// Summary is what a restore asks of clients and operators.
type Summary struct {
	// CutTime precedes every write that the restore loses.
	CutTime time.Time
	// PredecessorID is set if the source has archived no cut, so the restore reads the cluster with this ID.
	PredecessorID string
	// LossCause is empty if the restore is exact.
	LossCause string
	// HeldEndpoints are the endpoints with effects, unless the restore is exact.
	HeldEndpoints []string
	// The services of HeldEndpoints must list the requests that they have processed between these times.
	ListStartTime, ListEndTime time.Time
	// MayInheritHolds is set if the source was itself restored. An endpoint that it still holds needs a list from an earlier time.
	MayInheritHolds bool
	// HasOrphanList is set if ArchiveSource.ListOrphans can replace those lists.
	HasOrphanList bool
	// ArchiveSource.Seal finds the aborts after the cut. The restored cluster repeats RepeatedAbortCount, and AbortCount wait for an operator.
	AbortCount, RepeatedAbortCount int
}

// NewPlan returns the plan for a backup of the cluster with the topology source, whose last node stopped at stopTime.
func NewPlan(manifest *backup.Manifest, source *topology.Topology, stopTime time.Time) (*Plan, error) {
	switch {
	case clusterid.GetOrigin(source.ClusterID) != clusterid.GetOrigin(manifest.ClusterID):
		return nil, fmt.Errorf("the source's topology describes cluster %q, but the backup is from %q", source.ClusterID, manifest.ClusterID)
	case len(source.Groups) < len(manifest.Groups) || source.GetInitialGroupCount() != manifest.GetLayout().InitialGroupCount:
		return nil, fmt.Errorf("the source's topology has %v, but the backup has %v", source.GetLayout(), manifest.GetLayout())
	case stopTime.Before(manifest.StartTime.Truncate(time.Second)):
		return nil, fmt.Errorf("the source's stop time %s precedes the backup of %s",
			stopTime.UTC().Format(time.RFC3339), manifest.StartTime.UTC().Format(time.RFC3339))
	}
	endpoints, maxTimeout := listEndpointsWithEffects(source)
	plan := &Plan{Topology: source.Clone(), Summary: Summary{
		CutTime: manifest.StartTime.Truncate(time.Second), LossCause: "a backup cannot show what its source has sent", HeldEndpoints: endpoints,
		ListStartTime: GetListStartTime(manifest.StartTime), ListEndTime: stopTime.Add(maxTimeout).UTC(),
		MayInheritHolds: clusterid.GetOrigin(manifest.ClusterID) != manifest.ClusterID,
	}}
	plan.Topology.ClusterID = clusterid.NewRestored(manifest.ClusterID, manifest.ID) + "-" + strings.ToLower(rand.Text()[:labelLength])
	return plan, cmp.Or(plan.Topology.ApplyLayout(manifest.GetLayout()), checkStopTime(stopTime))
}

// NewArchivePlan returns the plan for the archive at url. It sets options.SourceID.
func NewArchivePlan(ctx context.Context, url string, source *topology.Topology, options ArchiveOptions) (*Plan, error) {
	options.SourceID = source.ClusterID
	opened, err := OpenArchive(ctx, url, options)
	if err != nil {
		return nil, err
	}
	if layout := opened.GetLayout(); len(source.Groups) < layout.GroupCount {
		return nil, fmt.Errorf("the source's topology has %v, but the archive's cut has %v", source.GetLayout(), layout)
	}
	opened.plan.Endpoints, opened.plan.MaxTimeout = listEndpointsWithEffects(source)
	opened.plan.AreEndpointsIdempotent = !slices.ContainsFunc(opened.plan.Endpoints, func(name string) bool { return !source.Endpoints[name].Idempotent })
	plan := &Plan{Topology: source.Clone(), Archive: opened, Summary: opened.GetSummary()}
	plan.Topology.ClusterID, plan.Topology.Archive.URL = opened.GetRestoredClusterID(), url
	return plan, cmp.Or(plan.Topology.ApplyLayout(opened.GetLayout()), checkStopTime(options.StopTime))
}

func checkStopTime(stopTime time.Time) error {
	if stopTime.After(time.Now()) {
		return fmt.Errorf("the source's stop time %s is in the future; stop the source first", stopTime.UTC().Format(time.RFC3339))
	}
	return nil
}

func listEndpointsWithEffects(source *topology.Topology) (names []string, maxTimeout time.Duration) {
	for _, name := range slices.Sorted(maps.Keys(source.Endpoints)) {
		if endpoint := source.Endpoints[name]; !endpoint.IsReadOnly() {
			names = append(names, name)
			maxTimeout = max(maxTimeout, cmp.Or(time.Duration(endpoint.Timeout), topology.DefaultEndpointTimeout))
		}
	}
	return names, maxTimeout
}

// IsolateRehearsal removes everything from the topology through which the new cluster could affect its source.
func (p *Plan) IsolateRehearsal() {
	p.Topology.Archive, p.Topology.Endpoints = topology.Archive{}, maps.Clone(p.Topology.Endpoints)
	maps.DeleteFunc(p.Topology.Endpoints, func(_ string, endpoint topology.Endpoint) bool { return !endpoint.IsReadOnly() })
}

// GetListStartTime returns the time at which a service's list of processed requests must begin.
func GetListStartTime(backupTime time.Time) time.Time {
	return backupTime.Add(-listMargin).Truncate(time.Second).UTC()
}
