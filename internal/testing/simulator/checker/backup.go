package checker

import (
	"bytes"
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// backupCut is the state of a group before the entry that raised its epoch. It stands for every epoch above
// that of the previous cut, up to its own.
type backupCut struct {
	epoch, index, stateHash uint64
	dump                    []byte
	data                    *MemoryData
	outcomeCount            int
}

// recordCut is called before the entry at lastIndex is applied.
func (g *groupLog) recordCut(epoch uint64) {
	var dump bytes.Buffer
	frozen := g.state.Freeze()
	defer frozen.Release()
	if err := frozen.Dump(&dump); err != nil {
		Fail(CheckBackup, "the state of group %d cannot be dumped: %v", g.group, err)
	}
	g.cuts = append(g.cuts, &backupCut{
		epoch: epoch, index: g.lastIndex - 1, stateHash: g.stateHash, dump: dump.Bytes(),
		data: g.data.Clone(), outcomeCount: len(g.outcomes),
	})
}

func (g *groupLog) findCut(epoch uint64) *backupCut {
	position := slices.IndexFunc(g.cuts, func(cut *backupCut) bool { return cut.epoch >= epoch })
	if position < 0 {
		Fail(CheckBackup, "group %d has reported a cut for epoch %d, which is not in its log", g.group, epoch)
	}
	return g.cuts[position]
}

// ObserveCheckpoint checks the state hash of a checkpoint that a replica offers for download.
func (c *Checker) ObserveCheckpoint(group int, epoch, stateHash uint64) {
	c.countEvent("backup checkpoint")
	if expected := c.groups[group].findCut(epoch).stateHash; stateHash != expected {
		Fail(CheckBackup, "the checkpoint of epoch %d in group %d has the state hash %016x, expected %016x", epoch, group, stateHash, expected)
	}
}

// BeginBackup returns the function that checks a backup that starts now, once every group has cut for its epoch.
// The backup must have every entry that was applied before its start, and each message between groups exactly
// once. After the restored groups have exchanged their outboxes, each counter must be the sum of the commits in
// their histories, so no transaction is partly applied.
func (c *Checker) BeginBackup() func(epoch uint64) {
	var startIndexes []uint64
	groups := c.groups[:c.GetShardMap().GetGroupCount()]
	for _, g := range groups {
		startIndexes = append(startIndexes, g.lastIndex)
	}
	return func(epoch uint64) {
		c.countEvent("backup")
		restored := restoredCluster{counters: map[string]int64{}}
		for group, g := range groups {
			cut := g.findCut(epoch)
			if cut.index < startIndexes[group] {
				Fail(CheckBackup, "the backup of epoch %d ends at index %d in group %d, but index %d was applied before it began", epoch, cut.index, group, startIndexes[group])
			}
			restored.addGroup(cut, c.newState(group))
			for _, t := range g.outcomes[:cut.outcomeCount] {
				restored.addOutcome(t.outcome, t.audit)
			}
		}
		for _, state := range restored.states {
			// The client repeats a backup whose groups differ in their maps, or that lacks a group.
			if shardMap := state.GetShardMap(); shardMap.GetEpoch() != restored.states[0].GetShardMap().GetEpoch() || shardMap.GetGroupCount() != len(groups) {
				return
			}
			if state.GetHandover().GetProgress() != nil {
				c.countEvent("backup during a move")
			}
		}
		for restored.deliverChunks() {
			c.countEvent("backup with messages in flight")
		}
		restored.checkCounters(c.ledger.keys)
		c.checkOrderAfterRestore(&restored)
	}
}

// restoredCluster is the state machines of a backup during the pause after a restore.
type restoredCluster struct {
	states []*engine.State
	data   []*MemoryData
	// counters holds the sum of the committed changes by address.
	counters map[string]int64
}

// getShardMap returns that of the backup. Later moves may have changed the present one.
func (r *restoredCluster) getShardMap() *keyspace.ShardMap { return r.states[0].GetShardMap() }

func (r *restoredCluster) addGroup(cut *backupCut, state *engine.State) {
	data := cut.data.Clone()
	state.AttachData(data)
	if err := state.Load(bytes.NewReader(cut.dump)); err != nil {
		Fail(CheckBackup, "the cut of group %d does not load: %v", len(r.states), err)
	}
	state.MarkRestored(engine.RestoreOptions{BackupID: "simulated"})
	r.states, r.data = append(r.states, state), append(r.data, data)
}

func (r *restoredCluster) addOutcome(outcome *historypb.Outcome, audit *historypb.Audit) {
	if outcome.ErrorCode != "" {
		return
	}
	var completion programpb.Completion
	decodeMessage(audit.Completion, &completion)
	for _, effect := range completion.Effects {
		if effect.Kind == programpb.EffectKind_EFFECT_KIND_ADD {
			r.counters[string(effect.Address)] += effect.Delta
		}
	}
}

// deliverChunks applies the next chunk of each stream, and reports whether there was any.
func (r *restoredCluster) deliverChunks() (hasDelivered bool) {
	for from, sender := range r.states {
		for to, receiver := range r.states {
			if sender.GetShardMap().IsRemoved(to) {
				continue // Its last chunks are dropped.
			}
			sent, received := sender.GetStream(to), receiver.GetStream(from).LastReceived
			if received < sent.LastAcknowledged || received > sent.LastSent {
				Fail(CheckBackup, "in a backup, group %d has received %d chunks from group %d, whose outbox has those after %d up to %d",
					to, received, from, sent.LastAcknowledged, sent.LastSent)
			}
			if received < sent.LastSent {
				hasDelivered = true
				content := bytes.Clone(sender.GetChunk(to, received+1))
				chunk := &enginepb.Chunk{Group: uint32(from), Sequence: received + 1, Content: content}
				r.applyEntry(receiver, &enginepb.Entry{Chunks: []*enginepb.Chunk{chunk}})
			}
		}
	}
	return hasDelivered
}

func (r *restoredCluster) applyEntry(state *engine.State, entry *enginepb.Entry) {
	result := state.Apply(entry)
	checkCoveredEffects(state.GetGroup(), result)
	block := &result.Block
	for i, outcome := range block.Outcomes {
		var audit historypb.Audit
		decodeMessage(block.Audits[i], &audit)
		r.addOutcome(outcome, &audit)
	}
}

// checkCounters also covers the keys that only commits after the cut have changed in the source cluster.
func (r *restoredCluster) checkCounters(sourceKeys map[string]*keyHistory) {
	for address, key := range sourceKeys {
		if slices.ContainsFunc(key.versions, func(v version) bool { return v.delta != 0 }) {
			r.counters[address] += 0
		}
	}
	for _, address := range slices.Sorted(maps.Keys(r.counters)) {
		var actual int64
		for _, data := range r.data {
			actual += engine.DecodeCounter(data.values[address])
		}
		if actual != r.counters[address] {
			Fail(CheckMoney, "after a restore the counter %q is %d, but the restored commits add up to %d", address, actual, r.counters[address])
		}
	}
}
