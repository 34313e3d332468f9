package checker

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// moveModel follows the ownership of shards. The other models describe the whole cluster, so a move changes only which
// group's state and clock they consult.
type moveModel struct {
	// latestMap has the highest epoch that any group has applied, and digests those of all epochs.
	latestMap *keyspace.ShardMap
	digests   map[uint64]uint64
	// owners has the group that has last got each shard. isReleased is set once that group has given it up.
	owners     [keyspace.ShardCount]int
	isReleased [keyspace.ShardCount]bool
	// inTransit has the open transactions of the released shards.
	inTransit []transit
	// exportTimes has the monotonic time of each group at its last export, which was for the move with the number in exportNumbers.
	exportTimes   map[int]int64
	exportNumbers map[int]uint64
}

type transit struct {
	*transaction
	hasProcessedRequest bool
}

func newMoveModel(groupCount int) moveModel {
	m := moveModel{
		latestMap: keyspace.NewInitialShardMap(groupCount), digests: map[uint64]uint64{},
		exportTimes: map[int]int64{}, exportNumbers: map[int]uint64{},
	}
	for shard := range m.owners {
		m.owners[shard] = m.latestMap.GetGroup(shard)
	}
	return m
}

// GetShardMap returns the latest map that any group has applied.
func (c *Checker) GetShardMap() *keyspace.ShardMap { return c.moves.latestMap }

// isServed reports whether a start or a message for shard takes effect in the next entry of g.
func (c *Checker) isServed(g *groupLog, shard int) bool {
	frozen := g.state.GetFrozenShards()
	isServed := !g.state.HasSeenMove() || c.moves.owners[shard] == g.group && !c.moves.isReleased[shard] && (frozen == nil || !frozen.Contains(shard))
	if !isServed {
		c.countEvent("write voided by a move")
	}
	return isServed
}

// findRaisedTime returns the source's time if chunks commit a move to g, and otherwise zero. The timers that the rest of the
// entry starts count from that time, unless it is earlier than the entry's.
func findRaisedTime(g *groupLog, chunks []*enginepb.Chunk) (raisedTime int64) {
	if move := g.state.GetHandover().GetProgress().GetMove(); move == nil || int(move.Target) != g.group {
		return 0
	}
	for _, chunk := range chunks {
		var content enginepb.ChunkContent
		decodeMessage(chunk.Content, &content)
		for _, message := range content.Messages {
			if decision := message.Handover; decision.GetKind() == enginepb.HandoverKind_HANDOVER_KIND_DECISION && decision.Failure == "" {
				raisedTime = max(raisedTime, decision.Time)
			}
		}
	}
	return raisedTime
}

// followMoves is called after each entry of g, which had the map previous before it.
func (c *Checker) followMoves(g *groupLog, previous *keyspace.ShardMap) {
	m, present := &c.moves, g.state.GetShardMap()
	if precopy := g.state.GetHandover().GetPrecopy(); precopy.GetIsCommitted() {
		c.countEvent("committed pre-copy")
	} else if precopy.GetIsDecided() {
		c.countEvent("aborted pre-copy")
	}
	if handover := g.state.GetHandover(); handover.GetProgress().GetPhase() == enginepb.MovePhase_MOVE_PHASE_EXPORTED && m.exportNumbers[g.group] != handover.MoveNumber {
		m.exportTimes[g.group], m.exportNumbers[g.group] = g.time.monotonic, handover.MoveNumber
	}
	if present == previous {
		return
	}
	if digest, exists := m.digests[present.GetEpoch()]; exists && digest != present.GetDigest() {
		Fail(CheckMove, "group %d has another shard map of epoch %d than the other groups", g.group, present.GetEpoch())
	}
	m.digests[present.GetEpoch()] = present.GetDigest()
	if present.GetEpoch() > m.latestMap.GetEpoch() {
		m.latestMap = present
	}
	if present.IsRemoved(g.group) {
		c.countEvent("removed group")
	}
	var adopted keyspace.ShardSet
	for shard := range keyspace.ShardCount {
		switch wasOwned, isOwned := previous.GetGroup(shard) == g.group, present.GetGroup(shard) == g.group; {
		case wasOwned && !isOwned:
			m.isReleased[shard] = true
		case isOwned && !wasOwned && !m.isReleased[shard]:
			Fail(CheckMove, "group %d owns shard %d, which group %d has not given up", g.group, shard, m.owners[shard])
		case isOwned && !wasOwned:
			adopted.Add(shard)
		}
	}
	g.openTransactions = slices.DeleteFunc(g.openTransactions, func(t *transaction) bool {
		isLeaving := m.isReleased[keyspace.GetTransactionShard(t.id)] && t.outcome == nil
		if isLeaving {
			m.inTransit = append(m.inTransit, transit{t, t.hasClaim})
		}
		return isLeaving
	})
	if adopted != (keyspace.ShardSet{}) {
		c.adoptShards(g, &adopted)
	}
}

