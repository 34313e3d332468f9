package read

import (
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

func TestExportReturnsTheValuesAtItsTimestamp(t *testing.T) {
	f := newFixture(t)
	g := &f.groups[0]
	g.server.OpenExport(1, keyspace.NewAddress(keyspace.Counter, "accounts", ""), func(int64, *request.Error) {})
	f.world.RunFor(sampleDelay)
	g.commitChange(5, 15)
	g.commitChange(1000, 16)
	var page *ExportPage
	g.server.ReadExport(1, 15, datastore.ScanPosition{Shard: keyspace.GetShard(accounts[0])}, func(result *ExportPage, err *request.Error) {
		page, f.err = result, err
	})
	f.world.RunFor(time.Second)
	if page == nil || engine.DecodeCounter(page.Changed[string(accounts[0])]) != 105 {
		t.Errorf("the page is %+v and the error %v, expected the amount 105", page, f.err)
	}
}

func TestExportAcceptsTheTimeOfItsGroupDespiteASlowClock(t *testing.T) {
	for lead, isAccepted := range map[time.Duration]bool{time.Second: true, maxTimestampLead + time.Second: false} {
		f := newFixture(t)
		g := &f.groups[0]
		g.logTime = f.loop.WallTime().Add(2 * maxTimestampLead).UnixMicro()
		g.clock = g.logTime
		g.server.OpenExport(1, keyspace.NewAddress(keyspace.Map, ""), func(int64, *request.Error) {})
		f.world.RunFor(sampleDelay)
		g.server.ReadExport(1, g.logTime+lead.Microseconds(), datastore.ScanPosition{}, func(_ *ExportPage, err *request.Error) { f.err = err })
		f.world.RunFor(time.Second)
		if isRefused := f.err.GetCode() == request.InvalidArgument; isRefused == isAccepted {
			t.Errorf("a timestamp %v after the log's time has the error %v", lead, f.err)
		}
	}
}

func TestExportFailsWithoutThePreviousValueOfAChange(t *testing.T) {
	f := newFixture(t)
	g := &f.groups[0]
	g.server.OpenExport(1, keyspace.NewAddress(keyspace.Map, ""), func(int64, *request.Error) {})
	f.world.RunFor(sampleDelay)
	g.applyEntry(engine.Change{Address: keyspace.NewAddress(keyspace.Map, "values", "key"), Timestamp: 16, LacksPreviousValue: true})
	g.server.ReadExport(1, 15, datastore.ScanPosition{}, func(_ *ExportPage, err *request.Error) { f.err = err })
	f.world.RunFor(time.Second)
	if f.err == nil {
		t.Error("the export has succeeded, although it lacks a value at its timestamp")
	}
}

// All entries are in one shard, and each write follows the sample. Those at timestamp 16 must not be exported.
func TestExportOfAMapSplitsAShardIntoPagesAtOneTimestamp(t *testing.T) {
	const entryCount, shard = 200, 7
	f := newFixture(t)
	g := &f.groups[0]
	var addresses [][]byte
	for number := 0; len(addresses) < entryCount; number++ {
		if address := keyspace.NewAddress(keyspace.Map, "values", strconv.Itoa(number)); keyspace.GetShard(address) == shard {
			addresses = append(addresses, address)
		}
	}
	expected := map[string]string{}
	writeValues := func(stride int, value string, timestamp int64) {
		for index := 0; index < entryCount; index += stride {
			change := engine.Change{Address: addresses[index], Value: []byte(value), PreviousValue: g.GetValue(addresses[index]), Timestamp: timestamp}
			g.data.Put(change.Address, change.Value)
			g.clock = max(g.clock, timestamp)
			g.applyEntry(change)
			if timestamp <= 15 {
				expected[string(change.Address)] = value
			}
		}
	}
	writeValues(2, strings.Repeat("x", limits.MaxPayloadBytes), 1)
	g.server.OpenExport(1, keyspace.NewAddress(keyspace.Map, ""), func(int64, *request.Error) {})
	f.world.RunFor(sampleDelay)
	writeValues(7, "early", 14)
	writeValues(11, "", 15)
	writeValues(13, "late", 16)
	actual, pageCount := map[string]string{}, 0
	for position := (datastore.ScanPosition{Shard: shard}); position.Shard == shard; pageCount++ {
		g.server.ReadExport(1, 15, position, func(page *ExportPage, err *request.Error) {
			if err != nil {
				t.Fatal(err)
			}
			for _, item := range page.Stored {
				if _, isChanged := page.Changed[string(item.Address)]; !isChanged {
					actual[string(item.Address)] += string(item.Value)
				}
			}
			for address, value := range page.Changed {
				actual[address] += string(value)
			}
			position = page.Next
		})
		f.world.RunFor(time.Second)
		writeValues(9, "", 16)
	}
	for _, values := range []map[string]string{actual, expected} {
		maps.DeleteFunc(values, func(_, value string) bool { return value == "" })
	}
	if pageCount < 2 || !maps.Equal(actual, expected) {
		t.Errorf("%d pages have %d entries, expected several pages with the %d entries at timestamp 15", pageCount, len(actual), len(expected))
	}
}

func TestExportWaitsUntilItsLogHasTheCommitsOfAHome(t *testing.T) {
	f := newFixture(t)
	f.owner.prepareTransaction()
	f.home.sendCommit(5, 50, true)
	var timestamp int64
	f.owner.server.OpenExport(1, keyspace.NewAddress(keyspace.Counter, "accounts", ""), func(clock int64, _ *request.Error) { timestamp = clock })
	f.world.RunFor(time.Second)
	if timestamp != 0 {
		t.Fatalf("the export opens at %d without the commit", timestamp)
	}
	f.owner.receiveCommit(5, 50)
	if timestamp != 50 {
		t.Fatalf("the export opens at %d, expected 50", timestamp)
	}

	f.owner.prepareTransaction()
	f.home.sendCommit(7, 55, true)
	var page *ExportPage
	f.owner.server.ReadExport(1, 60, datastore.ScanPosition{Shard: keyspace.GetShard(accounts[0])}, func(result *ExportPage, err *request.Error) {
		page, f.err = result, err
	})
	f.world.RunFor(time.Second)
	f.owner.receiveCommit(7, 55)
	f.world.RunFor(time.Second)
	if page == nil || engine.DecodeCounter(page.Changed[string(accounts[0])]) != 112 || f.home.clock != 60 {
		t.Errorf("the page is %+v, the error %v and the home's clock %d, expected the amount 112 and 60", page, f.err, f.home.clock)
	}
}
