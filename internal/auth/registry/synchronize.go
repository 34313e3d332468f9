package registry

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	// LeaseDuration is how long a node relies on a synchronization, counted from its start. A write that
	// misses a node waits that long.
	LeaseDuration = 5 * time.Second
	// leaseMargin covers clocks that run at different rates.
	leaseMargin     = 100 * time.Millisecond
	roundInterval   = time.Second
	retryInterval   = 100 * time.Millisecond
	exchangeTimeout = 2 * time.Second
	// maxLeaseWait is how long a request waits for a synchronization before it is refused.
	maxLeaseWait = 2 * time.Second
)

// Peer is the registry of another node.
type Peer interface {
	ExchangeEntries(context.Context, *reprisev1.ExchangeEntriesRequest) (*reprisev1.ExchangeEntriesResponse, error)
}

// Config describes the registry of one node.
type Config struct {
	Store       *Store
	Self        platform.NodeID
	GetTopology func() *reprisev1.Topology
	// GetShardMap and ConfirmShardMap are those of a routing.Router. They are needed only if the topology has added groups.
	GetShardMap     func() *keyspace.ShardMap
	ConfirmShardMap func(context.Context) bool
	// GetPeer is called for each exchange, so a node's address may change.
	GetPeer func(platform.NodeID) Peer
	// GetOwnEntry, unless nil, returns an entry that this node adds once it is synchronized, or nil.
	GetOwnEntry func() *reprisev1.RegistryEntry
	// TakeoverTime, unless zero, is when this process took over the node's address from a bridge. That process keeps serving its
	// connections, but gets no further entries, so no write counts as stored here until its lease has ended.
	TakeoverTime time.Time
	// WaitForArchive, unless nil, is the last step of PutEntries.
	WaitForArchive func(context.Context, []*reprisev1.RegistryEntry) *reprisev1.Error
}

// Registry keeps a Store synchronized with the other nodes. It is safe for concurrent use.
//
// Invariant: while IsCurrent holds, the store has every entry whose PutEntries has returned.
type Registry struct {
	*Store
	config Config
	lease  atomic.Pointer[lease]
	clock  medianClock
}

// lease is immutable.
type lease struct {
	// startTime is the start of the latest successful synchronization.
	startTime time.Time
	// renewed is closed when the lease is replaced.
	renewed chan struct{}
}

// New returns a Registry that is not current until Run has synchronized it.
func New(config Config) *Registry {
	registry := &Registry{Store: config.Store, config: config}
	registry.lease.Store(&lease{renewed: make(chan struct{})})
	return registry
}

// IsCurrent reports whether the store has every acknowledged entry.
func (r *Registry) IsCurrent() bool { return r.GetRemainingLease() > 0 }

// GetRemainingLease returns how long IsCurrent holds without a further synchronization.
func (r *Registry) GetRemainingLease() time.Duration {
	now, startTime := time.Now(), r.lease.Load().startTime
	// Only the wall clock advances while the machine is suspended.
	return LeaseDuration - min(max(now.Sub(startTime), now.Round(0).Sub(startTime)), LeaseDuration)
}

// getPredecessorLeaseEnd returns a past time without Config.TakeoverTime.
func (r *Registry) getPredecessorLeaseEnd() time.Time {
	return r.config.TakeoverTime.Add(LeaseDuration + leaseMargin)
}

// WaitUntilCurrent returns UNAVAILABLE if IsCurrent does not hold within a short time.
func (r *Registry) WaitUntilCurrent(ctx context.Context) *reprisev1.Error {
	if r.IsCurrent() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxLeaseWait)
	defer cancel()
	for renewed := r.lease.Load().renewed; !r.IsCurrent(); renewed = r.lease.Load().renewed {
		select {
		case <-renewed:
		case <-ctx.Done():
			return r.NewUnsynchronizedError()
		}
	}
	return nil
}

// NewUnsynchronizedError describes a registry that is not current.
func (r *Registry) NewUnsynchronizedError() *reprisev1.Error {
	return reprisev1.NewError(rpc.Unavailable, "node %v reaches no majority of group %d or of another group, so it may not know every revoked token",
		r.config.Self, r.config.Self.Group)
}

// Run synchronizes until ctx ends. A round costs one small request to each peer in the group and one to another group.
func (r *Registry) Run(ctx context.Context) {
	var gossip sync.WaitGroup
	defer gossip.Wait()
	for ctx.Err() == nil {
		delay := retryInterval
		if r.synchronizeStore(ctx) {
			if r.addOwnEntry() {
				continue // The next round passes it on.
			}
			delay = roundInterval
			if len(r.listQuorumGroups()) > 1 {
				gossip.Go(func() {
					r.exchangeWithNode(ctx, platform.NodeID{Group: r.selectOtherGroup(), Slot: rand.N(platform.GroupSize)}, nil)
				})
			}
		}
		contexttime.Sleep(ctx, delay)
	}
}

func (r *Registry) addOwnEntry() (isAdded bool) {
	if r.config.GetOwnEntry == nil {
		return false
	}
	entry := r.config.GetOwnEntry()
	if entry == nil || entry.Revision <= r.FindEntry(entry.Name).GetRevision() {
		return false
	}
	_ = r.Merge([]*reprisev1.RegistryEntry{entry}) // ExchangeEntries reports and retries a failed write.
	return true
}