func (c *Checker) adoptShards(g *groupLog, shards *keyspace.ShardSet) {
	c.countEvent("committed move")
	m := &c.moves
	source := m.owners[shards.ListShards()[0]]
	// Each group has its own monotonic time. A moved timer keeps what remained at the export.
	monotonicOffset := g.time.monotonic - m.exportTimes[source]
	for _, t := range c.transactions {
		isMoving := shards.Contains(keyspace.GetTransactionShard(t.id))
		if t.start != nil && t.outcome == nil {
			t.groupTimes = slices.Clone(t.groupTimes)
			t.groupTimes[g.group].wall = min(t.groupTimes[g.group].wall, t.groupTimes[source].wall)
			for _, operation := range t.operations {
				c.moveArrivals(operation, shards, g.group, isMoving, monotonicOffset)
				if isMoving {
					operation.timerStart.addMonotonicOffset(monotonicOffset)
				}
			}
			if isMoving {
				t.timerStart.addMonotonicOffset(monotonicOffset)
			}
		}
		if isMoving {
			t.home = g.group
		}
	}
	for _, moved := range c.messages.all {
		if shards.Contains(keyspace.GetShard(moved.content.Address)) {
			moved.timerStart.addMonotonicOffset(monotonicOffset)
			moved.groupTimes, moved.earliestTimes = slices.Clone(moved.groupTimes), slices.Clone(moved.earliestTimes)
			moved.groupTimes[g.group], moved.earliestTimes[g.group] = moved.groupTimes[source], moved.earliestTimes[source]
		}
	}
	for _, shard := range shards.ListShards() {
		m.owners[shard], m.isReleased[shard] = g.group, false
	}
	m.inTransit = slices.DeleteFunc(m.inTransit, func(t transit) bool {
		if t.home != g.group {
			return false
		}
		c.countEvent("moved transaction")
		if !t.isOverdue && t.timerStart.getOverdueTime(t.duration, g.time) >= 0 {
			t.isOverdue, t.hasRequestAtDeadline = true, t.hasProcessedRequest
		}
		g.openTransactions = append(g.openTransactions, t.transaction)
		return true
	})
}

// moveArrivals precedes the change of the owners of shards, and of the home of the operation if isHomeMoving is set.
func (c *Checker) moveArrivals(operation *issuedOperation, shards *keyspace.ShardSet, target int, isHomeMoving bool, monotonicOffset int64) {
	moved := map[int]arrival{}
	for _, address := range operation.listAddresses() {
		owner := c.getOwner(address)
		previous, hasArrived := operation.getArrival(owner)
		isKeyMoving := shards.Contains(keyspace.GetShard(address))
		if !hasArrived || !isKeyMoving && !isHomeMoving {
			continue
		}
		if isKeyMoving {
			owner = target
			previous.start.addMonotonicOffset(monotonicOffset)
			if operation.choice == nil {
				c.countEvent("moved wait of " + operation.Kind.String())
			}
		}
		if other, exists := moved[owner]; exists {
			previous = previous.mergeWith(other)
		}
		moved[owner] = previous
	}
	for owner, previous := range moved {
		if other, exists := operation.movedArrivals[owner]; exists {
			previous = previous.mergeWith(other)
		} else if operation.movedArrivals == nil {
			operation.movedArrivals = map[int]arrival{}
		}
		operation.movedArrivals[owner] = previous
	}
}

func (o *issuedOperation) listAddresses() (addresses [][]byte) {
	for _, selectCase := range o.Cases {
		addresses = append(addresses, selectCase.Address)
	}
	if len(o.Address) > 0 {
		addresses = append(addresses, o.Address)
	}
	return addresses
}

// ListActiveShards returns those of the open transactions and of their keys, and those of the latest transaction and message.
// A shard is repeated for each use.
func (c *Checker) ListActiveShards() (shards []int) {
	for index, id := range c.transactionIDs {
		if t := c.transactions[id]; t.outcome == nil || index == len(c.transactionIDs)-1 {
			shards = append(shards, keyspace.GetTransactionShard(id))
			for _, operation := range t.operations {
				for _, address := range operation.listAddresses() {
					shards = append(shards, keyspace.GetShard(address))
				}
			}
		}
	}
	if all := c.messages.all; len(all) > 0 {
		shards = append(shards, keyspace.GetShard(all[len(all)-1].content.Address))
	}
	slices.Sort(shards)
	return shards
}

func (c *Checker) describeUnfinishedMove() string {
	if !c.groups[0].state.HasSeenMove() {
		return ""
	}
	if placement := c.groups[0].state.GetPlacement(); placement.IsMoving || placement.Target != nil && !placement.IsPaused {
		return fmt.Sprintf("the resize has not ended after move %d; its last failure is %q", placement.MoveNumber, placement.LastFailure)
	}
	for _, group := range c.moves.latestMap.ListGroups() {
		if state := c.groups[group].state; state.GetHandover().GetProgress() != nil || state.GetShardMap().GetEpoch() < c.moves.latestMap.GetEpoch() {
			return fmt.Sprintf("group %d lacks the decision of a move", group)
		}
	}
	return ""
}
