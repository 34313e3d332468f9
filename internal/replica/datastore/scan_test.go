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
	var readFrom func(*Scan, int)
	readFrom = func(scan *Scan, shard int) {
		scan.ReadShards(shard, 1, 1000, 7, func(items []Item, nextShard int, err error) {
			f.checkError(err)
			for _, item := range items {
				actual[string(item.Address)] += string(item.Value)
			}
			if nextShard < keyspace.ShardCount {
				readFrom(scan, nextShard)
			}
		})
	}
	f.machine.Call(func() {
		f.store.Put(keyspace.NewAddress(keyspace.Counter, "accounts2", "account-1"), []byte("other counter"))
		f.store.Put(keyspace.NewAddress(keyspace.Map, "accounts", "account-1"), []byte("map"))
		readFrom(f.store.BeginScan(keyspace.NewAddress(keyspace.Counter, "accounts", "")), 0)
	})
	f.world.RunFor(time.Minute)
	if !maps.Equal(actual, expected) {
		t.Fatalf("the scan returned %q, expected %q", actual, expected)
	}
}
