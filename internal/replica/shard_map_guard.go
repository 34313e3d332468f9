package replica

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/replica/read"
	"github.com/gendry-freight/reprise/internal/topology"
)

// checkedLogBytes hold thousands of IDs, or the entries of an idle week.
const checkedLogBytes = 64 << 20

// shardMapGuard keeps a replica from serving a shard that another group owns. journal/shard-map.md has the argument.
type shardMapGuard struct {
	environment
	// shardMap is the initial map, which identifies the cluster's topology.
	shardMap *keyspace.ShardMap
	machine  *stateMachine
	peers    *peers.Directory
	// These are Config.StoreShardMap, Config.ListTopologyConflicts and Config.ListAddedGroups.
	storeShardMap   func() error
	listConflicts   func() []topology.Conflict
	listAddedGroups func() []int

	votes      shardMapVotes
	isVerified bool
	// hasEmptyStream is set for each group whose leader has reported that it has no chunk from this group.
	hasEmptyStream map[int]bool
	// refusal, unless nil, says why the group serves no request.
	refusal error
}

func newShardMapGuard(
	env environment, shardMap *keyspace.ShardMap, machine *stateMachine, directory *peers.Directory, config *Config,
) *shardMapGuard {
	g := &shardMapGuard{
		environment: env, shardMap: shardMap, machine: machine, peers: directory,
		storeShardMap: config.StoreShardMap, listConflicts: config.ListTopologyConflicts, listAddedGroups: config.ListAddedGroups,
		votes: newShardMapVotes(env.self.Group, shardMap), hasEmptyStream: map[int]bool{},
	}
	if g.storeShardMap == nil {
		g.markVerified()
	}
	return g
}

// isForeign reports whether the sender of frame has another map. Any stage may call it.
func (g *shardMapGuard) isForeign(frame *peerpb.Frame) bool { return g.votes.isForeign(frame) }

// checkFrame returns an error if the sender of frame has another map, and otherwise counts its vote. mayUnblockLeader
// is set for a further vote that a new group has received.
func (g *shardMapGuard) checkFrame(from platform.NodeID, frame *peerpb.Frame) (mayUnblockLeader bool, err error) {
	if g.votes.isForeign(frame) {
		return false, fmt.Errorf("node %v has the shard map %016x, expected that of %v",
			from, frame.GetShardMapDigest(), g.shardMap)
	}
	isNewVote := g.votes.recordFrame(from, frame)
	if frame.ReceivedSequence != nil && frame.LeaderSlot != nil && int(*frame.LeaderSlot) == from.Slot {
		isEmpty := *frame.ReceivedSequence == 0
		isNewVote = isNewVote || isEmpty && !g.hasEmptyStream[from.Group]
		g.hasEmptyStream[from.Group] = isEmpty
	}
	return isNewVote && g.machine.isNewGroup(), nil
}

// handleTick returns an error if the replica must stop.
func (g *shardMapGuard) handleTick(status consensus.Status) error {
	if g.listConflicts != nil {
		g.votes.conflicts = g.listConflicts()
	}
	if !g.isVerified {
		if err := g.verifyShardMap(status); err != nil {
			return err
		}
	}
	// A refusal outlasts an outage of the nodes that have caused it.
	refusal := g.votes.checkMembership(g.machine.isNewGroup())
	if refusal != nil || len(g.votes.listUnconfirmedGroups()) == 0 {
		g.refusal = refusal
	}
	if status.Role == consensus.RoleLeader || g.refusal != nil {
		g.requestVotes()
	}
	return nil
}

// verifyShardMap lets a directory without a record adopt the map once its group has confirmed it. An empty
// directory that is started with a wrong topology therefore stays usable.
func (g *shardMapGuard) verifyShardMap(status consensus.Status) error {
	conflict, exists := g.votes.findMajorityConflict(func(conflict topology.Conflict) bool {
		return conflict.Node.Group == g.self.Group
	})
	if exists {
		return fmt.Errorf("%w: it has %d groups, but a majority of group %d has %d",
			keyspace.ErrShardMapMismatch, g.shardMap.GetGroupCount(), g.self.Group, conflict.GroupCount)
	}
	// A leader has applied the whole log under the map.
	isConfirmed := status.Role == consensus.RoleLeader && status.Serving
	if status.LeaderSlot != platform.NoSlot && status.LeaderSlot != g.self.Slot {
		isConfirmed = g.votes.hasConfirmed(platform.NodeID{Group: g.self.Group, Slot: status.LeaderSlot})
	}
	if !isConfirmed || g.machine.state == nil {
		return nil
	}
	if err := g.storeShardMap(); err != nil {
		// The next start verifies the map again.
		g.logger.Warn("storing the shard map failed", "error", err)
	}
	g.markVerified()
	return nil
}

func (g *shardMapGuard) markVerified() {
	g.isVerified = true
	g.peers.SetShardMapDigest(g.shardMap.GetDigest())
}

