package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The fence of a channel message is latent while no wait matches that message: the decision cannot affect any receiver,
// so the fence delays nothing. The first request that may match the message activates the fence.
//
// State.latentFences has the item of each latent fence, and the same item under each term of its message. The fence of
// a publication is never latent, because its owner does not know the filters of other groups.

// The search for a waiter that matches a new fence compares freeWaiterCount waiters. Each further one costs
// seeksPerWaiter of the scan budget.
const (
	freeWaiterCount = 8
	seeksPerWaiter  = 2
)

// fenceHasher computes the terms in State.latentFences from a fence key.
var fenceHasher addressHasher

func containsItem(set *memory.Set, item memory.Item) bool {
	found, exists := set.Seek(item)
	return exists && found == item
}

func (s *State) addFence(position messagePosition, content *enginepb.MessageContent) {
	fence := position.newFence(content.Address)
	if isTopic(content.Address) || s.mayHaveWaiter(content) {
		s.fences.Insert(fence)
	} else {
		s.updateLatentItems(fence, content, (*memory.Set).Insert)
	}
}

func (s *State) removeFence(position messagePosition, content *enginepb.MessageContent) {
	fence := position.newFence(content.Address)
	s.fences.Delete(fence)
	s.updateLatentItems(fence, content, (*memory.Set).Delete)
}

func (s *State) updateLatentItems(
	fence memory.Item, content *enginepb.MessageContent, update func(*memory.Set, memory.Item),
) {
	var storage termStorage
	for _, key := range fenceHasher.appendMessageTerms(append(storage[:0], fence.Key), fence.Key, content) {
		update(&s.latentFences, memory.Item{Key: key, Rank: fence.Rank, Value: fence.Value})
	}
}

// mayHaveWaiter returns false only if no waiter has a case that matches content.
func (s *State) mayHaveWaiter(content *enginepb.MessageContent) bool {
	addressHash, position := s.hashAddress(content.Address), uint64(0)
	isMatch := func(c selectCase) bool { return matchesCase(content, &c) }
	for count := 0; count < freeWaiterCount || s.scans.takeSeeks(seeksPerWaiter); count++ {
		item, exists := s.indexes.waiters.seekCandidate(addressHash, content, position)
		if !exists {
			return false
		}
		if _, h := s.findWaiter(item); slices.ContainsFunc(s.scratch.decodeCases(&h.request), isMatch) {
			return true
		}
		position = item.Rank + 1
	}
	return true
}

// activateFences activates at least the latent fences whose message matches c.
func (s *State) activateFences(c *selectCase) {
	if s.latentFences.GetCount() == 0 || isTopic(c.address) {
		return
	}
	var storage termStorage
	fence := memory.Item{Key: getFenceKey(c.address)}
	keys := fenceHasher.appendCaseTerms(storage[:0], fence.Key, c)
	if len(keys) == 0 {
		keys = append(keys, fence.Key)
	}
	// Each pass skips only fences that lack a key. It deletes one item, or is paid from the scan budget.
	for {
		var item memory.Item
		hasAllKeys := true
		for index, key := range keys {
			var exists bool
			item, exists = s.latentFences.SeekKey(key, fence.Rank)
			if !exists {
				return
			}
			hasAllKeys = hasAllKeys && (index == 0 || item.Rank == fence.Rank)
			fence.Rank, fence.Value = item.Rank, item.Value
		}
		if !hasAllKeys && s.scans.takeSeeks(len(keys)) {
			continue
		}
		// The term of another address may have the same hash.
		if containsItem(&s.latentFences, fence) || containsItem(&s.fences, fence) {
			s.latentFences.Delete(item)
			s.fences.Insert(fence)
		}
		fence.Rank++
	}
}
