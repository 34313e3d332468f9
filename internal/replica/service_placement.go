package replica

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

// GetPlacement returns the shard map, and the result of engine.State.GetPlacement.
func (i *Inspector) GetPlacement() (*keyspace.ShardMap, *enginepb.Placement) {
	return i.machine.state.GetShardMap(), i.machine.state.GetPlacement()
}

// ChangePlacement calls done once change is applied or refused.
func (i *Inspector) ChangePlacement(change *enginepb.PlacementChange, done func(struct{}, *request.Error)) {
	answer := holdAnswer(i.leadership, request.OutcomeUnknown, done)
	checkChange := func() *request.Error {
		if err := i.machine.state.CheckPlacementChange(change); err != nil {
			return request.NewError(request.FailedPrecondition, "%v", err)
		}
		return nil
	}
	if err := checkChange(); err != nil {
		answer(struct{}{}, err)
		return
	}
	i.leadership.leader.ChangePlacement(change, func(isApplied bool) {
		if isApplied {
			answer(struct{}{}, checkChange())
		} else {
			done(struct{}{}, leader.NewUnconfirmedError(request.OutcomeUnknown, i.self))
		}
	})
}

// GetShardMap returns the shard map as of the last committed entry, or nil while no state is loaded.
func (r *Replica) GetShardMap() *keyspace.ShardMap {
	if r.machine.state == nil {
		return nil
	}
	if r.machine.uncommitted.Len() > 0 {
		return r.machine.uncommitted.Peek().previousShardMap
	}
	return r.machine.state.GetShardMap()
}

// checkShardIsServed returns a redirect if shard is moving, or belongs to another group.
func (m *stateMachine) checkShardIsServed(shard int) *request.Error {
	shardMap, frozen := m.state.GetShardMap(), m.state.GetFrozenShards()
	if shardMap.GetGroup(shard) == m.state.GetGroup() && (frozen == nil || !frozen.Contains(shard)) {
		return nil
	}
	return request.NewRedirect(shardMap.GetEpoch(), "shard %d is moving from group %d, or belongs to another", shard, m.state.GetGroup())
}

// EstimateShardSize is [engine.State.EstimateShardSize] for a shard of this group, and otherwise zero.
func (i *Inspector) EstimateShardSize(shard int) int {
	if state := i.machine.state; state.GetShardMap().GetGroup(shard) == i.self.Group {
		return state.EstimateShardSize(shard)
	}
	return 0
}
