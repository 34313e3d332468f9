package intents

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

func TestAnswerAwaitsAPeersHashAndCoversEarlierReads(t *testing.T) {
	const index, stateHash, readTimestamp = 7, 99, 50
	f, outputs := newFixture(t), attestation.NewOutputGate(1, func() uint64 { return 0 })
	outputs.RequireLoggedConfirmations()
	responder := NewResponder(f.config, outputs)
	responder.ReceiveRequests(1, []*enginepb.IntentRequest{{Id: 3, Addresses: [][]byte{f.newAddress()}}})
	responder.ObserveRead(readTimestamp)
	outputs.HandleApplied(index, stateHash)
	responder.HandleApplied(f.config.Proposals.GetOpenEntry(), &stateview.AppliedEntry{
		Index: index, IntentAnswers: []*enginepb.IntentAnswer{{Id: 3, Clock: readTimestamp - 1}},
	})
	outputs.ReceiveConfirmation(index, stateHash+1)
	f.require(len(f.sent.IntentAnswers) == 0, "the answer precedes an equal hash of a peer")
	outputs.ReceiveConfirmation(index, stateHash)
	answers := f.sent.IntentAnswers
	f.require(len(answers) == 1 && answers[0].Clock == readTimestamp, "the answers are %v, expected one with the clock %d", answers, readTimestamp)
}

func TestBackloggedOwnerRefusesWithoutItsLog(t *testing.T) {
	f := newFixture(t)
	f.config.Proposals.ReserveEntry(maxQueuedBytes)
	NewResponder(f.config, nil).ReceiveRequests(1, []*enginepb.IntentRequest{{Id: 3, Addresses: [][]byte{f.newAddress(), f.newAddress()}}})
	answers := f.sent.IntentAnswers
	f.require(len(answers) == 1 && slices.Equal(answers[0].RefusedIndexes, []uint32{0, 1}), "the answers are %v, expected a refusal of both addresses", answers)
	f.require(len(f.config.Proposals.GetOpenEntry().IntentRequests) == 0, "the refused request is queued for the log")
}
