package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/version2"
)

// formatVersionTag is the tag of Entry.format_version in every version.
const formatVersionTag = 1*wire.TagStride + wire.VarintTag

// errConversionPending says why a replica with a version2Replay serves nothing.
var errConversionPending = errors.New(
	"the data has format version 2, and is converted once a majority of every group runs this release")

// version2Replay is the state of a replica that has not yet reached the end of its group's log of format version 2.
type version2Replay struct {
	state *version2.State
	// snapshotHash is the state hash of the loaded snapshot.
	snapshotHash uint64
	// blocks are those of the replayed entries. They reach the history only with the conversion, so that a node which
	// is started too early leaves its history as the first release wrote it.
	blocks []historyBlock
	// proposalTerm is the last term in which this replica has proposed the conversion.
	proposalTerm uint64
}

type historyBlock struct {
	sequence uint64
	encoded  []byte
}

func isVersion2Entry(data []byte) bool {
	reader := wire.NewReader(data)
	return reader.Next() && reader.Tag == formatVersionTag && reader.Number == version2.FormatVersion
}

func (m *stateMachine) beginVersion2Replay() {
	m.version2 = &version2Replay{state: version2.New(m.group, m.groupCount, m.data)}
}

// loadVersion2Dump verifies the state hash.
func (m *stateMachine) loadVersion2Dump(source io.Reader) (err error) {
	m.beginVersion2Replay()
	m.version2.snapshotHash, err = m.version2.state.Load(source)
	return err
}

func (m *stateMachine) replayVersion2Entry(data []byte) error {
	if m.version2 == nil {
		m.beginVersion2Replay()
	}
	sequence, block, err := m.version2.state.Apply(data)
	if block != nil {
		m.version2.blocks = append(m.version2.blocks, historyBlock{sequence, block})
	}
	return cmp.Or(err, m.data.Err())
}

// convertVersion2 moves the replayed state into the empty one. It blocks for seconds if that state is large.
func (m *stateMachine) convertVersion2() error {
	source := m.version2.state
	m.version2 = nil
	importer := m.state.BeginImport(source.ExportRoot())
	source.ExportRecords(importer)
	err := importer.Finish()
	// A failed read of the data store may have caused the other error.
	if err := cmp.Or(m.data.Err(), err); err != nil {
		return fmt.Errorf("converting the state from format version 2: %w", err)
	}
	return nil
}

// describeCheckpoint returns what the first release reported for the loaded snapshot.
func (v *version2Replay) describeCheckpoint() *Checkpoint {
	root := v.state.GetRoot()
	description := &Checkpoint{
		FormatVersion: version2.FormatVersion, Time: root.Time, StateHash: v.snapshotHash,
		OpenTransactionCount: uint64(v.state.GetOpenTransactionCount()),
		HistorySequence:      root.HistorySequence, HistoryHash: root.HistoryHash,
	}
	for _, stream := range root.Streams {
		description.Streams = append(description.Streams,
			StreamPosition{stream.LastSent, stream.LastAcknowledged, stream.LastReceived})
	}
	return description
}
