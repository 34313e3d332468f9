package keyspace

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// initialEpoch is the epoch of a new cluster's shard map.
const initialEpoch = 1

// ErrShardMapMismatch is matched by the error of a node whose topology disagrees with its data or its group.
var ErrShardMapMismatch = errors.New("the topology file does not list the groups that the cluster was created with")

// ShardMap assigns each shard to a group. It is immutable: another assignment is a new map with a higher epoch.
type ShardMap struct {
	epoch      uint64
	groupCount int
	digest     uint64
	// removedGroups is ascending. shardCounts is indexed by group.
	removedGroups []uint32
	shardCounts   []int
	groups        [ShardCount]uint16
}

// NewInitialShardMap returns the map with which a cluster of groupCount groups is created.
func NewInitialShardMap(groupCount int) *ShardMap {
	if groupCount < 1 || groupCount > ShardCount {
		panic(fmt.Sprintf("keyspace: groupCount is %d, expected 1 to %d", groupCount, ShardCount))
	}
	m := &ShardMap{epoch: initialEpoch, groupCount: groupCount}
	for shard := range m.groups {
		m.groups[shard] = uint16(getInitialGroup(shard, groupCount))
	}
	return m.deriveFields()
}

func (m *ShardMap) deriveFields() *ShardMap {
	m.digest, m.shardCounts = max(1, xxh3.HashSeed(m.EncodeGroups(), m.epoch)), make([]int, m.groupCount)
	for _, group := range m.groups {
		m.shardCounts[group]++
	}
	return m
}

// EncodedShardMap is a protobuf message with the fields of a ShardMap.
type EncodedShardMap interface {
	GetEpoch() uint64
	GetGroupCount() uint32
	GetGroups() []byte
	GetRemovedGroups() []uint32
}

// DecodeShardMap returns an error unless each shard belongs to a group that exists and is not removed.
func DecodeShardMap(encoded EncodedShardMap) (*ShardMap, error) {
	m := &ShardMap{epoch: encoded.GetEpoch(), groupCount: int(encoded.GetGroupCount())}
	m.removedGroups = slices.Compact(slices.Sorted(slices.Values(encoded.GetRemovedGroups())))
	groups := encoded.GetGroups()
	if m.groupCount > ShardCount || len(groups) != 2*ShardCount {
		return nil, fmt.Errorf("the shard map has %d groups and %d bytes, expected at most %d groups and %d bytes",
			m.groupCount, len(groups), ShardCount, 2*ShardCount)
	}
	for _, group := range m.removedGroups {
		if group == 0 || int(group) >= m.groupCount {
			return nil, fmt.Errorf("group %d cannot be removed from the groups 0 to %d, of which group 0 must remain", group, m.groupCount-1)
		}
	}
	for shard := range m.groups {
		m.groups[shard] = binary.LittleEndian.Uint16(groups[2*shard:])
		if !m.HasGroup(int(m.groups[shard])) {
			return nil, fmt.Errorf("shard %d belongs to group %d, which is removed or does not exist", shard, m.groups[shard])
		}
	}
	return m.deriveFields(), nil
}

func getInitialGroup(shard, groupCount int) int { return shard % groupCount }

// GetEpoch returns the version of the assignment.
func (m *ShardMap) GetEpoch() uint64 { return m.epoch }

// IsInitial reports whether m is the map with which the cluster was created.
func (m *ShardMap) IsInitial() bool { return m.epoch == initialEpoch }

// GetGroupCount returns the number of groups, including the removed ones.
func (m *ShardMap) GetGroupCount() int { return m.groupCount }

// HasGroup reports whether group has been added, and has not been removed.
func (m *ShardMap) HasGroup(group int) bool {
	return group >= 0 && group < m.groupCount && !m.IsRemoved(group)
}

// IsRemoved reports whether group has left the cluster.
func (m *ShardMap) IsRemoved(group int) bool { return slices.Contains(m.removedGroups, uint32(group)) }

// ListGroups returns the groups for which HasGroup holds, in ascending order.
func (m *ShardMap) ListGroups() (groups []int) {
	for group := range m.groupCount {
		if !m.IsRemoved(group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// ListRemovedGroups returns them in ascending order.
func (m *ShardMap) ListRemovedGroups() []uint32 { return slices.Clone(m.removedGroups) }

// CountShards returns the number of shards of group, which need not exist.
func (m *ShardMap) CountShards(group int) int {
	if group >= m.groupCount {
		return 0
	}
	return m.shardCounts[group]
}

// GetGroup returns the group of shard.
func (m *ShardMap) GetGroup(shard int) int { return int(m.groups[shard]) }

// GetDigest returns a hash of the epoch and the assignment. It is never zero.
func (m *ShardMap) GetDigest() uint64 { return m.digest }

// GetOwner returns the group that owns an address.
func (m *ShardMap) GetOwner(address []byte) int {
	if m.groupCount == 1 {
		return 0
	}
	return int(m.groups[GetShard(address)])
}

// GetHome returns the home group of a transaction ID.
func (m *ShardMap) GetHome(id string) int {
	if m.groupCount == 1 {
		return 0
	}
	return int(m.groups[GetTransactionShard(id)])
}

// CheckOwner returns an error unless group owns address.
func (m *ShardMap) CheckOwner(address []byte, group int) error {
	if m.GetOwner(address) == group {
		return nil
	}
	return m.newOwnershipError("a key", GetShard(address), group)
}

// CheckHome returns an error unless group is the home of id.
func (m *ShardMap) CheckHome(id string, group int) error {
	if m.GetHome(id) == group {
		return nil
	}
	return m.newOwnershipError("a transaction ID", GetTransactionShard(id), group)
}

func (m *ShardMap) newOwnershipError(subject string, shard, group int) error {
	return fmt.Errorf("%s of shard %d belongs to group %d, not %d, under the shard map of %v",
		subject, shard, m.groups[shard], group, m)
}

// EncodeGroups returns the group of each shard, as a little-endian uint16.
func (m *ShardMap) EncodeGroups() []byte {
	encoded := make([]byte, 0, 2*ShardCount)
	for _, group := range m.groups {
		encoded = binary.LittleEndian.AppendUint16(encoded, group)
	}
	return encoded
}

// String identifies the map. Data directories store this text and requests carry it, so its form must not change.
func (m *ShardMap) String() string {
	return fmt.Sprintf("%d groups (epoch %d, digest %016x)", m.groupCount, m.epoch, m.digest)
}
