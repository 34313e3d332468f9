package replica

import (
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// stateMachine is the replicated state. The components share a pointer to it, because a snapshot replaces its fields.
// Only Replica writes to it.
type stateMachine struct {
	// uncommitted holds the entries that the state includes before their commit; see apply_early.go.
	uncommitted fifo.Queue[appliedEntry]
	// committedHash is the attested hash before those entries. It is zero until an entry follows the loaded state.
	committedHash uint64
	// state, data and cells are nil until the first snapshot is loaded.
	state *engine.State
	data  *datastore.Store
	cells *memory.CellStore

	group, groupCount int
}

func (m *stateMachine) getDeployments() []*enginepb.Deployment {
	if m.state == nil {
		return nil
	}
	return m.state.GetDeployments()
}

// isNewGroup reports whether the group has never applied an entry.
func (m *stateMachine) isNewGroup() bool { return m.state != nil && m.state.GetTime() == 0 }

func (m *stateMachine) isExcluded(slot int) bool {
	exclusion := m.state.GetExclusion()
	return exclusion != nil && int(exclusion.Slot) == slot
}

// describeCheckpoint leaves out the files and the retention.
func (m *stateMachine) describeCheckpoint() *Checkpoint {
	description := &Checkpoint{
		FormatVersion: formatversion.Latest, Time: m.state.GetTime(), StateHash: m.state.GetHash(),
		OpenTransactionCount: uint64(m.state.GetUsage().OpenTransactionCount), ShardMap: m.state.GetShardMap(),
	}
	description.HistorySequence, description.HistoryHash = m.state.GetHistoryPosition()
	for group := range m.state.GetStreamCount() {
		stream := m.state.GetStream(group)
		description.Streams = append(description.Streams,
			StreamPosition{stream.LastSent, stream.LastAcknowledged, stream.LastReceived})
	}
	return description
}
