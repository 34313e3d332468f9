// Package core has what every role of the engine uses: the group's identity, the root record, the clocks, the budgets of an entry
// and its history block.
//
// Invariants:
//   - Root.sequence only grows. It numbers transactions, messages, waiters and marks, and so orders them all.
//   - Root.time and Root.clock never decrease, and the clock is at least the time.
package core

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// Shared is embedded in the state of each role.
type Shared struct {
	Group, GroupCount int
	ShardMap          *keyspace.ShardMap
	// HasEmptyGroups is set if ShardMap has a group without shards. MovingShards has those of GetMove.
	HasEmptyGroups bool
	MovingShards   keyspace.ShardSet
	progress.AddressHasher
	// Root has the scalars and short lists of all roles. The pointer never changes.
	Root *enginepb.Root
	Data Data

	// WorkLimit is the size of each Budget. Only tests change it.
	WorkLimit int
	Budget
	// groupLimits has the Entry.GroupLimits of the present or the last entry.
	groupLimits    []GroupLimit
	Loads          tables.LoadMeter
	History        blockBuilder
	Prefetches     memory.PrefetchQueue
	PrefetchStream memory.PrefetchStream
	// EncodeBuffer may be overwritten by any call into a role.
	EncodeBuffer []byte

	// These functions of package engine concern all roles. A role that loops over commands calls FinishCommand after each,
	// which delivers the messages within this group and then calls ReleaseRecords. That invalidates every decoded record.
	// PrefetchRecords loads what the roles have announced.
	FinishCommand, ReleaseRecords, PrefetchRecords func()
	// BeforeModify precedes each access that may change the reservations, the participants or the phase of a transaction.
	BeforeModify func(Reference)

	timerMargin     int64
	predictedRecord []byte
	cases           []progress.SelectCase
	choices         tables.Arena[programpb.Choice]
}

// NewShared returns the initial state of a group, whose entries write their history to block.
func NewShared(group, groupCount int, block *historypb.Block) *Shared {
	s := &Shared{
		Group: group, Root: &enginepb.Root{}, WorkLimit: DefaultWorkLimit, History: blockBuilder{block: block},
		Loads: tables.LoadMeter{Limit: tables.DefaultLoadLimit},
	}
	s.SetShardMap(keyspace.NewInitialShardMap(groupCount))
	return s
}

// Data holds the committed values of counters and map entries.
type Data interface {
	// Get returns nil for an absent address.
	Get(address []byte) []byte
	// Put deletes the address if value is empty.
	Put(address, value []byte)
	GetHash() uint64
	// ListAddresses returns those with a value in shards, in ascending order. It may read the disk.
	ListAddresses(shards *keyspace.ShardSet) [][]byte
}

// BeginEntry renews the budgets and the history block.
func (s *Shared) BeginEntry() {
	s.Loads.BeginEntry()
	s.RenewBudget()
	s.History.beginBlock()
}

// TakeSequence returns a number above all earlier ones of this group.
func (s *Shared) TakeSequence() uint64 {
	s.Root.Sequence++
	return s.Root.Sequence
}

// GetOwner returns the group of address.
func (s *Shared) GetOwner(address []byte) int { return s.ShardMap.GetOwner(address) }

// GetHome returns the group of a transaction ID.
func (s *Shared) GetHome(id string) int { return s.ShardMap.GetHome(id) }

// GetUpgradePhase returns PhaseServing unless an upgrade is in progress.
func (s *Shared) GetUpgradePhase() enginepb.UpgradePhase {
	return s.Root.Upgrade.GetChange().GetPhase()
}

// IsQuiesced reports whether an upgrade has stopped the steps and the log time.
func (s *Shared) IsQuiesced() bool { return s.GetUpgradePhase() != PhaseServing }

// The phases of an upgrade.
const (
	PhaseServing   = enginepb.UpgradePhase_UPGRADE_PHASE_SERVING
	PhaseDraining  = enginepb.UpgradePhase_UPGRADE_PHASE_DRAINING
	PhaseSealed    = enginepb.UpgradePhase_UPGRADE_PHASE_SEALED
	PhaseCommitted = enginepb.UpgradePhase_UPGRADE_PHASE_COMMITTED
)

// NewCut returns the present position of this group, for a cancellation.
func (s *Shared) NewCut() *enginepb.GroupCut {
	return &enginepb.GroupCut{
		Group: uint32(s.Group), Sequence: s.Root.Sequence, PublicationSequence: s.Root.PublicationSequence, Clock: s.Root.Clock,
	}
}

// FindCut returns nil until group has answered a check of c. c may be nil.
func FindCut(c *enginepb.Cancellation, group int) *enginepb.GroupCut {
	for _, cut := range c.GetCuts() {
		if int(cut.Group) == group {
			return cut
		}
	}
	return nil
}

// DecodeCases returns the cases of r, which are valid until the next call.
func (s *Shared) DecodeCases(r *progress.Request) []progress.SelectCase {
	s.cases = r.AppendCases(s.cases[:0])
	return s.cases
}

// NewChoice returns a zero choice, which is valid until ReleaseChoices. No record may point to it.
func (s *Shared) NewChoice() *programpb.Choice { return s.choices.AllocateElement() }

// ReleaseChoices invalidates the results of NewChoice.
func (s *Shared) ReleaseChoices() { s.choices.ReleaseElements() }

// PredictRecord returns record with the answer to operation. The next call overwrites it.
func (s *Shared) PredictRecord(record []byte, operation *enginepb.PendingOperation, choice *programpb.Choice) []byte {
	s.predictedRecord = progress.AppendAnswer(append(s.predictedRecord[:0], record...), operation, choice)
	return s.predictedRecord
}

// EncodeMessage returns the encoding of message in a buffer that the next call overwrites.
func (s *Shared) EncodeMessage(message wire.Message) []byte {
	s.EncodeBuffer = wire.Append(s.EncodeBuffer[:0], message)
	return s.EncodeBuffer
}
