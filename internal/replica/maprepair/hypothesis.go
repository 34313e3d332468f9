package maprepair

import (
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/replica/datastore"
)

const (
	// maxAttemptCount bounds the hashes that selectHypotheses tests. A wrong one matches with a probability of 2^-64.
	maxAttemptCount = 1 << 20
	// maxSubsetValueCount is the number of an entry's lost values up to which each subset is a hypothesis.
	maxSubsetValueCount = 6
	// commonHypothesisCount is the number of hypotheses that have the same meaning for every entry.
	commonHypothesisCount = 4
)

// hypothesis says which values of a damagedEntry the expected hash counts.
//
// A lost value stayed in the hash, unless the next writer still had a copy of it. The stored value, under the right
// address, is in the hash exactly if it is the latest.
type hypothesis struct {
	address []byte
	// hashChange is relative to the hash with only the stored value.
	hashChange uint64
	// value is the latest one under this hypothesis.
	value  []byte
	status Status
}

// listCandidateAddresses returns address with each valid first byte of its name.
func listCandidateAddresses(address []byte) (candidates [][]byte) {
	for firstByte := range byte(0xff) {
		candidate := slices.Clone(address)
		candidate[1] = firstByte
		if utf8.Valid(getName(candidate)) {
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}

// addHypotheses begins with the one that changes no stored value, which is selected if none can be verified.
func (e *damagedEntry) addHypotheses(store *datastore.Store) {
	addresses := [][]byte{e.address}
	if !e.hasName {
		addresses = listCandidateAddresses(e.address)
	}
	for _, address := range addresses {
		stored := store.Get(address)
		addSubset := func(countedValues [][]byte) {
			e.hypotheses = append(e.hypotheses, newHypothesis(address, stored, countedValues, true))
			if len(stored) > 0 {
				e.hypotheses = append(e.hypotheses, newHypothesis(address, stored, countedValues, false))
			}
		}
		addSubset(e.lostValues)
		if e.hasName || len(stored) > 0 {
			addSubset(nil)
		}
		for mask := 1; len(e.lostValues) <= maxSubsetValueCount && mask < 1<<len(e.lostValues)-1; mask++ {
			var subset [][]byte
			for index, value := range e.lostValues {
				if mask&(1<<index) != 0 {
					subset = append(subset, value)
				}
			}
			addSubset(subset)
		}
	}
}

func newHypothesis(address, stored []byte, countedValues [][]byte, countsStored bool) hypothesis {
	h := hypothesis{address: address, status: StatusReplaced}
	for _, value := range countedValues {
		h.hashChange += datastore.HashItem(address, value)
		h.value, h.status = value, StatusRestored
	}
	if len(countedValues) > 1 {
		h.status = StatusAmbiguous
	}
	if !countsStored {
		h.hashChange -= datastore.HashItem(address, stored)
	} else if len(stored) > 0 {
		h.value, h.status = stored, StatusReplaced
	}
	return h
}

// hypothesisSearch looks for one hypothesis per entry such that the sum gives the expected hash.
type hypothesisSearch struct {
	// entries has those with several hypotheses.
	entries        []*damagedEntry
	isExpectedHash func(uint64) bool
	attemptCount   int
}

// selectHypotheses sets the selectedIndex of each entry, and returns the expected hash if it finds it. A program tends
// to treat its entries alike, so the search begins with each common hypothesis for all, and then allows more exceptions.
func selectHypotheses(
	entries []*damagedEntry, storedHash uint64, isExpectedHash func(uint64) bool,
) (hash uint64, isVerified bool) {
	search := hypothesisSearch{isExpectedHash: isExpectedHash}
	for _, entry := range entries {
		if len(entry.hypotheses) > 1 {
			search.entries = append(search.entries, entry)
		} else if len(entry.hypotheses) == 1 {
			storedHash += entry.hypotheses[0].hashChange
		} else {
			return 0, false
		}
	}
	for exceptionCount := 0; exceptionCount <= len(search.entries) && search.attemptCount < maxAttemptCount; exceptionCount++ {
		for commonIndex := range commonHypothesisCount {
			commonHash := storedHash
			for _, entry := range search.entries {
				entry.selectedIndex = entry.getCommonIndex(commonIndex)
				commonHash += entry.hypotheses[entry.selectedIndex].hashChange
			}
			if hash, isFound := search.tryExceptions(commonHash, 0, exceptionCount); isFound {
				return hash, true
			}
		}
	}
	for _, entry := range search.entries {
		entry.selectedIndex = 0
	}
	return 0, false
}

// getCommonIndex returns the index of a common hypothesis: the stored value is newer; it is older; it is newer and the
// only one in the hash; or it is older exactly if it is short enough to have preceded the loss. Without a stored value,
// all mean that the lost values are in the hash.
func (e *damagedEntry) getCommonIndex(commonIndex int) int {
	const newerIndex, olderIndex = 0, 1
	getVarintSize := func(value []byte) int { return protowire.SizeVarint(uint64(len(value))) }
	switch newer := e.hypotheses[newerIndex]; {
	case newer.status != StatusReplaced:
		return newerIndex
	case commonIndex < commonHypothesisCount-1:
		return commonIndex
	case getVarintSize(newer.value) < getVarintSize(e.lostValues[0]):
		return olderIndex
	default:
		return newerIndex
	}
}

// tryExceptions changes the selection of exceptionCount entries from firstIndex on. It undoes that unless isFound.
func (s *hypothesisSearch) tryExceptions(hash uint64, firstIndex, exceptionCount int) (foundHash uint64, isFound bool) {
	if exceptionCount == 0 {
		s.attemptCount++
		return hash, s.isExpectedHash(hash)
	}
	for index := firstIndex; index+exceptionCount <= len(s.entries) && s.attemptCount < maxAttemptCount; index++ {
		entry := s.entries[index]
		commonIndex := entry.selectedIndex
		for otherIndex := range entry.hypotheses {
			if otherIndex == commonIndex {
				continue
			}
			entry.selectedIndex = otherIndex
			otherHash := hash - entry.hypotheses[commonIndex].hashChange + entry.hypotheses[otherIndex].hashChange
			if foundHash, isFound := s.tryExceptions(otherHash, index+1, exceptionCount-1); isFound {
				return foundHash, true
			}
		}
		entry.selectedIndex = commonIndex
	}
	return 0, false
}
