package simulator

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/replica"
)

// FirstMoveSeed is the first of the seeds whose schedules move shards.
const FirstMoveSeed = 1_000_000_000

// staleMapProbability sends a request to any group, once the shard map has changed.
const staleMapProbability = 0.1

// configureMoves adapts the options, the duration and the number of actions of a random schedule.
func configureMoves(options *Options, random *rand.Rand, duration time.Duration, actionCount int) (time.Duration, int) {
	options.AddedGroupCount = random.IntN(2)
	if options.GroupCount == 1 {
		options.AddedGroupCount++
	}
	if random.IntN(4) == 0 {
		options.Settings.StateCacheBytes = 1
	}
	if options.Seed%4 == 0 {
		options.WorkBudget = 1 // Every reservation is then pre-copied.
	}
	return duration, 2 * actionCount
}

// drawOwner returns the group to which a client sends a request for shard.
func (c *Cluster) drawOwner(shard int) int {
	shardMap := c.Checker.GetShardMap()
	if !shardMap.IsInitial() && c.drawChance(staleMapProbability) {
		return c.random.IntN(shardMap.GetGroupCount())
	}
	return shardMap.GetGroup(shard)
}

// listOwners returns the groups that have shards.
func (c *Cluster) listOwners() []int {
	shardMap := c.Checker.GetShardMap()
	return slices.DeleteFunc(shardMap.ListGroups(), func(group int) bool { return shardMap.CountShards(group) == 0 })
}

// MoveShards asks group 0 to add all groups of the cluster, to give each shard to the result of getGroup, and to remove
// removedGroups. done may be nil, and is called once the request is logged.
func (c *Cluster) MoveShards(getGroup func(shard, owner int) int, removedGroups []uint32, done func()) {
	present := c.Checker.GetShardMap()
	target := &enginepb.ShardMap{
		Epoch: present.GetEpoch() + 1, GroupCount: uint32(len(c.groups)), RemovedGroups: append(present.ListRemovedGroups(), removedGroups...),
	}
	for shard := range keyspace.ShardCount {
		target.Groups = binary.LittleEndian.AppendUint16(target.Groups, uint16(getGroup(shard, present.GetGroup(shard))))
	}
	callUntilSuccess(c, func() *Node { return c.drawTarget(0) }, requestTimeout, func(r *replica.Replica, reply func(struct{}, *reprisev1.Error)) {
		r.Inspection.GetInspector(false, replicaapi.ConvertError(func(inspector *replica.Inspector, err *reprisev1.Error) {
			if err != nil {
				reply(struct{}{}, err)
				return
			}
			inspector.ChangePlacement(&enginepb.PlacementChange{Target: target}, replicaapi.ConvertError(reply))
		}))
	}, func(struct{}) {
		if done != nil {
			done()
		}
	})
}

// startMoves keeps moving the shards that are in use for duration. One schedule in ten then drains and removes a group.
func (c *Cluster) startMoves(duration time.Duration) {
	endTime, drainsGroup := c.World.Now()+duration, c.drawChance(0.1)
	if drainsGroup {
		endTime -= c.drawDuration(0, duration)
	}
	var moveActiveShards func()
	moveActiveShards = func() {
		switch {
		case c.World.Now() >= endTime:
			if drainsGroup {
				c.drainGroup(1 + c.random.IntN(len(c.groups)-1))
			}
		// One target in 50 replaces an unfinished one.
		case c.Checker.GetState(0).GetPlacement().GetTarget() != nil && !c.drawChance(0.02):
			c.Schedule(pollInterval, moveActiveShards)
		default:
			// Few shards move at once, while their transactions are still open.
			targets, group := map[int]int{}, c.random.IntN(len(c.groups))
			if shards := c.Checker.ListActiveShards(); len(shards) > 0 {
				for range drawElement(c.random, 1, 1, 3, 7) {
					shard := drawElement(c.random, shards...)
					if c.Checker.GetShardMap().GetGroup(shard) == group {
						group = (group + 1) % len(c.groups)
					}
					targets[shard] = group
				}
			}
			c.MoveShards(func(shard, owner int) int {
				if target, exists := targets[shard]; exists {
					return target
				}
				return owner
			}, nil, func() { c.Schedule(c.drawDuration(0, 20*time.Millisecond), moveActiveShards) })
		}
	}
	c.Schedule(0, moveActiveShards)
}

func (c *Cluster) drainGroup(drained int) {
	successor := (drained + 1 + c.random.IntN(len(c.groups)-1)) % len(c.groups)
	c.MoveShards(func(_, owner int) int {
		if owner == drained {
			return successor
		}
		return owner
	}, []uint32{uint32(drained)}, nil)
}
