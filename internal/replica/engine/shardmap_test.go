package engine

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// newShardedState returns group 0 of three, with a replicated shard map.
func newShardedState() *State {
	state := New(0, 3)
	state.AttachData(mapData{})
	state.Apply(&enginepb.Entry{FormatVersion: formatversion.Latest, Time: initialTime,
		ShardMap: state.EncodeShardMap()})
	return state
}

func TestCommandsOfAnotherGroupAreVoid(t *testing.T) {
	key := "0"
	for number := 1; keyspace.GetHome(key, 3) != 2; number++ {
		key = fmt.Sprint(number)
	}
	counter, channel := keyspace.NewAddress(keyspace.Counter, "c", key), keyspace.NewAddress(keyspace.Channel, "c", key)
	topic := &enginepb.TopicMessage{
		Content: &enginepb.MessageContent{Address: keyspace.NewAddress(keyspace.Topic, "t", key)},
	}
	selection := progress.DecodeRequest(wire.Encode(&programpb.Operation{
		Kind: progress.OperationSelect, Cases: []*programpb.SelectCase{{Address: channel}},
	}))
	credit := wire.Encode(&programpb.Effect{Kind: programpb.EffectKind_EFFECT_KIND_ADD, Address: counter, Delta: 1})
	newChunk := func(message exchange.Message) *enginepb.Entry {
		chunk := &enginepb.Chunk{Group: 1, Sequence: 1, Content: message.EncodeStored()}
		return &enginepb.Entry{Chunks: []*enginepb.Chunk{chunk}}
	}
	laterMap := New(0, 3).EncodeShardMap()
	laterMap.Epoch++
	for name, entry := range map[string]*enginepb.Entry{
		"start":          {Starts: []*enginepb.Start{{Id: key, Step: &enginepb.Step{}}}},
		"message":        {Messages: []*enginepb.Message{{Content: &enginepb.MessageContent{Address: channel}}}},
		"cancellation":   {Cancellations: []string{key}},
		"chunk":          {Chunks: []*enginepb.Chunk{{Group: 3, Sequence: 1}}},
		"acknowledgment": {Acknowledgments: []*enginepb.Acknowledgment{{Group: 3}}},
		"read": newChunk(exchange.Message{Kind: exchange.KindRequest,
			Request: &progress.Request{Kind: progress.OperationRead, Address: counter}}),
		"select":       newChunk(exchange.Message{Kind: exchange.KindRequest, Request: &selection}),
		"prepare":      newChunk(exchange.Message{Kind: exchange.KindPrepare, Effects: progress.AppendEffect(nil, credit)}),
		"subscription": newChunk(exchange.Message{Kind: exchange.KindSubscribe, Topic: topic}),
		"publication":  newChunk(exchange.Message{Kind: exchange.KindPublication, Topic: topic}),
		"other groups": {ShardMap: New(0, 2).EncodeShardMap()},
		"other epoch":  {ShardMap: laterMap},
	} {
		t.Run(name, func(t *testing.T) {
			state := newShardedState()
			expectedErr := state.CheckOwnership(proto.CloneOf(entry))
			err := state.Apply(entry).OwnershipError
			if err == nil || fmt.Sprint(err) != fmt.Sprint(expectedErr) {
				t.Fatalf("Apply reports %v and CheckOwnership %v, expected the same error", err, expectedErr)
			}
			state.registry.FlushRecords()
			for index, container := range state.registry.ListStored() {
				if container.GetHash() != 0 {
					t.Errorf("container %d has the hash %x, expected that of an empty one", index, container.GetHash())
				}
			}
			testkit.RequireNoError(t, state.Apply(&enginepb.Entry{}).OwnershipError)
		})
	}
}

func TestSnapshotWithAnotherShardMapIsRefused(t *testing.T) {
	state, loaded := newShardedState(), New(0, 3)
	// A later epoch is the result of a move, but the initial one follows from the topology.
	groups := state.shared.Root.ShardMap.Groups
	groups[0], groups[2] = groups[2], groups[0]
	var dump bytes.Buffer
	testkit.RequireNoError(t, state.Freeze().Dump(&dump))
	loaded.AttachData(mapData{})
	err := loaded.Load(&dump)
	if !strings.Contains(fmt.Sprint(err), "shard map of 3 groups (epoch 1)") {
		t.Fatalf("Load returns %v, expected a refusal that names epoch 1", err)
	}
}
