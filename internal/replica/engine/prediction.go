package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
)

// The functions of this file tell the leader, between entries, which record a command will probably lead to. They
// change no replicated state, and a wrong prediction only leads to a void step.

// A Prediction collects the suspended transactions that commands would resume if they were applied now.
type Prediction struct {
	// Visit gets each transaction with the record that would result, as from PredictRecord.
	Visit func(t *home.Transaction, record []byte)
	// BacklogAllowance is the remaining number of waiters that publications visit after their first turns.
	BacklogAllowance int
	// NeedsBacklogAllowance is set while Visit runs for such a waiter.
	NeedsBacklogAllowance bool
}

// PredictReceivers adds the receivers of a client's message to prediction. It looks at the first waiter of a channel
// only.
func (s *State) PredictReceivers(message *enginepb.Message, prediction *Prediction) {
	s.predictMatches(message.Content, message.PublicationSequence, prediction)
}

func (s *State) predictMatches(content *enginepb.MessageContent, sequence uint64, prediction *Prediction) {
	s.channel.PredictChoices(content, sequence, &prediction.BacklogAllowance, func(number uint64, choice *programpb.Choice, needsBacklogAllowance bool) {
		prediction.NeedsBacklogAllowance = needsBacklogAllowance
		s.predictAnswer(number, choice, prediction)
	})
	prediction.NeedsBacklogAllowance = false
}

func (s *State) predictAnswer(number uint64, choice *programpb.Choice, prediction *Prediction) {
	s.home.PredictAnswer(number, choice, prediction.Visit)
	s.registry.TrimCaches()
}

// PredictAnswers adds to prediction the transactions that the content of a chunk from another group resumes.
func (s *State) PredictAnswers(content []byte, prediction *Prediction) {
	s.exchange.DecodeMessageBatches(content, exchange.IsAnswerOrPublication, func(messages []*exchange.Message) {
		s.prefetchGroupMessages(home.NoGroup, messages)
		for _, message := range messages {
			if message.Kind == exchange.KindAnswer {
				s.predictAnswer(message.Transaction, message.Choice, prediction)
			} else if !message.Topic.IsPrepared && !message.Topic.IsDiscarded {
				s.predictMatches(message.Topic.Content, message.Topic.Sequence, prediction)
			}
		}
	})
}
