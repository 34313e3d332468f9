package engine

import (
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/historypb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
)

const (
	arenaBlockLength = 64
	// maxArenaBlocks bounds the memory that one very large entry leaves behind.
	maxArenaBlocks = 256
)

// arena hands out zeroed values that live until its reset.
type arena[T any] struct {
	blocks    []*[arenaBlockLength]T
	usedCount int
}

func (a *arena[T]) allocate() *T {
	if a.usedCount == len(a.blocks)*arenaBlockLength {
		a.blocks = append(a.blocks, new([arenaBlockLength]T))
	}
	value := &a.blocks[a.usedCount/arenaBlockLength][a.usedCount%arenaBlockLength]
	a.usedCount++
	var zero T
	*value = zero
	return value
}

func (a *arena[T]) reset() {
	if a.usedCount = 0; len(a.blocks) > maxArenaBlocks {
		a.blocks = nil
	}
}

// scratch holds what is needed only until the next entry starts. No record may point to any of it.
type scratch struct {
	groupMessages arena[enginepb.GroupMessage]
	choices       arena[programpb.Choice]
	steps         arena[programpb.Step]
	outcomes      arena[historypb.Outcome]
	receipts      arena[historypb.MessageReceipt]
	chunkMessages []*enginepb.GroupMessage
	counter       enginepb.CounterState
	audit         historypb.Audit
	audits        []byte
}

func (s *scratch) reset() {
	s.groupMessages.reset()
	s.choices.reset()
	s.steps.reset()
	s.outcomes.reset()
	s.receipts.reset()
	s.audits = s.audits[:0]
}

func (s *State) newGroupMessage(kind enginepb.GroupMessageKind, transaction uint64) *enginepb.GroupMessage {
	message := s.scratch.groupMessages.allocate()
	message.Kind, message.Transaction = kind, transaction
	return message
}
