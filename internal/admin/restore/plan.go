package restore

import (
	"cmp"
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

// Plan describes a new cluster for a backup.
type Plan struct {
	// Topology has the addresses, settings and endpoints of the source, and a cluster ID that no other plan has.
	Topology *topology.Topology
	// HeldEndpoints are the endpoints with effects.
	HeldEndpoints []string
	// The services of HeldEndpoints must list the requests that they have processed between these times.
	ListStartTime, ListEndTime time.Time
}

// NewPlan returns the plan for a backup of the cluster with the topology source, whose last node stopped at stopTime.
func NewPlan(manifest *backup.Manifest, source *topology.Topology, stopTime time.Time) (*Plan, error) {
	switch {
	case clusterid.GetOrigin(source.ClusterID) != clusterid.GetOrigin(manifest.ClusterID):
		return nil, fmt.Errorf("the source's topology describes cluster %q, but the backup is from %q", source.ClusterID, manifest.ClusterID)
	case len(source.Groups) != len(manifest.Groups):
		return nil, fmt.Errorf("the source's topology has %d groups, but the backup has %d", len(source.Groups), len(manifest.Groups))
	case stopTime.Before(manifest.StartTime.Truncate(time.Second)):
		return nil, fmt.Errorf("the source's stop time %s precedes the backup of %s",
			stopTime.UTC().Format(time.RFC3339), manifest.StartTime.UTC().Format(time.RFC3339))
	case stopTime.After(time.Now()):
		return nil, fmt.Errorf("the source's stop time %s is in the future; stop the source first", stopTime.UTC().Format(time.RFC3339))
	}
	plan := &Plan{Topology: source.Clone(), ListStartTime: GetListStartTime(manifest.StartTime)}
	plan.Topology.ClusterID = clusterid.NewRestored(manifest.ClusterID, manifest.ID) + "-" + strings.ToLower(rand.Text()[:labelLength])
	var maxTimeout time.Duration
	for _, name := range slices.Sorted(maps.Keys(source.Endpoints)) {
		if endpoint := source.Endpoints[name]; !endpoint.IsReadOnly() {
			plan.HeldEndpoints = append(plan.HeldEndpoints, name)
			maxTimeout = max(maxTimeout, cmp.Or(time.Duration(endpoint.Timeout), topology.DefaultEndpointTimeout))
		}
	}
	plan.ListEndTime = stopTime.Add(maxTimeout).UTC()
	return plan, nil
}

// GetListStartTime returns the time at which a service's list of processed requests must begin.
func GetListStartTime(backupTime time.Time) time.Time {
	return backupTime.Add(-listMargin).Truncate(time.Second).UTC()
}
