package engine

import (
	"fmt"
	"math"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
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
func SealCut(states []*State, readHistory HistoryReader, handleResult func(group int, result *Result) error) error {
	change := &enginepb.PhaseChange{Phase: PhaseDraining, Attempt: math.MaxUint64, Timeout: 1}
	for group, s := range states {
		for _, entry := range s.NewHoldEntries() {
			if err := handleResult(group, s.Apply(entry)); err != nil {
				return err
			}
		}
		if s.NeedsMessageRepair() {
			repair, err := s.newMessageRepair(readHistory)
			if err == nil {
				err = handleResult(group, s.Apply(&enginepb.Entry{FormatVersion: formatversion.Version4, MessageRepair: repair}))
			}
			if err != nil {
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

// HistoryReader passes each encoded history block of group to visit, in ascending order.
type HistoryReader func(group int, visit func(encodedBlock []byte) error) error

// newMessageRepair finds the accept times that a leader would log for the messages of format version 2.
func (s *State) newMessageRepair(readHistory HistoryReader) (*enginepb.MessageRepair, error) {
	type receiptKey struct {
		digest     [16]byte
		expiryTime int64
	}
	repair := &enginepb.MessageRepair{IsComplete: true}
	messages := s.ListConvertedMessages(memory.Item{}, math.MaxInt)
	if len(messages.Digests) == 0 {
		return repair, nil
	}
	acceptTimes := make(map[receiptKey]int64, len(messages.Digests))
	for i, digest := range messages.Digests {
		acceptTimes[receiptKey{digest, messages.ExpiryTimes[i]}] = 0
	}
	err := readHistory(s.group, func(encodedBlock []byte) error {
		var block historypb.Block
		if err := block.UnmarshalVT(encodedBlock); err != nil {
			return err
		}
		for _, receipt := range block.Messages {
			key := receiptKey{expiryTime: receipt.ExpiryTime}
			copy(key.digest[:], receipt.Digest)
			if _, exists := acceptTimes[key]; exists && receipt.ContentDigest == 0 {
				acceptTimes[key] = block.Time
			}
		}
		return nil
	})
	for i, digest := range messages.Digests {
		if acceptTime := acceptTimes[receiptKey{digest, messages.ExpiryTimes[i]}]; acceptTime != 0 {
			repair.Sequences, repair.AcceptTimes = append(repair.Sequences, messages.Sequences[i]), append(repair.AcceptTimes, acceptTime)
		}
	}
	return repair, err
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
