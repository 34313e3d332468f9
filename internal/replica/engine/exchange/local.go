package exchange

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// LocalAnswer is an ANSWER to the transaction of this group with the given number.
type LocalAnswer struct {
	Number uint64
	Choice *programpb.Choice
	// Flags is the operation ID of an ANSWER.
	Flags    uint32
	Sequence uint64
}

// SendLocalAnswer queues answer until the end of the command. It cannot be a call: an answer may abort its transaction,
// and thereby change the queue of waiters that the caller is serving.
func (s *State) SendLocalAnswer(answer LocalAnswer) {
	if s.IsListed(core.NewReference(s.Group, answer.Number)) {
		s.divertMessage(s.Group, &Message{Kind: KindAnswer, Transaction: answer.Number, Choice: answer.Choice, OperationID: answer.Flags, Sequence: answer.Sequence})
		return
	}
	s.localAnswers = append(s.localAnswers, answer)
}

// DeliverLocalMessages empties the queues of this group. It delivers every answer before the next message, so CHECKED never
// overtakes an answer.
func (s *State) DeliverLocalMessages(handleAnswer func(LocalAnswer), handleMessage func(source int, message *Message)) {
	for messageIndex := 0; ; messageIndex++ {
		for i := 0; i < len(s.localAnswers); i++ {
			handleAnswer(s.localAnswers[i])
		}
		s.localAnswers = s.localAnswers[:0]
		if messageIndex == len(s.localMessages) {
			break
		}
		handleMessage(s.Group, s.localMessages[messageIndex])
	}
	s.localMessages = tables.TruncateSlice(s.localMessages)
}

// HasLocalMessages reports whether an answer or a message within this group is queued.
func (s *State) HasLocalMessages() bool { return len(s.localAnswers)+len(s.localMessages) > 0 }
