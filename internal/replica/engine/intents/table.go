package intents

import (
	"iter"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A counter refuses intents for one to two times suspensionInterval after SuspendGrants.
const suspensionInterval = time.Second

// Table has the intents of other groups on the counters of this one. It knows a counter by the hash of its address, so a
// collision adds a wait or a refusal, and changes no result.
type Table struct {
	shared   *core.Shared
	timers   *timers.State
	accounts *accounts.Table

	// byCounter and byHome have the same rows.
	byCounter tables.Set[counterRow]
	byHome    tables.Set[homeRow]
	// Each of suspensions has a timers.IntentSuspension.
	suspensions tables.Set[suspension]

	answers allocator.Values[enginepb.IntentAnswer]
}

type counterRow struct{ addressHash, home, id uint64 }

type homeRow struct{ home, id, addressHash uint64 }

type suspension struct{ addressHash, endTime uint64 }

// NewTable returns an empty table, and adds its containers to registry.
func NewTable(shared *core.Shared, timers *timers.State, accounts *accounts.Table, registry *tables.Registry) *Table {
	t := &Table{shared: shared, timers: timers, accounts: accounts}
	registry.AddStored("intents.byCounter", &t.byCounter)
	registry.AddStored("intents.byHome", &t.byHome)
	registry.AddStored("intents.suspensions", &t.suspensions)
	return t
}

// ApplyRequest grants an intent on each address that can have one. A repeated request adds no row. The caller may keep the result.
func (t *Table) ApplyRequest(request *enginepb.IntentRequest) *enginepb.IntentAnswer {
	answer, acceptsID := t.answers.New(), t.acceptsID(int(request.Group), request.Id)
	answer.Id, answer.Clock, answer.Sequence = request.Id, t.shared.Root.Clock, t.shared.TakeSequence()
	for index, address := range request.Addresses {
		if addressHash := t.shared.HashAddress(address); acceptsID && t.acceptsCounter(address, addressHash) {
			t.updateRows(tables.Insert, homeRow{uint64(request.Group), request.Id, addressHash})
		} else {
			answer.RefusedIndexes = append(answer.RefusedIndexes, uint32(index))
		}
	}
	return answer
}

func (t *Table) acceptsID(home int, id uint64) bool {
	s := t.shared
	if home == s.Group || home >= s.GroupCount || s.ShardMap.IsRemoved(home) || s.IsQuiesced() {
		return false
	}
	floor := s.Root.Streams[home].ReceivedIntentFloor
	return floor <= id && id < floor+IDWindow
}

func (t *Table) acceptsCounter(address []byte, addressHash uint64) bool {
	if keyspace.GetKind(address) != keyspace.Counter || t.byHome.GetCount() >= maxRowCount || t.suspensions.HasKey(addressHash) {
		return false
	}
	shard := keyspace.GetShard(address)
	return t.shared.ShardMap.GetGroup(shard) == t.shared.Group && !t.shared.IsMoving(shard) && t.accounts.GetMaxAmount(address) < CounterLimit
}

func (t *Table) updateRows(action tables.Action, row homeRow) {
	t.byHome.Update(action, row)
	t.byCounter.Update(action, counterRow{row.addressHash, row.home, row.id})
}

// HandleFloor deletes the intents of home whose IDs are below floor.
func (t *Table) HandleFloor(home int, floor uint64) {
	t.shared.Root.Streams[home].ReceivedIntentFloor = floor
	for row, exists := t.byHome.SeekKey(uint64(home), 0); exists && row.id < floor; row, exists = t.byHome.SeekKey(uint64(home), 0) {
		t.updateRows(tables.Delete, row)
	}
}

// VisitHomes iterates over the homes with an intent on address, in ascending order.
func (t *Table) VisitHomes(address []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		if t.byCounter.GetCount() == 0 {
			return
		}
		addressHash := t.shared.HashAddress(address)
		row, exists := t.byCounter.SeekKey(addressHash, 0)
		for exists && yield(int(row.home)) {
			row, exists = t.byCounter.SeekKey(addressHash, row.home+1)
		}
	}
}

// HasIntent reports whether home has an intent on address.
func (t *Table) HasIntent(home int, address []byte) bool {
	row, exists := t.byCounter.SeekKey(t.shared.HashAddress(address), uint64(home))
	return exists && row.home == uint64(home)
}

// HasHome reports whether home has an intent on any counter.
func (t *Table) HasHome(home int) bool { return t.byHome.HasKey(uint64(home)) }

// GetCount returns the number of intents.
func (t *Table) GetCount() int { return t.byHome.GetCount() }

// SuspendGrants makes address refuse intents for a while, so that their homes cannot renew the present ones.
func (t *Table) SuspendGrants(address []byte) {
	interval, addressHash := suspensionInterval.Microseconds(), t.shared.HashAddress(address)
	endTime := (t.shared.Root.Time/interval + 2) * interval
	t.suspensions.Insert(suspension{addressHash, uint64(endTime)})
	t.timers.Insert(timers.New(endTime, timers.IntentSuspension, 0, addressHash))
}

// EndSuspension is called when a timers.IntentSuspension has fired.
func (t *Table) EndSuspension(timer timers.Timer) {
	t.suspensions.Delete(suspension{timer.Subject, uint64(timer.GetTime())})
}

// CheckInvariants checks those of the package comment that concern the rows.
func (t *Table) CheckInvariants(c *core.Checker) {
	var expected Table
	for row := range t.byHome.Scan {
		expected.updateRows(tables.Insert, row)
		floor := t.shared.Root.Streams[row.home].ReceivedIntentFloor
		c.Require(floor <= row.id && row.id < floor+IDWindow, "group %d has an intent with the ID %d, but the floor %d", row.home, row.id, floor)
		c.Require(!t.shared.ShardMap.IsRemoved(int(row.home)), "the removed group %d has an intent with the ID %d", row.home, row.id)
	}
	c.RequireEqual("intents.byCounter", &t.byCounter, &expected.byCounter)
	for row := range t.suspensions.Scan {
		t.timers.RequireTimer(c, timers.New(int64(row.endTime), timers.IntentSuspension, 0, row.addressHash))
	}
}
