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

// GetShardMap returns the shard map of the replicated state, or nil while no state is loaded.
func (r *Replica) GetShardMap() *keyspace.ShardMap {
	if r.machine.state == nil {
		return nil
	}
	return r.machine.state.GetShardMap()
}
