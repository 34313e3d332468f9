package read

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// privateSample is the reference for a sample: it has its own copy of each later change.
type privateSample struct {
	sample
	clock   int64
	changes []engine.Change
}

func (p *privateSample) computeValueAt(timestamp int64) []byte {
	value := p.value
	for _, change := range p.changes {
		if change.Timestamp <= timestamp {
			value = change.ApplyTo(value)
		}
	}
	return value
}

func TestSharedLogEqualsACopyOfTheChangesPerSample(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Counter, keyspace.Map} {
		random, logs := rand.New(rand.NewPCG(1, 2)), newChangeLogs()
		address := keyspace.NewAddress(kind, "name", "key")
		value, clock := engine.Change{Address: address, Delta: 1 << 40}.ApplyTo(nil), int64(100)
		var open []*privateSample
		for step := range 20_000 {
			var changes []engine.Change
			for range random.IntN(4) {
				change := engine.Change{Address: address, Timestamp: clock + 1}
				change.Value = fmt.Append(nil, random.IntN(3))[:step%2]
				if kind == keyspace.Counter {
					change.Timestamp, change.Delta = clock+5-random.Int64N(30), random.Int64N(9)-4
				}
				changes, value, clock = append(changes, change), change.ApplyTo(value), max(clock, change.Timestamp)
			}
			for _, private := range open {
				private.changes = append(private.changes, changes...)
			}
			if len(open) > 0 {
				logs.recordChanges(changes, open[0].clock)
				private := open[random.IntN(len(open))]
				timestamp := private.clock + random.Int64N(clock-private.clock+2)
				actual, expected := private.getValue(private.getChangeAt(timestamp)), private.computeValueAt(timestamp)
				if !bytes.Equal(actual, expected) {
					t.Fatalf("step %d: %q has %v at %d, expected %v", step, address, actual, timestamp, expected)
				}
			}
			if len(open) > 0 && random.IntN(2) == 0 {
				logs.closeSample(open[0].sample)
				open = open[1:]
			} else {
				open = append(open, &privateSample{sample: logs.openSample(address, value), clock: clock})
			}
		}
	}
}

func TestDamagedSampleIsNotReturned(t *testing.T) {
	opened := newChangeLogs().openSample(accounts[0], []byte{100})
	opened.value[0]++
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, platform.ErrDamagedMemory) {
			t.Errorf("getValue ends with %v, expected ErrDamagedMemory", err)
		}
	}()
	opened.getValue(opened.getChangeAt(1))
}

// BenchmarkEntryWithOpenReads measures an entry with 100 changes of an account whose reads all wait for a home.
func BenchmarkEntryWithOpenReads(b *testing.B) {
	for _, readCount := range []uint64{1, 100, 10_000} {
		b.Run(fmt.Sprint(readCount), func(b *testing.B) {
			g := newFixture(b).owner
			g.prepareTransaction()
			for id := range readCount {
				g.server.receiveRequest(platform.NodeID{}, &peerpb.ReadRequest{Id: id, Addresses: accounts[:1]})
			}
			changes := make([]engine.Change, 100)
			for b.Loop() {
				for index := range changes {
					g.clock++
					changes[index] = engine.Change{Address: accounts[0], Timestamp: g.clock, Delta: 1}
				}
				g.applyEntry(changes...)
			}
		})
	}
}
