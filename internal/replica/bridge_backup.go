package replica

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	// settlingBudget is the timer budget and the wake budget of an entry of SealCheckpoints.
	settlingBudget = 1 << 16
	// maxSettlingRounds exceeds what the largest state needs at 2,048 items per round.
	maxSettlingRounds = 1 << 20
)

// SealCheckpoints drains and seals the groups of a backup as an upgrade does, with their log times stopped. checkpoints
// is indexed by group. The result depends only on the backup.
func SealCheckpoints(checkpoints []*LoadedCheckpoint) error {
	change := &enginepb.PhaseChange{Phase: engine.PhaseDraining, Attempt: math.MaxUint64, Timeout: 1}
	for _, c := range checkpoints {
		if err := c.holdState(); err != nil {
			return err
		}
		change.ClusterTime = max(change.ClusterTime, c.machine.state.GetExpiryTime())
	}
	for range maxSettlingRounds {
		for group, c := range checkpoints {
			if err := c.applyEntry(newSettlingEntry(checkpoints, group, change)); err != nil {
				return err
			}
		}
		if !areSettled(checkpoints) {
			continue
		}
		var damage []engine.Damage
		for _, c := range checkpoints {
			damage = append(damage, c.machine.state.DescribeDamage())
		}
		for _, c := range checkpoints {
			seal := &enginepb.PhaseChange{Phase: engine.PhaseSealed, Attempt: change.Attempt, Readers: c.machine.state.ListReaders(damage)}
			c.machine.state.ApplyPhaseChange(&enginepb.Entry{PhaseChange: seal})
		}
		return nil
	}
	return fmt.Errorf("the groups have not settled after %d rounds", maxSettlingRounds)
}

func (c *LoadedCheckpoint) holdState() error {
	if c.machine.version2 != nil {
		if err := c.machine.convertVersion2(); err != nil {
			return err
		}
	}
	c.lostValues.noteSuspectKeys()
	for _, entry := range newHoldEntries(c.machine.state) {
		if err := c.applyEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

func (c *LoadedCheckpoint) applyEntry(entry *enginepb.Entry) error {
	result := c.machine.state.Apply(entry)
	if result.EncodedBlock != nil {
		c.historyBlocks = append(c.historyBlocks, result.EncodedBlock)
	}
	if err := errors.Join(result.OwnershipError, c.machine.data.Err()); err != nil {
		return fmt.Errorf("settle group %d: %w", c.machine.group, err)
	}
	return nil
}

// newSettlingEntry returns an entry with all chunks and acknowledgments that are in flight to group.
func newSettlingEntry(checkpoints []*LoadedCheckpoint, group int, change *enginepb.PhaseChange) *enginepb.Entry {
	entry := &enginepb.Entry{FormatVersion: formatversion.Version4, PhaseChange: change, TimerBudget: settlingBudget, WakeBudget: settlingBudget}
	for source, c := range checkpoints {
		sender := c.machine.state
		stream := sender.GetStream(group)
		entry.Acknowledgments = append(entry.Acknowledgments, &enginepb.Acknowledgment{Group: uint32(source), Sequence: stream.LastReceived})
		for sequence := checkpoints[group].machine.state.GetStream(source).LastReceived + 1; sequence <= stream.LastSent; sequence++ {
			entry.Chunks = append(entry.Chunks, &enginepb.Chunk{
				Group: uint32(source), Sequence: sequence, Content: bytes.Clone(sender.GetChunk(group, sequence)),
				MayRepeat: sender.MayRepeatMessages(group),
			})
		}
	}
	return entry
}

func areSettled(checkpoints []*LoadedCheckpoint) bool {
	for group, c := range checkpoints {
		for source, sender := range checkpoints {
			if sender.machine.state.GetStream(group).LastSent != c.machine.state.GetStream(source).LastReceived {
				return false
			}
		}
		if c.machine.state.DescribeUnsettledWork() != "" {
			return false
		}
	}
	return true
}

// Export passes the rows of a checkpoint to add. It follows SealCheckpoints.
func (c *LoadedCheckpoint) Export(add func(*exportpb.Batch) error) error {
	if err := c.machine.data.WriteBackWithoutLoop(); err != nil {
		return err
	}
	if err := c.machine.state.Export(c.machine.data.ScanWritten, add); err != nil {
		return err
	}
	for _, block := range c.historyBlocks {
		if err := add(&exportpb.Batch{HistoryBlocks: [][]byte{block}}); err != nil {
			return err
		}
	}
	return nil
}
