package checker

import (
	"bytes"
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// checkExport seals the cuts of epoch, and checks the guarantees of export.proto. No undecided transaction may commit.
func (c *Checker) checkExport(epoch uint64) {
	sealed := restoredCluster{counters: map[string]int64{}}
	for group, g := range c.groups {
		cut, state := g.findCut(epoch), c.newState(group)
		data := &memoryData{maps.Clone(cut.data.values), cut.data.hash}
		state.AttachData(data)
		requireExportStep(state.Load(bytes.NewReader(cut.dump)))
		sealed.states, sealed.data = append(sealed.states, state), append(sealed.data, data)
		for _, t := range g.outcomes[:cut.outcomeCount] {
			sealed.addOutcome(t.outcome, t.audit)
		}
	}
	requireExportStep(engine.SealCut(sealed.states, func(int, func([]byte) error) error { return nil }, func(group int, _ *engine.Result) error { return sealed.states[group].CheckInvariants() }))
	sealed.checkCounters(c.ledger.keys)
	groups := make([]*exportpb.Batch, len(sealed.states))
	for group, state := range sealed.states {
		groups[group] = &exportpb.Batch{}
		requireExportStep(state.Export(func(func(address, stored []byte)) error { return nil }, func(batch *exportpb.Batch) error {
			return groups[group].UnmarshalVT(wire.Encode(batch))
		}))
	}
	checkExportedHolds(groups)
}

func requireExportStep(err error) {
	if err != nil {
		Fail(CheckBackup, "a backup cannot be exported: %v", err)
	}
}

func checkExportedHolds(groups []*exportpb.Batch) {
	type waitID struct {
		transaction            uint64
		home, operation, owner uint32
	}
	awaitedTimeouts, heldTimeouts := map[waitID]int64{}, map[waitID]int64{}
	for _, rows := range groups {
		group, participations, heldCounts := rows.Header.Group, slices.Clone(rows.Participations), map[uint64]uint32{}
		for _, t := range rows.Transactions {
			participations = append(participations, &exportpb.Participation{Number: t.Number, Home: group, Holds: t.Holds})
			for _, pending := range t.Pending {
				for _, owner := range pending.Groups {
					awaitedTimeouts[waitID{t.Number, group, pending.Id, owner}] = pending.TimeoutTime
				}
			}
		}
		for _, p := range participations {
			for _, h := range p.Holds {
				if h.Position != 0 {
					heldTimeouts[waitID{p.Number, p.Home, h.Operation, group}] = h.TimeoutTime
				} else if h.Message != 0 && !h.IsRejected {
					heldCounts[h.Message]++
				}
			}
		}
		for _, m := range rows.Messages {
			if heldCounts[m.Sequence] != m.HeldCount {
				Fail(CheckBackup, "the exported message %v has %d holds", m, heldCounts[m.Sequence])
			}
			delete(heldCounts, m.Sequence)
		}
		if len(heldCounts) > 0 {
			Fail(CheckBackup, "the export of group %d lacks the granted messages %v", group, heldCounts)
		}
	}
	// The times differ after an owner has restarted the timeout of a delayed request.
	for id, awaited := range awaitedTimeouts {
		if held, exists := heldTimeouts[id]; exists && (held == 0) == (awaited == 0) {
			delete(awaitedTimeouts, id)
			delete(heldTimeouts, id)
		}
	}
	if len(awaitedTimeouts)+len(heldTimeouts) > 0 {
		Fail(CheckBackup, "the exported homes await %v, but the owners have %v", awaitedTimeouts, heldTimeouts)
	}
}
