package history

import (
	"slices"
	"sort"
)

// blockRange is a run of consecutive blocks whose hash chain has been verified.
type blockRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// PreviousHash is the hash of the block before First, and LastHash that of Last.
	PreviousHash uint64 `json:"previous_hash"`
	LastHash     uint64 `json:"last_hash"`
}

// rangeSet is sorted, and there is a gap between any two of its ranges.
type rangeSet []blockRange

// searchRange returns the index of the first range that ends at or after sequence.
func (r rangeSet) searchRange(sequence uint64) int {
	return sort.Search(len(r), func(index int) bool { return r[index].Last >= sequence })
}

// findRange returns the range that contains sequence.
func (r rangeSet) findRange(sequence uint64) (blockRange, bool) {
	if index := r.searchRange(sequence); index < len(r) && r[index].First <= sequence {
		return r[index], true
	}
	return blockRange{}, false
}

func (r rangeSet) containsBlock(sequence uint64) bool {
	_, isFound := r.findRange(sequence)
	return isFound
}

// getPrefixLength returns the number of blocks before the first gap.
func (r rangeSet) getPrefixLength() uint64 {
	if len(r) == 0 || r[0].First != 1 {
		return 0
	}
	return r[0].Last
}

// getLastSequence returns 0 for an empty set.
func (r rangeSet) getLastSequence() uint64 {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1].Last
}

// addBlock adds a block that is not in the set, unless it does not link with its neighbors.
func (r *rangeSet) addBlock(sequence, previousHash, hash uint64) error {
	ranges := *r
	merged := blockRange{First: sequence, Last: sequence, PreviousHash: previousHash, LastHash: hash}
	start := ranges.searchRange(sequence)
	end := start
	if start > 0 && ranges[start-1].Last == sequence-1 {
		start--
		if ranges[start].LastHash != previousHash {
			return newHashError(sequence-1, ranges[start].LastHash, previousHash)
		}
		merged.First, merged.PreviousHash = ranges[start].First, ranges[start].PreviousHash
	}
	if end < len(ranges) && ranges[end].First == sequence+1 {
		if ranges[end].PreviousHash != hash {
			return newHashError(sequence, hash, ranges[end].PreviousHash)
		}
		merged.Last, merged.LastHash = ranges[end].Last, ranges[end].LastHash
		end++
	}
	*r = slices.Replace(ranges, start, end, merged)
	return nil
}

func (r rangeSet) copyWithoutHashes() (copied rangeSet) {
	for _, original := range r {
		copied = append(copied, blockRange{First: original.First, Last: original.Last})
	}
	return copied
}

// addSequence adds a block to a set that tracks no hashes.
func (r *rangeSet) addSequence(sequence uint64) {
	if !r.containsBlock(sequence) {
		_ = r.addBlock(sequence, 0, 0) // All hashes in the set are 0, so they link.
	}
}
