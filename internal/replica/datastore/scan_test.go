package datastore

import (
	"maps"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

func TestScanIncludesUnwrittenChangesAndOnlyItsPrefix(t *testing.T) {
	f := newFixture(t, 1, true)
	f.putValues(500)
	expected, actual := map[string]string{}, map[string]string{}
	for number, value := range f.model {
		if value != "" {
			expected[string(getAddress(number))] = value
		}
	}
	var readFrom func(*Scan, ScanPosition)
	readFrom = func(scan *Scan, first ScanPosition) {
		scan.ReadPage(first, 1, PageLimits{ShardCount: 1000, ItemCount: 7, ByteCount: 1}, func(items []Item, next ScanPosition, err error) {
			f.checkError(err)
			for _, item := range items {
				actual[string(item.Address)] += string(item.Value)
			}
			if next.Shard < keyspace.ShardCount {
				readFrom(scan, next)
			}
		})
	}
	f.machine.Call(func() {
		f.store.Put(keyspace.NewAddress(keyspace.Counter, "accounts2", "account-1"), []byte("other counter"))
		f.store.Put(keyspace.NewAddress(keyspace.Map, "accounts", "account-1"), []byte("map"))
		readFrom(f.store.BeginScan(keyspace.NewAddress(keyspace.Counter, "accounts", "")), ScanPosition{})
	})
	f.world.RunFor(time.Minute)
	if !maps.Equal(actual, expected) {
		t.Fatalf("the scan returned %q, expected %q", actual, expected)
	}
}
