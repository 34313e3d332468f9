package engine

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// removeShard gives the remaining holds of its transactions the home target.
func removeShard(state *State, shard, target int) {
	state.beginEntry()
	state.removeShards(keyspace.NewShardSet(shard), func(transaction core.Reference) core.Reference {
		_, number := core.SplitReference(transaction)
		return core.NewReference(target, number)
	})
	state.endEntry()
}

// describeShards returns, by shard, a sorted line for each row and for each case of a SELECT that exportShards exports.
func describeShards(t *testing.T, state *State, exportedShard int) map[int][]string {
	rows, lines := &exportpb.Batch{}, map[int][]string{}
	var shards *keyspace.ShardSet
	scanValues := state.newShardScanner((*keyspace.ShardSet)(bytes.Repeat([]byte{0xff}, len(shards))))
	if exportedShard != tables.AllShards {
		shards = keyspace.NewShardSet(exportedShard)
		scanValues = state.newShardScanner(shards)
	}
	testkit.RequireNoError(t, state.exportShards(state.exportHeader(), shards, scanValues,
		func(batch *exportpb.Batch) error { return rows.UnmarshalVT(wire.Encode(batch)) }))
	addLine := func(shard int, values ...any) {
		lines[shard] = append(lines[shard], fmt.Sprintln(values...))
		slices.Sort(lines[shard])
	}
	for _, row := range rows.Values {
		addLine(keyspace.GetShard(row.Address), "value", row)
	}
	for _, row := range rows.Subscribers {
		addLine(keyspace.GetShard(row.Address), "subscriber", row)
	}
	for _, row := range rows.ScheduledStarts {
		addLine(keyspace.GetTransactionShard(row.Id), "start", row)
	}
	messageShards := map[uint64]int{}
	for _, row := range rows.Messages {
		if !row.IsCopy {
			messageShards[row.Sequence] = keyspace.GetShard(row.Address)
			addLine(keyspace.GetShard(row.Address), "message", row)
		}
	}
	addHolds := func(number uint64, transactionShard int, holdRows []*exportpb.Hold) {
		for _, row := range holdRows {
			if shard, hasMessage := messageShards[row.Message]; hasMessage {
				addLine(shard, "grant", number, row)
			} else if len(row.Address) > 0 && row.Kind != uint32(progress.OperationSelect) {
				addLine(keyspace.GetShard(row.Address), "hold", number, row)
			}
			for c := range (&progress.Request{Cases: row.Cases}).VisitCases {
				shard := keyspace.GetShard(c.Address)
				if progress.IsTopic(c.Address) {
					shard = transactionShard
				}
				addLine(shard, "case", number, row.Operation, c.Index, row.Position, row.TimeoutTime, row.TimeoutMonotonicTime)
			}
		}
	}
	for _, row := range rows.Transactions {
		addHolds(row.Number, keyspace.GetTransactionShard(row.Id), row.Holds)
		row.Holds = nil
		addLine(keyspace.GetTransactionShard(row.Id), "transaction", row)
	}
	for _, row := range rows.Participations {
		addHolds(row.Number, tables.AllShards, row.Holds)
	}
	return lines
}

// requireSeparableShards removes the shards of state one by one, and counts their rows by kind.
func requireSeparableShards(t *testing.T, state *State, rowCounts map[string]int) {
	expected := describeShards(t, state, tables.AllShards)
	for _, shard := range slices.Sorted(maps.Keys(expected)) {
		if actual := describeShards(t, state, shard); len(actual) != 1 || !slices.Equal(actual[shard], expected[shard]) {
			t.Fatalf("the export of shard %d has %v, expected %v", shard, actual, expected[shard])
		}
		for _, line := range expected[shard] {
			rowCounts[strings.Fields(line)[0]]++
		}
		removeShard(state, shard, state.shared.GroupCount)
		testkit.RequireNoError(t, state.CheckInvariants())
		delete(expected, shard)
		if actual := describeShards(t, state, tables.AllShards); !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Fatalf("the removal of shard %d has left %v, expected %v", shard, actual, expected)
		}
	}
	for _, name := range []string{
		"accounts", "home.transactions", "timers.deadlines", "lock.locks", "lock.holders", "lock.waiters", "channel.originals",
		"channel.waitersByAddress", "channel.withdrawableGrants", "channel.subscribers", "children.reservedIDs",
	} {
		if count := countRows(state, name); count != 0 {
			t.Fatalf("%s has %d rows after the removal of all shards", name, count)
		}
	}
	for _, kind := range []timers.Kind{timers.Operation, timers.Sleep, timers.Wait, timers.WaitDeadline, timers.HeldMessage, timers.Deferral} {
		if remaining := state.timers.ListTimers(kind, 2*initialTime); len(remaining) > 0 {
			t.Fatalf("the timers %v remain after the removal of all shards", remaining)
		}
	}
}

