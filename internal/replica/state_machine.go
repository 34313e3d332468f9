package replica

import (
	"errors"
	"io"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/version2"
)

// stateMachine is the replicated state. The components share a pointer to it, because a snapshot replaces its fields.
// Only Replica writes to it.
type stateMachine struct {
	// state and data are nil until the first snapshot is loaded.
	state *engine.State
	data  *datastore.Store
	// version2 is nil except before the conversion from that format version. state is empty meanwhile.
	version2 *version2Replay

	group, groupCount int
}

// loadDump fills the initial state from a memory dump of any supported format version.
func (m *stateMachine) loadDump(source *io.SectionReader) error {
	var prefix [version2.DumpPrefixBytes]byte
	if _, err := source.ReadAt(prefix[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if version2.IsDump(prefix) {
		return m.loadVersion2Dump(source)
	}
	return m.state.Load(source)
}

func (m *stateMachine) getDeployments() []*enginepb.Deployment {
	if m.state == nil {
		return nil
	}
	return m.state.GetDeployments()
}

// isNewGroup reports whether the group has never applied an entry, apart from those of format version 2.
func (m *stateMachine) isNewGroup() bool { return m.state != nil && m.state.GetTime() == 0 }

// getFormatVersion returns 0 before the first entry.
func (m *stateMachine) getFormatVersion() uint32 {
	if m.version2 != nil {
		return version2.FormatVersion
	}
	if m.state == nil || m.isNewGroup() {
		return 0
	}
	return m.state.GetFormatVersion()
}

func (m *stateMachine) isExcluded(slot int) bool {
	exclusion := m.state.GetExclusion()
	return exclusion != nil && int(exclusion.Slot) == slot
}

// describeCheckpoint leaves out the files and the retention.
func (m *stateMachine) describeCheckpoint() *Checkpoint {
	if m.version2 != nil {
		return m.version2.describeCheckpoint()
	}
	description := &Checkpoint{
		FormatVersion: m.state.GetFormatVersion(), Time: m.state.GetTime(), StateHash: m.state.GetHash(),
		OpenTransactionCount: uint64(m.state.GetUsage().OpenTransactionCount),
	}
	description.HistorySequence, description.HistoryHash = m.state.GetHistoryPosition()
	for group := range m.groupCount {
		stream := m.state.GetStream(group)
		description.Streams = append(description.Streams,
			StreamPosition{stream.LastSent, stream.LastAcknowledged, stream.LastReceived})
	}
	return description
}
