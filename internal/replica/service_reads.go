package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/read"
)

// nameSearchShardsPerJob bounds the time for which FindName occupies the data store's queue.
const nameSearchShardsPerJob = 256

// ReadService reads counters and maps.
type ReadService struct {
	leadership  *leadership
	machine     *stateMachine
	shardMap    *shardMapGuard
	coordinator *read.Coordinator
}

func newReadService(
	leadership *leadership, machine *stateMachine, shardMap *shardMapGuard, coordinator *read.Coordinator,
) *ReadService {
	return &ReadService{leadership, machine, shardMap, coordinator}
}

// ReadSnapshot returns one snapshot of addresses in any groups. The replica need not lead.
func (s *ReadService) ReadSnapshot(addresses [][]byte, done func(*read.Snapshot, *request.Error)) {
	if s.leadership.consensus.GetStatus().IsHalted {
		done(nil, request.NewError(request.NotLeader, "node %v has stopped its replica", s.leadership.self))
		return
	}
	if s.shardMap.refusal != nil {
		done(nil, newOwnershipError(s.shardMap.refusal))
		return
	}
	s.coordinator.Read(addresses, done)
}

// FindName reports whether a deployment of this group declares a counter or, with isMap, a map, or the group has data
// under its name. Data outlives the deployments that declared it.
func (s *ReadService) FindName(name string, isMap bool, done func(bool, *request.Error)) {
	kind, getDeclaredNames := keyspace.Counter, (*programpb.Manifest).GetCounters
	if isMap {
		kind, getDeclaredNames = keyspace.Map, (*programpb.Manifest).GetMaps
	}
	runAfterReadIndex(s.leadership, done, func() {
		for _, deployment := range s.machine.getDeployments() {
			if slices.Contains(getDeclaredNames(deployment.Manifest), name) {
				done(true, nil)
				return
			}
		}
		s.findAnyItem(s.machine.data.BeginScan(keyspace.NewAddress(kind, name, "")), datastore.ScanPosition{}, done)
	})
}

func (s *ReadService) findAnyItem(scan *datastore.Scan, first datastore.ScanPosition, done func(bool, *request.Error)) {
	const stride = 1
	handlePage := func(items []datastore.Item, next datastore.ScanPosition, err error) {
		switch {
		case err != nil:
			done(false, s.leadership.newUnavailableError(err))
		case len(items) > 0 || next.Shard >= keyspace.ShardCount:
			done(len(items) > 0, nil)
		default:
			s.findAnyItem(scan, next, done)
		}
	}
	scan.ReadPage(first, stride, datastore.PageLimits{ShardCount: nameSearchShardsPerJob, ItemCount: 1, ByteCount: 1}, handlePage)
}