func (r *Registry) selectOtherGroup() int {
	groups := slices.DeleteFunc(r.listQuorumGroups(), func(group int) bool { return group == r.config.Self.Group })
	if len(groups) == 0 {
		return 0
	}
	return groups[rand.N(len(groups))]
}

// isAddedGroup reports whether group has joined by a resize, and so may lack the entries that were written before.
func (r *Registry) isAddedGroup(group int) bool {
	return group >= rpc.GetInitialGroupCount(r.config.GetTopology())
}

// hasHadShards reports whether the shard map proves that group has owned a shard. It then holds for good.
func (r *Registry) hasHadShards(group int) bool {
	return !r.isAddedGroup(group) || r.config.GetShardMap().CountShards(group) > 0 || r.config.GetShardMap().IsRemoved(group)
}

// listQuorumGroups returns the groups of which an intact majority has every acknowledged entry. A node of an added group
// becomes intact only by a synchronization that begins after the group's first shard, and every later write needs that group.
func (r *Registry) listQuorumGroups() (groups []int) {
	for group, addresses := range r.config.GetTopology().Groups {
		if !addresses.GetIsRetired() && r.hasHadShards(group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// synchronizeStore reads a quorum of the node's group or, if that is not quick, of another, and renews the lease.
func (r *Registry) synchronizeStore(ctx context.Context) bool {
	startTime := time.Now()
	results, pendingCount := make(chan bool, 2), 1
	firstGroup, becomesIntact := r.config.Self.Group, r.hasHadShards(r.config.Self.Group)
	if !slices.Contains(r.listQuorumGroups(), firstGroup) {
		firstGroup = r.selectOtherGroup()
	}
	go func() { results <- r.readQuorum(ctx, firstGroup) }()
	var fallback <-chan time.Time
	if len(r.listQuorumGroups()) > 1 {
		fallback = time.After(retryInterval)
	}
	for pendingCount > 0 || fallback != nil {
		select {
		case <-fallback:
			fallback, pendingCount = nil, pendingCount+1
			go func() { results <- r.readQuorum(ctx, r.selectOtherGroup()) }()
		case hasQuorum := <-results:
			pendingCount--
			if hasQuorum {
				if becomesIntact {
					_ = r.MarkIntact() // A store that cannot be written is current all the same. It acknowledges no write.
				}
				r.renewLease(startTime)
				return true
			}
		}
	}
	return false
}

func (r *Registry) renewLease(startTime time.Time) {
	for {
		previous := r.lease.Load()
		if !startTime.After(previous.startTime) {
			return
		}
		if r.lease.CompareAndSwap(previous, &lease{startTime: startTime, renewed: make(chan struct{})}) {
			close(previous.renewed)
			return
		}
	}
}

// readQuorum merges the entries of a majority of intact nodes of group. After a power cut no node is
// intact, and all five are needed: at least one of them has each entry, unless three disks were lost or the
// group was added after it.
func (r *Registry) readQuorum(ctx context.Context, group int) bool {
	answers := make(chan *reprisev1.ExchangeEntriesResponse, platform.GroupSize)
	for slot := range platform.GroupSize {
		go func() { answers <- r.exchangeWithNode(ctx, platform.NodeID{Group: group, Slot: slot}, nil) }()
	}
	answerCount, intactCount := 0, 0
	for range platform.GroupSize {
		if answer := <-answers; answer != nil {
			answerCount++
			if answer.Intact {
				intactCount++
			}
		}
		if intactCount >= platform.Majority {
			return true
		}
	}
	return answerCount == platform.GroupSize && !r.isAddedGroup(group)
}

// exchangeWithNode sends entries to the node id, merges what that node has, and gives it what it lacks. It returns
// nil if the node did not answer.
func (r *Registry) exchangeWithNode(ctx context.Context, id platform.NodeID, entries []*reprisev1.RegistryEntry) *reprisev1.ExchangeEntriesResponse {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var peer Peer = r
	if id != r.config.Self {
		peer = r.config.GetPeer(id)
	}
	response, err := peer.ExchangeEntries(ctx, &reprisev1.ExchangeEntriesRequest{Version: formatVersion, Digest: r.state.Load().digest, Entries: entries})
	if err != nil {
		_ = r.Merge(listAttachedEntries(err)) // ExchangeEntries reports and retries a failed write.
		return nil
	}
	if id.Group == r.config.Self.Group && response.TimeMicros != 0 {
		r.reachedMicros.Store(r.clock.addSample(id.Slot, response.TimeMicros))
	}
	if len(response.Entries) > 0 {
		_ = r.Merge(response.Entries) // ExchangeEntries reports and retries a failed write.
	}
	if current := r.state.Load(); !bytes.Equal(current.digest, response.Digest) {
		// The next round repeats this if it fails.
		_, _ = peer.ExchangeEntries(ctx, &reprisev1.ExchangeEntriesRequest{Version: formatVersion, Digest: current.digest, Entries: current.sorted})
	}
	return response
}
