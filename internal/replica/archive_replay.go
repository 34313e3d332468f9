package replica

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

// LogReplay applies an archived log to a LoadedCheckpoint. Its methods block.
type LogReplay struct {
	checkpoint *LoadedCheckpoint
	entry      enginepb.Entry
	// unconfirmed has the state hashes that no later entry has confirmed yet.
	unconfirmed fifo.Queue[indexedHash]
}

// NewLogReplay modifies the state of checkpoint, but not its files.
func NewLogReplay(checkpoint *LoadedCheckpoint) *LogReplay { return &LogReplay{checkpoint: checkpoint} }

// GetState returns the state after the last entry.
func (r *LogReplay) GetState() *engine.State { return r.checkpoint.machine.state }

// ApplyEntry compares the state with the hashes in the log, as Replica.Apply does. The result is nil for an entry without
// commands, and is valid until the next call.
func (r *LogReplay) ApplyEntry(index uint64, data []byte) (*enginepb.Entry, *engine.Result, error) {
	confirmation, commands := attestation.SplitEntry(data)
	for r.unconfirmed.Len() > 0 && r.unconfirmed.Peek().Index <= confirmation.Index {
		if own := r.unconfirmed.Pop(); own.Index == confirmation.Index && own.Hash != confirmation.Hash {
			return nil, nil, fmt.Errorf("%w: the state hash after entry %d is %016x, but the log has %016x",
				platform.ErrIrreproducibleState, own.Index, own.Hash, confirmation.Hash)
		}
	}
	if len(commands) == 0 || isBridgeEntry(commands) {
		return nil, nil, nil
	}
	if err := decodeEntry(&r.entry, index, commands); err != nil {
		return nil, nil, err
	}
	machine := &r.checkpoint.machine
	if machine.state.IsSealed() {
		machine.state.ApplyPhaseChange(&r.entry)
		return nil, nil, nil
	}
	result := machine.state.Apply(&r.entry)
	r.unconfirmed.Push(indexedHash{index, machine.state.GetAttestedHash()})
	return &r.entry, result, r.WriteStores()
}

// WriteStores does the background work that the entries so far have caused.
func (r *LogReplay) WriteStores() error {
	machine := &r.checkpoint.machine
	err := machine.data.Err()
	if machine.data.GetBacklogBytes() > 0 {
		err = machine.data.WriteBackWithoutLoop()
	}
	return cmp.Or(err, machine.cells.RunJobs())
}

// WriteRestored fills the empty stateDirectory with the first snapshot of a restored group.
func (r *LogReplay) WriteRestored(stateDirectory string, options engine.RestoreOptions) error {
	r.checkpoint.directory = stateDirectory
	return cmp.Or(r.checkpoint.MarkRestored(options), r.checkpoint.machine.data.WriteCheckpoint(filepath.Join(stateDirectory, checkpointDirectoryName)))
}