func TestShardsOfRandomStatesAreExportedAndRemovedSeparately(t *testing.T) {
	t.Parallel()
	rowCounts := map[string]int{}
	for seed := range uint64(12) {
		generator := stepGenerator{Rand: rand.New(rand.NewPCG(seed, 4))}
		runRandomSteps(t, generator, core.DefaultWorkLimit, func(c *cluster) {
			if generator.IntN(10) != 0 {
				return
			}
			var copies []*State
			for _, state := range c.states {
				copies = append(copies, reloadState(t, state))
			}
			testkit.RequireNoError(t, SealCut(copies, func(int, *Result) error { return nil }))
			for _, state := range copies {
				requireSeparableShards(t, state, rowCounts)
			}
		})
	}
	for _, kind := range []string{"value", "subscriber", "message", "grant", "hold", "case", "transaction"} {
		if rowCounts[kind] == 0 {
			t.Errorf("no state had a row of the kind %s; the counts are %v", kind, rowCounts)
		}
	}
}

func TestScheduledStartsBelongToTheirShards(t *testing.T) {
	c, rowCounts := newCluster(t, 1), map[string]int{}
	c.runUntilIdle()
	c.convertStates(func(rows *exportpb.Batch) {
		for index := range uint64(3) {
			rows.ScheduledStarts = append(rows.ScheduledStarts, &exportpb.ScheduledStart{Sequence: 100 + index, Id: fmt.Sprint(index), Deployment: 1})
		}
	})
	requireSeparableShards(t, reloadState(t, c.states[0]), rowCounts)
	requireSeparableShards(t, c.states[0], rowCounts)
	if expected := map[string]int{"start": 6}; !maps.Equal(rowCounts, expected) {
		t.Errorf("the shards had the rows %v, expected %v", rowCounts, expected)
	}
}

// A read of a damaged cell panics.
func TestExportAndRemovalOfShardReadNoOtherRecord(t *testing.T) {
	const contractCount = 50
	c := newCluster(t, 1)
	c.depositFunds("shipper", 100*contractCount)
	for index := range contractCount {
		c.startContract(fmt.Sprint(index), "shipper", "", 0)
		c.sendProof(fmt.Sprint(index), "other")
	}
	c.runUntilIdle()
	state, shard := reloadState(t, c.states[0]), keyspace.GetTransactionShard("7")
	damageCells := func(cells *memory.CellTable, intactNumbers []uint64) {
		if len(intactNumbers) != 1 || cells.GetCount() != contractCount {
			t.Fatalf("shard %d has %d of %d cells, expected 1 of %d", shard, len(intactNumbers), cells.GetCount(), contractCount)
		}
		cells.Scan(func(number uint64, content []byte) {
			if number != intactNumbers[0] {
				content[len(content)-1]++
			}
		})
	}
	damageCells(&getTransactions(state).Cells, getTransactions(state).ListNumbers(shard))
	damageCells(&getMessages(state).Cells, getMessages(state).ListNumbers(shard))
	if lines := describeShards(t, state, shard)[shard]; len(lines) != 3 {
		t.Errorf("shard %d has the rows %q, expected a transaction, its case and a message", shard, lines)
	}
	removeShard(state, shard, 1)
	if lines := describeShards(t, state, shard); len(lines) != 0 || countRows(state, "holds.participations") != 1 {
		t.Errorf("the rows %v and %d participations remain, expected only the reservation", lines, countRows(state, "holds.participations"))
	}
}
