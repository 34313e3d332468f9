package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func newRandomStep(random *rand.Rand) *programpb.Step {
	step := testkit.NewRandomMessage(random, &programpb.Step{})
	step.Completion = wire.Encode(testkit.NewRandomMessage(random, &programpb.Completion{}))
	step.Readings, step.GoTypes = nil, nil // The step of a replay is never logged.
	return step
}

// FuzzApplyStep checks that no output of a worker stops a replica, or makes its snapshot unreadable.
func FuzzApplyStep(f *testing.F) {
	for seed := range uint64(200) {
		step := newRandomStep(rand.New(rand.NewPCG(seed, 0)))
		step.Held = false
		if seed%2 == 0 {
			step.Completion = nil
		}
		encoded := wire.Encode(step)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)/2])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c := newCluster(t, 2)
		c.next[0].Starts = []*enginepb.Start{{Id: "fuzzed", Program: "unknown", Deployment: 1,
			Step: &enginepb.Step{Progress: encoded}}}
		for range 5 {
			c.runRound()
			for _, state := range c.states {
				state.registry.FlushRecords()
			}
		}
	})
}

func TestDecodeEntryKeepsNothingOfThePreviousEntry(t *testing.T) {
	var entry enginepb.Entry
	for seed := range uint64(500) {
		expected := testkit.NewRandomMessage(rand.New(rand.NewPCG(seed, 0)), &enginepb.Entry{})
		// A leader always sets these two fields.
		for _, start := range expected.Starts {
			start.Step = cmp.Or(start.Step, &enginepb.Step{})
		}
		for _, reply := range expected.FetchReplies {
			reply.Choice = cmp.Or(reply.Choice, &programpb.Choice{})
		}
		encoded := wire.Encode(expected)
		if len(encoded) > 0 && DecodeEntry(&entry, encoded[:len(encoded)-1]) == nil {
			t.Fatalf("seed %d: DecodeEntry accepts a truncated entry", seed)
		}
		if err := DecodeEntry(&entry, encoded); err != nil || !proto.Equal(&entry, expected) {
			t.Fatalf("seed %d: DecodeEntry returned %v and %v, expected %v", seed, err, &entry, expected)
		}
	}
}

func TestAppendAddressesMatchesTheSchema(t *testing.T) {
	const group, groupCount = 1, 2
	var expected [][]byte
	addressCount := 0
	newAddress := func(kind keyspace.Kind) []byte {
		addressCount++
		address := keyspace.NewAddress(kind, "name", fmt.Sprint(addressCount))
		if kind != keyspace.Channel && keyspace.GetOwner(address, groupCount) == group {
			expected = append(expected, address)
		}
		return address
	}
	entry := &enginepb.Entry{}
	for _, kind := range slices.Repeat([]keyspace.Kind{keyspace.Counter, keyspace.Map, keyspace.Channel}, 10) {
		content := &enginepb.ChunkContent{Messages: []*enginepb.GroupMessage{
			{Operation: &programpb.Operation{Address: newAddress(kind)}},
			{Effects: []*programpb.Effect{{Address: newAddress(kind)}, {Address: newAddress(kind)}}},
		}}
		progress := &programpb.Step{
			Operations: []*programpb.Operation{{Address: newAddress(kind)}, {Endpoint: "feed"}},
			Completion: wire.Encode(&programpb.Completion{Effects: []*programpb.Effect{{Address: newAddress(kind)}}}),
		}
		firstProgress := &programpb.Step{Operations: []*programpb.Operation{{Address: newAddress(kind)}}}
		firstStep := &enginepb.Step{Progress: wire.Encode(firstProgress)}
		entry.Starts = append(entry.Starts, &enginepb.Start{Step: firstStep})
		entry.Chunks = append(entry.Chunks, &enginepb.Chunk{Content: wire.Encode(content)})
		entry.Steps = append(entry.Steps, &enginepb.Step{Progress: wire.Encode(progress)})
	}
	actual := New(group, groupCount).AppendAddresses(nil, wire.Encode(entry))
	slices.SortFunc(actual, bytes.Compare)
	slices.SortFunc(expected, bytes.Compare)
	if !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Errorf("AppendAddresses returns %q, expected %q", actual, expected)
	}
}
