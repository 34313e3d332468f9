package countercheck

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/tests/countercheck/schema"
)

// maxHealthyDuration bounds the part of a call during which no fault is active.
const maxHealthyDuration = 5 * time.Second

type interval struct{ start, end time.Time }

// record has what the clients have sent and got.
type record struct {
	// operations is indexed by the ID of each started transaction.
	operations map[string]schema.Operation
	// reportTimes has the time at which a client got each outcome.
	reportTimes    map[string]time.Time
	reads          []recordedRead
	calls          []recordedCall
	faultIntervals []interval
	restores       []restoredCluster
}

type recordedRead struct {
	interval
	timestamp int64
	amounts   map[string]int64
	// An export also states that all other counters are zero.
	isExport bool
}

type recordedCall struct {
	interval
	kind    string
	subject any
}

func (c *check) updateRecord(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.operations == nil {
		c.operations, c.reportTimes = map[string]schema.Operation{}, map[string]time.Time{}
	}
	update()
}

func (c *check) recordCall(kind string, subject any, start time.Time) {
	c.updateRecord(func() { c.calls = append(c.calls, recordedCall{interval{start, time.Now()}, kind, subject}) })
}

func (c *check) drawClient() *client.Client { return c.clients[rand.IntN(len(c.clients))] }

func (c *check) startTransaction(id string, operation schema.Operation) {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	defer c.recordCall("start", id, time.Now())
	c.updateRecord(func() { c.operations[id] = operation })
	_, err := c.drawClient().Start(ctx, client.StartRequest{ID: id, Program: schema.Program, Input: operation})
	c.checkRule("a start is acknowledged", err == nil, id, err)
}

// awaitOutcome also waits for the start of a child.
func (c *check) awaitOutcome(id string) client.Transaction {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	defer c.recordCall("wait", id, time.Now())
	outcome, err := c.drawClient().Wait(ctx, id)
	for errors.Is(err, client.ErrNotFound) && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
		outcome, err = c.drawClient().Wait(ctx, id)
	}
	var description *reprisev1.TransactionDescription
	if err != nil {
		description, _ = c.drawClient().DescribeTransaction(c.ctx, id) // It only adds to the error.
	}
	if c.checkRule("a transaction ends", err == nil, id, err, description) {
		c.updateRecord(func() { c.reportTimes[id] = time.Now() })
	}
	return outcome
}

func (c *check) runTransaction(operation schema.Operation) client.Transaction {
	id := c.newID("tx")
	c.startTransaction(id, operation)
	return c.awaitOutcome(id)
}

