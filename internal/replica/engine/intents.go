package engine

import (
	"iter"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/intents"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// IntentIDWindow is [intents.IDWindow].
const IntentIDWindow = intents.IDWindow

// AppendIntentAddresses appends the counters on which t needs an intent, if it has Ending.awaits_intents. They share memory with t.
func (s *State) AppendIntentAddresses(addresses [][]byte, t *Transaction) [][]byte {
	if !t.Ending.GetAwaitsIntents() {
		return addresses
	}
	var storage [4]progress.Effect
	effects := progress.AppendCompletionEffects(storage[:0], t.Ending.Completion)
	return intents.AppendAddresses(addresses, s.shared.ShardMap, s.shared.Group, t.RemoteReservations, effects)
}

// PredictIntentAddresses predicts AppendIntentAddresses for a transaction of home with the given Transaction.remote_reservations,
// from an encoded programpb.Step that may be malformed. The result shares memory with both.
func PredictIntentAddresses(addresses [][]byte, shardMap *keyspace.ShardMap, home int, reservations, encodedStep []byte) [][]byte {
	if !progress.IsCompletion(encodedStep) {
		return addresses
	}
	var step progress.Step
	step.DecodeFields(encodedStep)
	return intents.PredictAddresses(addresses, shardMap, home, reservations, &step)
}

// MayRequestIntents is [intents.Tracker.MayRequest].
func (s *State) MayRequestIntents() bool { return s.intentTracker.MayRequest() }

// VisitIntentHomes is [intents.Table.VisitHomes].
func (s *State) VisitIntentHomes(address []byte) iter.Seq[int] { return s.intents.VisitHomes(address) }

// HasIntents is [intents.Table.HasHome].
func (s *State) HasIntents(home int) bool { return s.intents.HasHome(home) }

// GetIntentCount is [intents.Table.GetCount].
func (s *State) GetIntentCount() int { return s.intents.GetCount() }

func (s *State) applyIntentRequest(request *enginepb.IntentRequest) {
	s.result.IntentAnswers = append(s.result.IntentAnswers, s.intents.ApplyRequest(request))
}

// handleDirectCommit also applies an effect without an intent, because its home has reported the commit.
func (s *State) handleDirectCommit(home int, commit *exchange.Message) {
	for i := range commit.Effects {
		if !s.intents.HasIntent(home, commit.Effects[i].Address) {
			s.result.UncoveredEffectCount++
		}
	}
	s.participant.HandleDirectCommit(home, commit)
}

func (s *State) handleIntentFloor(home int, floor uint64) {
	s.intents.HandleFloor(home, floor)
	s.counter.ResumeIntentWaiters(home)
}

func (r movedRows) EndIntents(move *enginepb.Move) {
	s := r.state
	s.home.PrepareAwaitingTransactions()
	if len(move.Shards) > 0 {
		s.intentTracker.ResetStream(int(move.Source))
	} else if move.RemovesSource && int(move.Source) == s.shared.Group {
		s.intentTracker.ResetAllStreams()
	}
}