// listAwaitedGroups returns the groups that must confirm the map before this group writes its first entry, or ends
// a refusal. Until all have, one of them may own this group's shards under another map. A new group also awaits their
// leaders' reports, because its first chunks would hide from lostStateDetector that it has run before.
func (g *shardMapGuard) listAwaitedGroups() []int {
	if !g.machine.isNewGroup() && g.refusal == nil {
		return nil
	}
	groups := g.votes.listUnconfirmedGroups()
	if g.machine.isNewGroup() {
		for _, group := range g.listWitnessGroups() {
			if !g.hasEmptyStream[group] && group != g.self.Group && !slices.Contains(groups, group) {
				groups = append(groups, group)
			}
		}
	}
	return groups
}

// listWitnessGroups returns the groups that may have seen an earlier state of this new group.
func (g *shardMapGuard) listWitnessGroups() []int {
	if !g.shardMap.HasGroup(g.self.Group) {
		return []int{0} // See countWitnessGroups.
	}
	return append(slices.Clone(g.shardMap.ListGroups()), g.listUnknownGroups()...)
}

// listUnknownGroups returns the groups of the topology that the state has never had. Each is about to be added, unless the state
// is older than its addition.
func (g *shardMapGuard) listUnknownGroups() []int {
	if g.listAddedGroups == nil {
		return nil
	}
	return slices.DeleteFunc(g.listAddedGroups(), func(group int) bool { return group < g.machine.state.GetStreamCount() })
}

// hasWitness reports whether another group has acknowledged a chunk of this one, or there is no other. Until then this
// group must not serve, because lostStateDetector would not notice the loss of its commits.
func (g *shardMapGuard) hasWitness() bool {
	for group := range g.machine.state.GetStreamCount() {
		if g.machine.state.GetStream(group).LastAcknowledged > 0 {
			return true
		}
	}
	return g.shardMap.GetGroupCount() == 1 && g.self.Group == 0
}

func (g *shardMapGuard) requestVotes() {
	for _, group := range g.listAwaitedGroups() {
		g.peers.ProbeGroup(group)
	}
}

// findFault returns the cause of the derived alarm, or nil.
func (g *shardMapGuard) findFault(role consensus.Role) error {
	if g.refusal != nil {
		return g.refusal
	}
	if groups := g.listAwaitedGroups(); len(groups) > 0 && role == consensus.RoleLeader {
		return fmt.Errorf(
			"group %d is new, and serves once a majority of each of the groups %v runs with the same topology and has a leader",
			g.self.Group, groups)
	}
	if role == consensus.RoleLeader && g.machine.state != nil && !g.hasWitness() {
		return fmt.Errorf("group %d is new, and serves once another group has acknowledged it", g.self.Group)
	}
	return g.votes.checkConflicts()
}

func newOwnershipError(cause error) *request.Error {
	if cause == nil {
		return nil
	}
	return request.NewError(request.FailedPrecondition, "%v", cause)
}

// getPresentMap returns the map of the state, which on a follower need not be committed.
func (g *shardMapGuard) getPresentMap() *keyspace.ShardMap {
	if g.machine.state == nil {
		return g.shardMap
	}
	return g.machine.state.GetShardMap()
}

func (g *shardMapGuard) newRedirect(cause error) *request.Error {
	if cause == nil {
		return nil
	}
	return request.NewRedirect(g.getPresentMap().GetEpoch(), "%v", cause)
}

// checkHome returns an error unless this group is the home of all ids.
func (g *shardMapGuard) checkHome(ids ...string) (err *request.Error) {
	for i := 0; i < len(ids) && err == nil; i++ {
		err = g.newRedirect(g.getPresentMap().CheckHome(ids[i], g.self.Group))
	}
	return err
}

// checkOwner returns an error unless this group owns all addresses.
func (g *shardMapGuard) checkOwner(addresses [][]byte) (err *request.Error) {
	for i := 0; i < len(addresses) && err == nil; i++ {
		err = g.newRedirect(g.getPresentMap().CheckOwner(addresses[i], g.self.Group))
	}
	return err
}

// checkRead returns an error if this replica must not serve a read of addresses.
func (g *shardMapGuard) checkRead(addresses [][]byte, isLeading bool) error {
	if err := g.checkOwner(addresses); err != nil {
		return err
	}
	if g.refusal == nil && !isLeading {
		return read.ErrNoLeader
	}
	return g.refusal
}

// refuseReads answers the requests and queries that this replica must not serve, and removes them from frame.
func (g *shardMapGuard) refuseReads(from platform.NodeID, frame *peerpb.Frame, isLeading bool) {
	if len(frame.CommitQueries) > 0 && g.checkRead(nil, isLeading) != nil {
		frame.CommitQueries = nil
		g.peers.Send(from, &peerpb.Frame{}) // Its header names the leader.
	}
	accepted := frame.ReadRequests[:0]
	for _, readRequest := range frame.ReadRequests {
		if err := g.checkRead(readRequest.Addresses, isLeading); err != nil {
			reply := &peerpb.ReadReply{Id: readRequest.Id, Failure: err.Error()}
			g.peers.Send(from, &peerpb.Frame{ReadReplies: []*peerpb.ReadReply{reply}})
		} else {
			accepted = append(accepted, readRequest)
		}
	}
	frame.ReadRequests = accepted
}
