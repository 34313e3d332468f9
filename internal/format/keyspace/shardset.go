package keyspace

import (
	"maps"
	"slices"
)

// ShardSet has one bit for each shard. Its bytes are its encoding, and the zero value is empty.
type ShardSet [ShardCount / 8]byte

// NewShardSet returns the set of shards.
func NewShardSet[S int | uint32](shards ...S) *ShardSet {
	set := &ShardSet{}
	for _, shard := range shards {
		set.Add(int(shard))
	}
	return set
}

// Add inserts shard.
func (s *ShardSet) Add(shard int) { s[shard/8] |= 1 << (shard % 8) }

// Remove deletes shard, if it is present.
func (s *ShardSet) Remove(shard int) { s[shard/8] &^= 1 << (shard % 8) }

// Contains is false for a negative shard.
func (s *ShardSet) Contains(shard int) bool { return shard >= 0 && s[shard/8]&(1<<(shard%8)) != 0 }

// ListShards returns the elements in ascending order.
func (s *ShardSet) ListShards() (shards []int) {
	for shard := range ShardCount {
		if s.Contains(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// SelectAddresses returns the keys of values that belong to the shards, in ascending order.
func (s *ShardSet) SelectAddresses(values map[string][]byte) (addresses [][]byte) {
	for _, address := range slices.Sorted(maps.Keys(values)) {
		if s.Contains(GetShard([]byte(address))) {
			addresses = append(addresses, []byte(address))
		}
	}
	return addresses
}

// ContainsAll reports whether other is a subset of s.
func (s *ShardSet) ContainsAll(other *ShardSet) bool {
	for index := range other {
		if other[index]&^s[index] != 0 {
			return false
		}
	}
	return true
}
