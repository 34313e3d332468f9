package engine

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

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
