package read

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/request"
)

func TestReadAsksAHomeWithAnIntent(t *testing.T) {
	for _, addresses := range [][][]byte{accounts[:1], accounts} {
		f := newFixture(t)
		f.owner.hasIntent = true
		f.home.sendCommit(5, 50, true)
		f.startRead(addresses, 0)
		f.expectSnapshot(50, []int64{105, 100}[:len(addresses)]...)
	}
}

// The answer to that intent has the timestamp of the first pass, but not that of a second one.
func TestOnlyALaterPassAsksAHomeWhoseIntentFollowsTheSample(t *testing.T) {
	for _, otherTimestamp := range []int64{presentTimestamp, 50} {
		f := newFixture(t)
		f.groups[1].commitChange(1, otherTimestamp)
		f.startRead(accounts, sampleDelay)
		f.owner.hasIntent = true
		f.home.sendCommit(5, 45, true)
		if otherTimestamp == presentTimestamp {
			f.home.isSilent = true
			f.expectSnapshot(presentTimestamp, 100, 101)
		} else {
			f.expectSnapshot(otherTimestamp, 105, 101)
		}
	}
}

func TestReadWaitsForASilentHomeUntilItsIntentEnds(t *testing.T) {
	f := newFixture(t)
	f.owner.hasIntent, f.home.isSilent = true, true
	f.startRead(accounts, sampleDelay+silenceTimeout)
	f.owner.server.HandleTick(f.loop.Now())
	f.requireWaiting()
	f.owner.hasIntent = false
	f.owner.server.HandleTick(f.loop.Now())
	f.expectSnapshot(presentTimestamp, 100, 100)
}

func TestExportWaitsForTheCommitOfAHomeWithAnIntent(t *testing.T) {
	f := newFixture(t)
	f.owner.shardMap, f.owner.hasIntent = keyspace.NewInitialShardMap(len(f.groups)), true
	f.owner.applyEntry()
	f.home.sendCommit(5, 50, true)
	var timestamp int64
	f.owner.server.OpenExport(1, keyspace.NewAddress(keyspace.Counter, "accounts", ""), func(clock int64, _ *request.Error) { timestamp = clock })
	f.world.RunFor(time.Second)
	f.owner.receiveCommit(5, 50)
	if timestamp != 50 {
		t.Errorf("the export opens at %d, expected 50", timestamp)
	}
}
