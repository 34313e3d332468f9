package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
)

// nameSearchShardsPerJob bounds the time for which FindName occupies the data store's queue.
const nameSearchShardsPerJob = 256

// FindName reports whether a deployment of this group declares a counter or map, or the group has data under its
// name. Data outlives the deployments that declared it.
func (r *Replica) FindName(request *reprisev1.FindNameRequest, done func(bool, *reprisev1.Error)) {
	kind, name, getDeclaredNames := keyspace.Counter, request.Counter, (*programpb.Manifest).GetCounters
	if name == "" {
		kind, name, getDeclaredNames = keyspace.Map, request.Map, (*programpb.Manifest).GetMaps
	}
	runAfterReadIndex(r, done, func() {
		for _, deployment := range r.state.GetDeployments() {
			if slices.Contains(getDeclaredNames(deployment.Manifest), name) {
				done(true, nil)
				return
			}
		}
		r.findAnyItem(r.data.BeginScan(keyspace.NewAddress(kind, name, "")), 0, done)
	})
}

func (r *Replica) findAnyItem(scan *datastore.Scan, firstShard int, done func(bool, *reprisev1.Error)) {
	const stride, maxItemCount = 1, 1
	handlePage := func(items []datastore.Item, nextShard int, err error) {
		switch {
		case err != nil:
			done(false, r.newUnavailableError(err))
		case len(items) > 0 || nextShard >= keyspace.ShardCount:
			done(len(items) > 0, nil)
		default:
			r.findAnyItem(scan, nextShard, done)
		}
	}
	scan.ReadShards(firstShard, stride, nameSearchShardsPerJob, maxItemCount, handlePage)
}
