package replica

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/topology"
)

// This file keeps a replica from serving a shard that another group owns. journal/shard-map.md has the argument.

const (
	// checkedLogBytes hold thousands of IDs, or the entries of an idle week.
	checkedLogBytes = 64 << 20
	// ownershipAlarmDuration is how long a voided command is reported.
	ownershipAlarmDuration = 10 * time.Minute
)

// checkStoredLog compares the topology with the IDs and keys in the log of a directory that has no record of its
// shard map. It precedes Apply, whose results under a wrong map would contradict the stored history.
func (r *Replica) checkStoredLog() error {
	// Damage is left to the replay of the log, which rebuilds the replica.
	payloads, _ := r.consensus.ReadLogPrefix(checkedLogBytes)
	state := engine.New(r.config.Self.Group, r.config.GroupCount)
	for _, payload := range payloads {
		entry := &enginepb.Entry{}
		if err := entry.UnmarshalVTUnsafe(payload); err != nil {
			break
		}
		if err := state.CheckOwnership(entry); err != nil {
			return fmt.Errorf("%w: in the log of %s, %w", keyspace.ErrShardMapMismatch, r.config.Directory, err)
		}
	}
	return nil
}

// checkShardMap runs at each tick.
func (r *Replica) checkShardMap() {
	votes, status := &r.shardMapVotes, r.consensus.GetStatus()
	if r.config.ListTopologyConflicts != nil {
		votes.conflicts = r.config.ListTopologyConflicts()
	}
	if !r.isShardMapVerified {
		r.verifyShardMap(status)
	}
	// A refusal outlasts an outage of the nodes that have caused it.
	refusal := votes.describeExclusion(r.isNewGroup())
	if refusal != "" || len(votes.listUnconfirmedGroups()) == 0 {
		r.shardMapRefusal = refusal
	}
	if status.Role == consensus.RoleLeader || r.shardMapRefusal != "" {
		r.requestShardMapVotes()
	}
}

// verifyShardMap lets a directory without a record adopt the map once its group has confirmed it. An empty
// directory that is started with a wrong topology therefore stays usable.
func (r *Replica) verifyShardMap(status consensus.Status) {
	votes, self := &r.shardMapVotes, r.config.Self
	conflict, exists := votes.findMajorityConflict(func(conflict topology.Conflict) bool {
		return conflict.Node.Group == self.Group
	})
	if exists {
		r.stopForReplacement(fmt.Errorf("%w: it has %d groups, but a majority of group %d has %d",
			keyspace.ErrShardMapMismatch, r.config.GroupCount, self.Group, conflict.GroupCount))
		return
	}
	// A leader has applied the whole log under the map.
	isConfirmed := status.Role == consensus.RoleLeader && status.Serving
	if status.LeaderSlot != platform.NoSlot && status.LeaderSlot != self.Slot {
		isConfirmed = votes.hasConfirmed(platform.NodeID{Group: self.Group, Slot: status.LeaderSlot})
	}
	if !isConfirmed || r.state == nil {
		return
	}
	if err := r.config.StoreShardMap(); err != nil {
		// The next start verifies the map again.
		r.config.Logger.Warn("storing the shard map failed", "error", err)
	}
	r.markShardMapVerified()
}

func (r *Replica) markShardMapVerified() {
	r.isShardMapVerified = true
	r.peers.SetShardMapDigest(r.shardMap.GetDigest())
}

// isNewGroup reports whether the group has never applied an entry.
func (r *Replica) isNewGroup() bool { return r.state != nil && r.state.GetTime() == 0 }

// listAwaitedGroups returns the groups that must confirm the map before this one writes its first entry, or ends
// a refusal. Until all have, one of them may own this group's shards under another map.
func (r *Replica) listAwaitedGroups() []int {
	if !r.isNewGroup() && r.shardMapRefusal == "" {
		return nil
	}
	return r.shardMapVotes.listUnconfirmedGroups()
}

