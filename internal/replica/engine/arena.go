package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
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

func (a *arena[T]) allocateElement() *T {
	if a.usedCount == len(a.blocks)*arenaBlockLength {
		a.blocks = append(a.blocks, new([arenaBlockLength]T))
	}
	value := &a.blocks[a.usedCount/arenaBlockLength][a.usedCount%arenaBlockLength]
	a.usedCount++
	var zero T
	*value = zero
	return value
}

func (a *arena[T]) releaseElements() {
	a.usedCount = 0
	if len(a.blocks) > maxArenaBlocks {
		a.blocks = nil
	}
}

// scratch holds what is needed only until the next entry starts. No record may point to any of it.
type scratch struct {
	// blockedKeys is the second result of the last tryMatch.
	blockedKeys []uint64

	groupMessages arena[groupMessage]
	requests      arena[request]
	choices       arena[programpb.Choice]
	outcomes      arena[historypb.Outcome]
	receipts      arena[historypb.MessageReceipt]
	effects       []effect
	cases         []selectCase
	steps         [PrefetchBatchSize]decodedStep
	messageBatch  [PrefetchBatchSize]*groupMessage
	audit         historypb.Audit
	// startedNumbers has the transaction for each Step.StartPosition of the entry, or zero.
	startedNumbers []uint64
	// predictedRecord is the last result of predictRecord.
	predictedRecord    []byte
	emptyParticipation participation
}

// decodeCases returns the cases of r, which are valid until the next call.
func (s *scratch) decodeCases(r *request) []selectCase {
	s.cases = r.appendCases(s.cases[:0])
	return s.cases
}

// resetMessages invalidates the group messages. Reusing their memory soon keeps it in the processor's cache.
func (s *scratch) resetMessages() {
	s.groupMessages.releaseElements()
	s.requests.releaseElements()
	s.choices.releaseElements()
	s.effects = s.effects[:0]
}

func (s *scratch) releaseElements() {
	s.resetMessages()
	s.outcomes.releaseElements()
	s.receipts.releaseElements()
}

func (s *State) newGroupMessage(kind enginepb.GroupMessageKind, transaction uint64) *groupMessage {
	message := s.scratch.groupMessages.allocateElement()
	message.kind, message.transaction = kind, transaction
	return message
}
