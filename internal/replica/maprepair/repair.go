// Package maprepair repairs the checkpoints in which the release of format version 3 has overwritten keys.
//
// When the length of a cached map value needed a longer varint, that release could write the varint's last one or two
// bytes over the start of the address. The value was lost: it reached the database under the overwritten address, and
// the right one kept an older value, or got a newer one later. The hash of the data went on counting the lost value
// under the right address, which lets Repair tell the cases apart.
package maprepair

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
)

// Memory is the part of a snapshot that belongs to the checkpoint. *engine.State implements and documents it.
type Memory interface {
	DeriveCounter(address []byte) (stored []byte, isExact bool)
	NoteLostValue(value, olderValue []byte)
}

// damagedEntry is a map entry with at least one lost value.
type damagedEntry struct {
	// address has an arbitrary first byte of the name unless hasName is set.
	address    []byte
	hasName    bool
	lostValues [][]byte
	hypotheses []hypothesis
	// selectedIndex selects one of hypotheses.
	selectedIndex int
}

// Repair moves the lost values of store, which has just been loaded, to their addresses. isExpectedHash recognizes the
// hash with which the checkpoint was written. The result depends only on the snapshot, and is nil if no key is
// overwritten.
func Repair(store *datastore.Store, memory Memory, isExpectedHash func(uint64) bool) (*Report, error) {
	names := map[string]bool{}
	items, err := store.ListLoadedItems(func(address, value []byte) bool {
		overwrittenCount := countOverwrittenBytes(address, value)
		if name := getName(address); !names[string(name)] &&
			(overwrittenCount == 1 || keyspace.GetKind(address) == keyspace.Map) {
			names[string(name)] = true
		}
		return overwrittenCount > 0
	})
	if err != nil || len(items) == 0 {
		return nil, err
	}
	var counters []Finding
	for _, item := range items {
		var stored []byte
		if keyspace.GetKind(item.Address) == keyspace.Counter {
			var isExact bool
			stored, isExact = memory.DeriveCounter(item.Address)
			if !isExact {
				counters = append(counters, Finding{Address: item.Address, Status: StatusCounterLost, Value: stored})
			}
		}
		store.Put(item.Address, stored)
	}
	entries := groupByEntry(items, names)
	for _, entry := range entries {
		entry.addHypotheses(store)
	}
	storedHash := store.GetHash()
	hash, isVerified := selectHypotheses(entries, storedHash, isExpectedHash)
	report := &Report{IsVerified: isVerified, verifyCounters: func(hashChange uint64) bool {
		_, isVerified := selectHypotheses(entries, storedHash+hashChange, isExpectedHash)
		return isVerified
	}}
	for _, entry := range entries {
		report.Findings = append(report.Findings, entry.applySelection(store, memory, isVerified))
	}
	if isVerified {
		store.SetHash(hash)
	} else {
		report.Findings = append(report.Findings, counters...)
	}
	return report, store.Err()
}

// countOverwrittenBytes returns 0 for an intact item. No counter has a value with a length of two bytes.
func countOverwrittenBytes(address, value []byte) int {
	var buffer [binary.MaxVarintLen64]byte
	length := binary.AppendUvarint(buffer[:0], uint64(len(value)))
	for count := 1; count < len(length) && keyspace.GetKind(address) != keyspace.Map; count++ {
		if bytes.HasPrefix(address, length[len(length)-count:]) {
			return count
		}
	}
	return 0
}

func getName(address []byte) []byte {
	name, _, _ := bytes.Cut(address[min(1, len(address)):], []byte{0xff})
	return name
}

// groupByEntry completes a name without its first byte if exactly one of names fits.
func groupByEntry(items []datastore.Item, names map[string]bool) (entries []*damagedEntry) {
	byAddress := map[string]*damagedEntry{}
	for _, item := range items {
		address, hasName := slices.Clone(item.Address), countOverwrittenBytes(item.Address, item.Value) == 1
		address[0] = byte(keyspace.Map)
		if !hasName {
			address[1] = 0
			candidates := slices.DeleteFunc(listCandidateAddresses(address), func(candidate []byte) bool {
				return !names[string(getName(candidate))]
			})
			if len(candidates) == 1 {
				address, hasName = candidates[0], true
			}
		}
		entry := byAddress[string(address)]
		if entry == nil {
			entry = &damagedEntry{address: address, hasName: hasName}
			byAddress[string(address)], entries = entry, append(entries, entry)
		}
		entry.lostValues = append(entry.lostValues, item.Value)
	}
	return entries
}

// applySelection stores the value of the selected hypothesis.
func (e *damagedEntry) applySelection(store *datastore.Store, memory Memory, isVerified bool) Finding {
	if !e.hasName && !isVerified {
		return Finding{Address: e.address, Status: StatusNameLost, OtherValues: e.lostValues}
	}
	selected := e.hypotheses[e.selectedIndex]
	stored := store.Get(selected.address)
	finding := Finding{Address: selected.address, Status: selected.status, Value: selected.value, lostValues: e.lostValues}
	if !isVerified {
		finding.Status = StatusAmbiguous
	}
	for _, value := range append(slices.Clip(e.lostValues), stored) {
		if len(value) > 0 && !bytes.Equal(value, selected.value) {
			finding.OtherValues = append(finding.OtherValues, value)
		}
	}
	if !bytes.Equal(stored, selected.value) {
		memory.NoteLostValue(selected.value, stored)
		store.Put(selected.address, selected.value)
	} else if !isVerified {
		memory.NoteLostValue(stored, nil) // A lost value may hide this one.
	}
	return finding
}
