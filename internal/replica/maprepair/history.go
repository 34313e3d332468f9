package maprepair

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
)

// HistoryReader passes each encoded history block of every group to visit, in any order.
type HistoryReader func(visit func(encodedBlock []byte) error) error

type committedWrite struct {
	timestamp int64
	value     []byte
}

// writeCollector finds the last committed write to some addresses. The writes to one address have rising timestamps.
type writeCollector struct {
	lastWrites map[string]*committedWrite
	// lengths has the length of each write to those addresses by its timestamp.
	lengths map[string]map[int64]int
	// counterSums has the sum of the committed deltas of each overwritten counter.
	counterSums map[string]int64
	// expiredTimestamp is the highest of a commit whose effects have expired.
	expiredTimestamp int64
}

// ApplyHistory gives each damaged map entry the value of its last committed write, unless a later one may have expired.
// Only a backup allows that, because a write is in the history of its transaction's home group.
func (r *Report) ApplyHistory(store *datastore.Store, readHistories HistoryReader) error {
	collector := writeCollector{lastWrites: map[string]*committedWrite{}, lengths: map[string]map[int64]int{}, counterSums: map[string]int64{}}
	for _, f := range r.Findings {
		if f.Status == StatusCounterLost {
			collector.counterSums[string(f.Address)] = 0
		}
		collector.lastWrites[string(f.Address)], collector.lengths[string(f.Address)] = &committedWrite{}, map[int64]int{}
	}
	if err := readHistories(collector.addBlock); err != nil {
		return err
	}
	for i := range r.Findings {
		f := &r.Findings[i]
		write := collector.lastWrites[string(f.Address)]
		if write.timestamp <= collector.expiredTimestamp || f.Status == StatusNameLost {
			continue
		}
		isLast := func(value []byte) bool { return bytes.Equal(value, write.value) }
		if len(f.Value) > 0 {
			f.OtherValues = append(f.OtherValues, f.Value)
		}
		f.Status, f.Value, f.OtherValues = StatusReplaced, write.value, slices.DeleteFunc(f.OtherValues, isLast)
		if slices.ContainsFunc(f.lostValues, isLast) && !hasEarlierLoss(collector.lengths[string(f.Address)]) {
			f.Status = StatusConfirmed
		}
		store.Put(f.Address, f.Value)
	}
	r.restoreCounters(store, collector.counterSums)
	return store.Err()
}

// hasEarlierLoss reports whether a write before the last one of lengths may have been lost.
func hasEarlierLoss(lengths map[int64]int) bool {
	timestamps := slices.Sorted(maps.Keys(lengths))
	for i := 1; i < len(timestamps)-1; i++ {
		if keyspace.MayBeLost(lengths[timestamps[i-1]], lengths[timestamps[i]]) {
			return true
		}
	}
	return false
}

// restoreCounters has no effect unless the hash confirms all of sums, since the history may be incomplete.
func (r *Report) restoreCounters(store *datastore.Store, sums map[string]int64) {
	var hashChange uint64
	var counters []*Finding
	var values [][]byte
	for i := range r.Findings {
		f := &r.Findings[i]
		if f.Status != StatusCounterLost {
			continue
		}
		var value []byte
		if sum := sums[string(f.Address)]; sum > 0 {
			_, amountLength := binary.Uvarint(f.Value) // The reserved amount follows.
			value = append(binary.AppendUvarint(nil, uint64(sum)), f.Value[amountLength:]...)
		}
		hashChange += datastore.HashItem(f.Address, value) - datastore.HashItem(f.Address, f.Value)
		counters, values = append(counters, f), append(values, value)
	}
	if len(counters) == 0 || !r.verifyCounters(hashChange) {
		return
	}
	for i, f := range counters {
		f.Status, f.Value = StatusCounterRestored, values[i]
		store.Put(f.Address, f.Value)
	}
}

func (c *writeCollector) addBlock(encoded []byte) error {
	var block historypb.Block
	if err := block.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	for index, outcome := range block.Outcomes {
		if index >= len(block.Audits) {
			c.expiredTimestamp = max(c.expiredTimestamp, outcome.Timestamp)
		} else if outcome.ErrorCode == "" {
			if err := c.addCommit(outcome.Timestamp, block.Audits[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *writeCollector) addCommit(timestamp int64, encodedAudit []byte) error {
	var audit historypb.Audit
	var completion programpb.Completion
	if err := audit.UnmarshalVTUnsafe(encodedAudit); err != nil {
		return err
	}
	if err := completion.UnmarshalVTUnsafe(audit.Completion); err != nil {
		return err
	}
	for _, effect := range completion.Effects {
		if _, isLost := c.counterSums[string(effect.Address)]; isLost && effect.Kind == programpb.EffectKind_EFFECT_KIND_ADD {
			c.counterSums[string(effect.Address)] += effect.Delta
		}
		write := c.lastWrites[string(effect.Address)]
		if effect.Kind != programpb.EffectKind_EFFECT_KIND_WRITE || write == nil {
			continue
		}
		c.lengths[string(effect.Address)][timestamp] = len(effect.Value)
		if timestamp >= write.timestamp {
			*write = committedWrite{timestamp, bytes.Clone(effect.Value)}
		}
	}
	return nil
}