func (r *Replica) requestShardMapVotes() {
	for _, group := range r.listAwaitedGroups() {
		r.peers.Probe(group)
	}
}

// describeShardMapFault returns the text of the derived alarm, or "".
func (r *Replica) describeShardMapFault() string {
	if r.shardMapRefusal != "" {
		return r.shardMapRefusal
	}
	if groups := r.listAwaitedGroups(); len(groups) > 0 && r.consensus.GetStatus().Role == consensus.RoleLeader {
		return fmt.Sprintf("group %d is new, and serves once a majority of each of the groups %v runs with the same topology",
			r.config.Self.Group, groups)
	}
	return r.shardMapVotes.describeConflict()
}

// handleOwnershipError deals with the Result.OwnershipError of the entry at index. It may stop the replica.
func (r *Replica) handleOwnershipError(index uint64, err error) {
	switch {
	case err == nil:
	case !r.state.IsShardMapReplicated():
		r.stopForReplacement(fmt.Errorf("%w: in log entry %d, %w", keyspace.ErrShardMapMismatch, index, err))
	case r.leader != nil:
		// Every replica voids the command alike, so only its acknowledgment must be prevented.
		r.stopForReplacement(fmt.Errorf("this leader has proposed a void command in log entry %d: %w", index, err))
	default:
		r.raiseAlarm(alarmShardMap, ownershipAlarmDuration, fmt.Sprintf("a command of log entry %d is void: %v", index, err))
	}
}

func newOwnershipError(cause error) *reprisev1.Error {
	if cause == nil {
		return nil
	}
	return reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, "%v", cause)
}

// checkServingWrites is CheckServing for a request whose writes must all belong to this group.
func (r *Replica) checkServingWrites(request *leader.Request) *reprisev1.Error {
	if err := r.CheckServing(); err != nil {
		return err
	}
	return newOwnershipError(request.CheckOwnership(r.shardMap, r.config.Self.Group))
}

// checkServingIDs is CheckServing for transactions whose home must be this group.
func (r *Replica) checkServingIDs(ids []string) *reprisev1.Error {
	err := r.CheckServing()
	for i := 0; i < len(ids) && err == nil; i++ {
		err = newOwnershipError(r.shardMap.CheckHome(ids[i], r.config.Self.Group))
	}
	return err
}

func (r *Replica) checkOwner(addresses [][]byte) (err error) {
	for i := 0; i < len(addresses) && err == nil; i++ {
		err = r.shardMap.CheckOwner(addresses[i], r.config.Self.Group)
	}
	return err
}

// findReadRefusal returns why this group must not answer request, or "".
func (r *Replica) findReadRefusal(request *peerpb.ReadRequest) string {
	if err := r.checkOwner(request.Addresses); err != nil {
		return err.Error()
	}
	if r.shardMapRefusal == "" && r.leader == nil {
		return noLeaderFailure
	}
	return r.shardMapRefusal
}

// refuseReads answers the requests that this replica must not serve, and returns the others.
func (r *Replica) refuseReads(from platform.NodeID, requests []*peerpb.ReadRequest) []*peerpb.ReadRequest {
	accepted := requests[:0]
	for _, request := range requests {
		if failure := r.findReadRefusal(request); failure != "" {
			r.peers.Send(from, &peerpb.Frame{ReadReplies: []*peerpb.ReadReply{{Id: request.Id, Failure: failure}}})
		} else {
			accepted = append(accepted, request)
		}
	}
	return accepted
}

// CheckHome returns an error unless this group is the home of id.
func (i Inspector) CheckHome(id string) *reprisev1.Error {
	return newOwnershipError(i.replica.shardMap.CheckHome(id, i.replica.config.Self.Group))
}

// CheckOwner returns an error unless this group owns all addresses.
func (i Inspector) CheckOwner(addresses [][]byte) *reprisev1.Error {
	return newOwnershipError(i.replica.checkOwner(addresses))
}
