package intents

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

func TestDecisionCoversTheAnswersOfAllItsCounters(t *testing.T) {
	f := newFixture(t)
	first, second := f.newAddress(), f.newAddress()
	f.finishTransaction(first)
	firstID := f.takeRequests()[0].Id
	f.certifyTransaction(f.finishTransaction(first, second))
	requests := f.takeRequests()
	f.require(len(requests) == 1 && len(requests[0].Addresses) == 1, "the requests are %v, expected one for the second counter", requests)

	f.receiveAnswers(&enginepb.IntentAnswer{Id: requests[0].Id, Clock: 10, Sequence: 4})
	f.requirePlainDecisions(0)
	f.receiveAnswers(&enginepb.IntentAnswer{Id: firstID, Clock: 20, Sequence: 5})
	expected := &enginepb.Decision{
		Transaction: f.lastNumber, IntentGroups: []uint32{ownerGroup}, IntentIds: []uint64{firstID}, IntentSequences: []uint64{5}, IntentClock: 20,
	}
	decisions := f.takeDecisions()
	f.require(len(decisions) == 1 && proto.Equal(decisions[0], expected), "the decisions are %v, expected {%v}", decisions, expected)
}

func TestRefusalAffectsOnlyItsCounter(t *testing.T) {
	f := newFixture(t)
	granted, refused := f.finishTransaction(f.newAddress()), f.finishTransaction(f.newAddress())
	f.receiveAnswers(&enginepb.IntentAnswer{Id: f.takeRequests()[0].Id, RefusedIndexes: []uint32{1}})
	f.certifyTransaction(refused)
	f.requirePlainDecisions(1)
	f.certifyTransaction(granted)
	f.require(len(f.takeDecisions()[0].IntentIds) == 1, "the decision names no intent")
}

func TestRepeatedRequestGetsNoFurtherAddress(t *testing.T) {
	f := newFixture(t)
	f.finishTransaction(f.newAddress())
	original := f.takeRequests()[0]
	f.requester.ReceiveFrame(ownerGroup, &peerpb.Frame{}, true)
	f.certifyTransaction(f.finishTransaction(f.newAddress()))
	requests := f.takeRequests()
	f.require(len(requests) == 2 && proto.Equal(requests[0], original), "the requests are %v, expected {%v} and another", requests, original)
	f.receiveAnswers(&enginepb.IntentAnswer{Id: original.Id})
	f.requirePlainDecisions(0)
}

func TestMismatchAndResetEndTheWaitOfADecision(t *testing.T) {
	f := newFixture(t)
	f.requester.ProposeDecision(&enginepb.Decision{Transaction: f.finishTransaction(f.newAddress()), Mismatch: "differs"}, 0)
	f.requirePlainDecisions(1)
	f.certifyTransaction(f.finishTransaction(f.newAddress()))
	f.requirePlainDecisions(0)
	f.state.Streams[ownerGroup].IntentFloor = engine.IntentIDWindow
	f.requester.HandleApplied(nil, &stateview.AppliedEntry{})
	f.requirePlainDecisions(1)
	f.require(f.commitTransaction(f.newAddress()).IntentIds[0] >= engine.IntentIDWindow, "a later ID is below the floor")
}

func TestTransactionsBeyondTheLimitsPrepare(t *testing.T) {
	t.Run("requests", func(t *testing.T) {
		f := newFixture(t)
		for range maxUnansweredRequests + 1 {
			f.certifyTransaction(f.finishTransaction(f.newAddress()))
			f.flushOutputs()
		}
		f.require(len(f.takeRequests()) == maxUnansweredRequests, "the number of requests is not %d", maxUnansweredRequests)
		f.requirePlainDecisions(1)
	})
	t.Run("counters", func(t *testing.T) {
		f := newFixture(t)
		for range maxCounters + 1 {
			f.certifyTransaction(f.finishTransaction(f.newAddress()))
		}
		f.require(len(f.takeRequests()) == maxCounters/maxRequestAddresses, "the requests do not have %d addresses each", maxRequestAddresses)
		f.requirePlainDecisions(1)
	})
}

