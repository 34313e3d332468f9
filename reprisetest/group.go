package reprisetest

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// group is the state machine of one group, with what its leader has not logged yet.
type group struct {
	index int
	state *engine.State
	// nextEntry collects the commands of the next round. Chunks get entries of their own.
	nextEntry *enginepb.Entry
	// runnableNumbers lists the transactions that may need a step, once for each choice that they got.
	runnableNumbers []uint64
}

func newGroup(index, groupCount int) *group {
	g := &group{index: index, state: engine.New(index, groupCount), nextEntry: &enginepb.Entry{}}
	g.state.AttachData(memoryData{})
	return g
}

// needsEntry reports whether an entry at entryTime would change the state.
func (g *group) needsEntry(entryTime int64) bool {
	return g.nextEntry.SizeVT() > 0 || g.state.HasBacklog() || g.state.HasDueTimer(entryTime)
}

// newStreamEntry returns an entry with the chunks and acknowledgments of sources that g has not applied.
func (g *group) newStreamEntry(sources []*group) *enginepb.Entry {
	entry := &enginepb.Entry{}
	for _, source := range sources {
		own, remote := g.state.GetStream(source.index), source.state.GetStream(g.index)
		for sequence := own.LastReceived + 1; sequence <= remote.LastSent; sequence++ {
			entry.Chunks = append(entry.Chunks, &enginepb.Chunk{
				Group: uint32(source.index), Sequence: sequence, Content: source.state.GetChunk(g.index, sequence),
			})
		}
		if remote.LastReceived > own.LastAcknowledged {
			entry.Acknowledgments = append(entry.Acknowledgments,
				&enginepb.Acknowledgment{Group: uint32(source.index), Sequence: remote.LastReceived})
		}
	}
	return entry
}

// memoryData implements engine.Data. Nothing compares its hash, because there is only one replica.
type memoryData map[string][]byte

func (d memoryData) Get(address []byte) []byte { return d[string(address)] }
func (d memoryData) GetHash() uint64           { return 0 }
func (d memoryData) ListAddresses(shards *keyspace.ShardSet) [][]byte {
	return shards.SelectAddresses(d)
}

func (d memoryData) Put(address, value []byte) {
	if len(value) == 0 {
		delete(d, string(address))
	} else {
		d[string(address)] = slices.Clone(value)
	}
}
