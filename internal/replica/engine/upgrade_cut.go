package engine

import (
	"fmt"
	"math"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

const (
	// maxHoldEntryBytes bounds the suspect keys of one entry. One key can add about 1 MiB more.
	maxHoldEntryBytes = 1 << 20
	// settlingBudget is the timer budget and the wake budget of an entry of SealCut.
	settlingBudget = 1 << 16
	// maxSettlingRounds exceeds what the largest state needs at 2,048 items per round.
	maxSettlingRounds = 1 << 17
)

// NewHoldEntries returns the entries that hold the group and log its suspect keys. The last one raises it to format version 4.
func (s *State) NewHoldEntries() (entries []*enginepb.Entry) {
	byteCount := maxHoldEntryBytes
	for _, key := range s.listSuspectKeys() {
		if byteCount >= maxHoldEntryBytes {
			entry := &enginepb.Entry{FormatVersion: formatversion.MinActive, UpgradeHold: &enginepb.UpgradeHold{IsHeld: true}}
			entries, byteCount = append(entries, entry), 0
		}
		hold := entries[len(entries)-1].UpgradeHold
		hold.SuspectKeys, byteCount = append(hold.SuspectKeys, key), byteCount+key.SizeVT()
	}
	return append(entries,
		&enginepb.Entry{FormatVersion: formatversion.Version4, UpgradeHold: &enginepb.UpgradeHold{IsHeld: true}, FullAudit: true})
}

// SealCut drains and seals the states of a backup as an upgrade does, with their log times stopped. states is indexed by
// group. handleResult follows each entry. The sealed states depend only on the backup.
func SealCut(states []*State, handleResult func(group int, result *Result) error) error {
	change := &enginepb.PhaseChange{Phase: PhaseDraining, Attempt: math.MaxUint64, Timeout: 1}
	for group, s := range states {
		for _, entry := range s.NewHoldEntries() {
			if err := handleResult(group, s.Apply(entry)); err != nil {
				return err
			}
		}
	}
	for round := 0; round <= 1 || !areSettled(states); round++ {
		change.IsClusterDraining = round > 0
		if round == maxSettlingRounds {
			return fmt.Errorf("the groups have not settled after %d rounds", round)
		}
		for group, s := range states {
			if err := handleResult(group, s.Apply(s.newSettlingEntry(states, change))); err != nil {
				return err
			}
		}
	}
	var damage []Damage
	for _, s := range states {
		damage = append(damage, s.DescribeDamage())
	}
	for _, s := range states {
		s.ApplyPhaseChange(&enginepb.Entry{PhaseChange: &enginepb.PhaseChange{Phase: PhaseSealed, Attempt: change.Attempt, Readers: s.ListReaders(damage)}})
	}
	return nil
}

// newSettlingEntry returns an entry with all chunks and acknowledgments that are in flight to this group.
func (s *State) newSettlingEntry(states []*State, change *enginepb.PhaseChange) *enginepb.Entry {
	entry := &enginepb.Entry{FormatVersion: formatversion.Version4, PhaseChange: change, TimerBudget: settlingBudget, WakeBudget: settlingBudget}
	for source, sender := range states {
		stream := sender.GetStream(s.group)
		entry.Acknowledgments = append(entry.Acknowledgments, &enginepb.Acknowledgment{Group: uint32(source), Sequence: stream.LastReceived})
		for sequence := s.GetStream(source).LastReceived + 1; sequence <= stream.LastSent; sequence++ {
			entry.Chunks = append(entry.Chunks, &enginepb.Chunk{
				Group: uint32(source), Sequence: sequence, Content: sender.CopyChunkContent(s.group, sequence),
				MayRepeat: sender.MayRepeatMessages(s.group),
			})
		}
	}
	return entry
}

func areSettled(states []*State) bool {
	for group, s := range states {
		for source, sender := range states {
			if sender.GetStream(group).LastSent != s.GetStream(source).LastReceived {
				return false
			}
		}
		if s.DescribeUnsettledWork() != "" {
			return false
		}
	}
	return true
}
