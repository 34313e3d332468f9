package replica

import (
	"errors"

	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// SealCheckpoints is engine.SealCut for the checkpoints of a backup. That of a removed group is nil.
func SealCheckpoints(checkpoints []*LoadedCheckpoint) error {
	states := make([]*engine.State, len(checkpoints))
	for group, c := range checkpoints {
		if c != nil {
			states[group] = c.machine.state
		}
	}
	return engine.SealCut(states, func(group int, result *engine.Result) error {
		c := checkpoints[group]
		if result.EncodedBlock != nil {
			c.historyBlocks = append(c.historyBlocks, result.EncodedBlock)
		}
		return errors.Join(result.OwnershipError, c.machine.data.Err())
	})
}

// Export passes the rows of a checkpoint to add. It follows SealCheckpoints.
func (c *LoadedCheckpoint) Export(add func(*exportpb.Batch) error) error {
	if err := c.machine.data.WriteBackWithoutLoop(); err != nil {
		return err
	}
	if err := c.machine.state.ExportForSuccessor(c.machine.data.ScanWritten, add); err != nil {
		return err
	}
	for _, block := range c.historyBlocks {
		if err := add(&exportpb.Batch{HistoryBlocks: [][]byte{block}}); err != nil {
			return err
		}
	}
	return nil
}