func TestHotCounterGivesUpAnExhaustedRangeOfIDs(t *testing.T) {
	f := newFixture(t)
	hot := f.newAddress()
	f.commitTransaction(hot)
	id := f.commitTransaction(hot).IntentIds[0]
	f.requester.owners[ownerGroup].nextID += engine.IntentIDWindow / 2
	f.commitTransaction(hot)
	f.require(f.floor > id, "the floor is %d, expected more than %d", f.floor, id)
}

// The owner answers late, twice or never, and refuses at random. Some transactions get no decision.
func TestRandomEventsKeepTheInvariants(t *testing.T) {
	for seed := range uint64(200) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		addresses := [][]byte{f.newAddress(), f.newAddress(), f.newAddress(), f.newAddress(), f.newAddress()}
		needed, grantedIDs := map[uint64][][]byte{}, map[string][]uint64{}
		var finished []uint64
		var inTransit []*enginepb.IntentRequest
		var highestID uint64
		waitingCount := 0
		checkOutputs := func() {
			for _, sent := range f.takeRequests() {
				inTransit, highestID = append(inTransit, sent), max(highestID, sent.Id)
			}
			for _, decision := range f.takeDecisions() {
				waitingCount--
				for _, address := range needed[decision.Transaction] {
					isCovered := len(decision.IntentIds) == 0 || slices.ContainsFunc(grantedIDs[string(address)], func(id uint64) bool {
						return decision.IntentIds[0] <= id && int64(id) <= decision.IntentClock
					})
					f.require(isCovered, "seed %d: the decision {%v} covers no grant of %q", seed, decision, address)
				}
			}
		}
		answerRequest := func(received *enginepb.IntentRequest) {
			answer := &enginepb.IntentAnswer{Id: received.Id, Clock: int64(received.Id)}
			for index, address := range received.Addresses {
				if random.IntN(10) == 0 {
					answer.RefusedIndexes = append(answer.RefusedIndexes, uint32(index))
				} else {
					grantedIDs[string(address)] = append(grantedIDs[string(address)], received.Id)
				}
			}
			f.receiveAnswers(answer)
		}
		for range 1000 {
			switch event := random.IntN(12); {
			case event < 2:
				index := random.IntN(len(addresses))
				used := addresses[index:min(len(addresses), index+1+random.IntN(2))]
				number := f.finishTransaction(used...)
				needed[number], finished = used, append(finished, number)
			case event < 4 && len(finished) > 0:
				if random.IntN(10) > 0 {
					waitingCount++
					f.certifyTransaction(finished[0])
				}
				finished = finished[1:]
			case event < 7 && len(inTransit) > 0:
				index := random.IntN(len(inTransit))
				if random.IntN(10) > 0 {
					answerRequest(inTransit[index])
				}
				inTransit = slices.Delete(inTransit, index, index+1)
			case event == 7:
				f.requester.ReceiveFrame(ownerGroup, &peerpb.Frame{}, random.IntN(4) == 0)
			case event < 10:
				f.runTick()
			default:
				checkOutputs()
			}
		}
		for range maxAnswerTimeout / tickInterval {
			f.runTick()
			checkOutputs()
		}
		f.require(waitingCount == 0, "seed %d: %d decisions outlast maxAnswerTimeout", seed, waitingCount)
		for range 2 * attestationTimeout / tickInterval {
			for ; len(inTransit) > 0; inTransit = inTransit[1:] {
				answerRequest(inTransit[0])
			}
			f.runTick()
			checkOutputs()
		}
		o := f.requester.owners[ownerGroup]
		f.require(f.floor > highestID, "seed %d: the final floor %d does not end the ID %d", seed, f.floor, highestID)
		f.require(len(o.counters)+len(o.unanswered)+len(o.waiters)+len(f.requester.transactions) == 0, "seed %d: the idle Requester has %+v", seed, o)
	}
}