// readKeys repeats the read while a group is unavailable.
func (c *check) readKeys(keys ...string) {
	var request []client.ReadKey
	for _, key := range keys {
		if key == schema.VersionKey {
			request = append(request, client.ReadKey{Map: schema.Map, Key: key})
		} else {
			request = append(request, client.ReadKey{Counter: schema.Counter, Key: key})
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	start := time.Now()
	defer c.recordCall("read", keys, start)
	snapshot, err := c.drawClient().Read(ctx, request...)
	for errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil {
		snapshot, err = c.drawClient().Read(ctx, request...)
	}
	if !c.checkRule("a read is answered", err == nil, keys, err) {
		return
	}
	read := recordedRead{interval: interval{start, time.Now()}, timestamp: snapshot.Timestamp, amounts: map[string]int64{}}
	for index, value := range snapshot.Values {
		if len(value.Value) > 0 {
			err := value.Value.Decode(&value.Amount)
			c.checkRule("a map's value is a number", err == nil, err)
		}
		read.amounts[keys[index]] = value.Amount
	}
	c.updateRecord(func() { c.reads = append(c.reads, read) })
}

// exportCounters may fail during a change of leader or a move.
func (c *check) exportCounters() error {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	read := recordedRead{interval: interval{start: time.Now()}, amounts: map[string]int64{}, isExport: true}
	defer c.recordCall("export", nil, read.start)
	err := c.drawClient().ExportCounters(ctx, schema.Counter, func(batch *reprisev1.CounterBatch) error {
		read.timestamp = batch.Timestamp
		for _, value := range batch.Values {
			read.amounts[value.Key] = value.Amount
		}
		return nil
	})
	if err == nil {
		read.end = time.Now()
		c.updateRecord(func() { c.reads = append(c.reads, read) })
	}
	return err
}

// change is one commit on one key.
type change struct {
	id        string
	timestamp int64
	// amount includes this change and the earlier ones.
	delta, amount int64
	// knownTime is when a client first saw the commit, in an outcome or in a read. It is zero if none did.
	knownTime time.Time
}

// listChanges looks up all transactions, which must have ended, and returns each key's changes in the order of their timestamps.
func (c *check) listChanges() map[string][]change {
	var ids []string
	for id, operation := range c.operations {
		ids = append(ids, id)
		if operation.Child != nil {
			ids = append(ids, schema.GetChildID(id))
		}
		if operation.NextStage != nil {
			ids = append(ids, client.GetStageID(id, 1))
		}
	}
	outcomes, err := c.clients[0].Lookup(c.ctx, ids...)
	testkit.RequireNoError(c, err)
	changes := map[string][]change{}
	for _, outcome := range outcomes {
		if outcome.Status != client.StatusCommitted {
			continue
		}
		var result schema.Result
		testkit.RequireNoError(c, outcome.Result.Decode(&result))
		for key, delta := range result.Deltas {
			changes[key] = append(changes[key], change{id: outcome.ID, timestamp: outcome.Timestamp, delta: delta, knownTime: c.reportTimes[cmp.Or(outcome.StageOf, outcome.ID)]})
		}
	}
	for _, list := range changes {
		slices.SortFunc(list, func(a, b change) int { return cmp.Compare(a.timestamp, b.timestamp) })
		var amount int64
		for index := range list {
			amount += list[index].delta
			list[index].amount = amount
		}
	}
	return changes
}

// countIncluded returns the number of changes at or below timestamp.
func countIncluded(changes []change, timestamp int64) int {
	return sort.Search(len(changes), func(index int) bool { return changes[index].timestamp > timestamp })
}

// verifyRecord requires that all transactions have ended.
func (c *check) verifyRecord() {
	testkit.RequireNoError(c, c.exportCounters())
	changes := c.listChanges()
	// In this order, each read finds the commits that the earlier ones have seen.
	slices.SortFunc(c.reads, func(a, b recordedRead) int { return a.end.Compare(b.end) })
	for _, read := range c.reads {
		c.verifyRead(read, changes)
	}
}

func (c *check) verifyRead(read recordedRead, changes map[string][]change) {
	kind := "a read"
	if read.isExport {
		kind = "an export"
		for key := range changes {
			if _, exists := read.amounts[key]; !exists && key != schema.VersionKey {
				read.amounts[key] = 0
			}
		}
	}
	var wrongAmounts, missedCommits []any
	for key, amount := range read.amounts {
		count, expected := countIncluded(changes[key], read.timestamp), change{}
		included, excluded := changes[key][:count], changes[key][count:]
		if count > 0 {
			expected = included[count-1]
		}
		if amount != expected.amount {
			wrongAmounts = append(wrongAmounts, key, amount, expected)
		}
		for index := range excluded {
			if later := &excluded[index]; !later.knownTime.IsZero() && later.knownTime.Before(read.start) {
				missedCommits = append(missedCommits, key, *later)
			}
		}
		for index := count - 1; index >= 0 && (included[index].knownTime.IsZero() || included[index].knownTime.After(read.end)); index-- {
			included[index].knownTime = read.end
		}
	}
	start := read.start.Format(time.StampMilli)
	c.checkRule(kind+" has exactly the commits at or below its timestamp", wrongAmounts == nil, start, read.timestamp, wrongAmounts)
	c.checkRule(kind+" has each commit that was reported or read before it began", missedCommits == nil, start, read.timestamp, missedCommits)
}

func (c *check) verifyDurations() {
	durations := map[string][]time.Duration{}
	for _, call := range c.calls {
		duration := call.end.Sub(call.start)
		for _, fault := range c.faultIntervals {
			duration -= max(0, min(call.end.Sub(call.start), call.end.Sub(fault.start), fault.end.Sub(call.start), fault.end.Sub(fault.start)))
		}
		c.checkRule("no call stalls outside a fault", duration <= maxHealthyDuration, call.kind, call.subject, call.start.Format(time.StampMilli), duration)
		if duration > 0 {
			durations[call.kind] = append(durations[call.kind], duration.Round(time.Millisecond))
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(durations)) {
		sorted := slices.Sorted(slices.Values(durations[kind]))
		c.Logf("%s outside faults: %d calls, p50 %v, p99 %v, maximum %v", kind, len(sorted), sorted[len(sorted)/2], sorted[len(sorted)*99/100], sorted[len(sorted)-1])
	}
}
