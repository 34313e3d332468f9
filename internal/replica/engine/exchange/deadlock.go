package exchange

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// One in RandomHolderPeriod probes ignores the other upgrades of a lock, whose home groups may be unreachable. As many
// ignore the depths.
const RandomHolderPeriod = 4

const MaxListedWaits = 8

// HashProbe returns the pseudorandom number for the next move of a probe. It is equal on all replicas.
func (s *State) HashProbe(probe *enginepb.DeadlockProbe) uint64 {
	hash := uint64(s.Root.Time)
	if len(probe.Waits) > 0 {
		hash = tables.HashNumbers(hash, core.NewReference(int(probe.Waits[0].Home), probe.Waits[0].Transaction))
	}
	return tables.HashNumbers(hash, uint64(len(probe.Waits)))
}

func (s *State) SendDepth(group int, kind enginepb.GroupMessageKind, number uint64, operationID uint32, depth int64) {
	message := s.NewMessage(kind, number)
	message.OperationID, message.Timestamp = operationID, depth
	s.SendMessage(group, message)
}

// DeferDeadlockMessage stores a PROBE_HOLDER or a HOLDER_DEPTH from the group source.
func (s *State) DeferDeadlockMessage(source int, message *Message) {
	c := tasks.NewContinuation(tasks.DeadlockWalk, message.EncodeStored())
	c.Group = uint32(source)
	s.tasks.DeferContinuation(c)
	s.Root.DeferredWalkCount++
}

// TakeDeadlockMessage returns the arguments of DeferDeadlockMessage at its turn.
func (s *State) TakeDeadlockMessage(turn tasks.Turn) (source int, message *Message) {
	c := s.tasks.TakeContinuation(turn)
	s.Root.DeferredWalkCount--
	return int(c.Group), s.DecodeStoredMessage(c.Address)
}
