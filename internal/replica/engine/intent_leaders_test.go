package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// intentLeaders is the leaders' half of the intents for a cluster. It loses, delays and repeats requests, raises floors at any
// time, and names intents that have ended, so that Apply alone has to keep the commits safe.
type intentLeaders struct {
	*cluster
	random  *rand.Rand
	leaders []intentLeader
	// delayed has requests that arrive in a later entry of their owner.
	delayed map[int][]*enginepb.IntentRequest
	// lastChunks has the sequence and the clock of the last checked chunk of each stream.
	lastChunks                                     map[[2]int][2]int64
	directCommitCount, fallbackCount, refusalCount int
}

// intentLeader is the memory of one term.
type intentLeader struct {
	// nextIDs is keyed by owner.
	nextIDs   map[int]uint64
	answers   map[intentKey]*enginepb.IntentAnswer
	undecided []undecidedTransaction
	// clocks has Decision.intent_clock by transaction number.
	clocks map[uint64]int64
}

type intentKey struct {
	owner   int
	address string
}

type undecidedTransaction struct {
	number     uint64
	keys       []intentKey
	entryCount int
}

// enableIntents begins a term in each group.
func (c *cluster) enableIntents(seed uint64) *intentLeaders {
	l := &intentLeaders{cluster: c, random: rand.New(rand.NewPCG(seed, 7)), leaders: make([]intentLeader, len(c.states))}
	c.manageIntents = l.handleResult
	l.restartLeaders()
	return l
}

// restartLeaders also follows an import, which begins the IDs anew.
func (l *intentLeaders) restartLeaders() {
	l.delayed, l.lastChunks = map[int][]*enginepb.IntentRequest{}, map[[2]int][2]int64{}
	for group := range l.leaders {
		l.leaders[group] = intentLeader{nextIDs: map[int]uint64{}, answers: map[intentKey]*enginepb.IntentAnswer{}, clocks: map[uint64]int64{}}
		l.next[group].ResetsIntents = true
	}
}

// handleResult follows each entry of group, and fills the next ones.
func (l *intentLeaders) handleResult(group int, entry *enginepb.Entry, result *Result) {
	l.checkResult(group, result)
	for index, answer := range result.IntentAnswers {
		request := entry.IntentRequests[index]
		l.refusalCount += len(answer.RefusedIndexes)
		for index, address := range request.Addresses {
			if !slices.Contains(answer.RefusedIndexes, uint32(index)) && l.random.IntN(20) != 0 {
				l.leaders[request.Group].answers[intentKey{group, string(address)}] = answer
			}
		}
	}
	if l.random.IntN(8) == 0 {
		l.next[group].IntentRequests, l.delayed[group] = append(l.next[group].IntentRequests, l.delayed[group]...), nil
	}
	leader, state := &l.leaders[group], l.states[group]
	if entry.ResetsIntents {
		clear(leader.nextIDs)
	}
	for _, t := range result.Replays {
		if t.Ending.GetAwaitsIntents() {
			undecided := undecidedTransaction{number: t.Number}
			for _, address := range state.AppendIntentAddresses(nil, t) {
				undecided.keys = append(undecided.keys, intentKey{state.GetShardMap().GetOwner(address), string(address)})
				l.requestIntent(group, address)
			}
			leader.undecided = append(leader.undecided, undecided)
		}
	}
	for index := range leader.undecided {
		leader.undecided[index].entryCount++
		l.next[group].Audit = true // It keeps runUntilIdle from ending.
	}
	leader.undecided = slices.DeleteFunc(leader.undecided, func(t undecidedTransaction) bool { return l.tryDecide(group, t) })
	for owner := range l.states {
		if floor := leader.nextIDs[owner]; floor > state.GetStream(owner).IntentFloor {
			l.next[group].Audit = true
			if l.random.IntN(6) == 0 {
				l.next[group].IntentFloors = append(l.next[group].IntentFloors, &enginepb.IntentFloor{Group: uint32(owner), Floor: floor - l.random.Uint64N(2)})
			}
		}
	}
}

// requestIntent usually reuses a live intent.
func (l *intentLeaders) requestIntent(home int, address []byte) {
	leader, state := &l.leaders[home], l.states[home]
	owner := state.GetShardMap().GetOwner(address)
	floor := state.GetStream(owner).IntentFloor
	if answer := leader.answers[intentKey{owner, string(address)}]; !state.MayRequestIntents() || answer != nil && answer.Id >= floor && l.random.IntN(4) != 0 {
		return
	}
	request := &enginepb.IntentRequest{Group: uint32(home), Id: max(floor, leader.nextIDs[owner]), Addresses: [][]byte{bytes.Clone(address)}}
	leader.nextIDs[owner] = request.Id + 1
	if !l.isCutOff[home] && !l.isCutOff[owner] {
		l.next[owner].IntentRequests = append(l.next[owner].IntentRequests, request)
	}
	if l.random.IntN(4) == 0 {
		l.delayed[owner] = append(l.delayed[owner], request)
	}
}

func (l *intentLeaders) tryDecide(home int, t undecidedTransaction) bool {
	const maxEntryCount = 4
	leader, decision := &l.leaders[home], &enginepb.Decision{Transaction: t.number, Attesters: 0b111}
	var missingOwners []int
	for _, key := range t.keys {
		answer := leader.answers[key]
		if answer == nil {
			missingOwners = append(missingOwners, key.owner)
		}
		if (answer == nil || answer.Id < l.states[home].GetStream(key.owner).IntentFloor) && t.entryCount < maxEntryCount {
			return false
		}
	}
	for _, key := range t.keys {
		if slices.Contains(missingOwners, key.owner) {
			continue
		}
		answer, index := leader.answers[key], slices.Index(decision.IntentGroups, uint32(key.owner))
		if index < 0 {
			index, decision.IntentGroups = len(decision.IntentGroups), append(decision.IntentGroups, uint32(key.owner))
			decision.IntentIds, decision.IntentSequences = append(decision.IntentIds, answer.Id), append(decision.IntentSequences, 0)
		}
		decision.IntentIds[index], decision.IntentSequences[index] = min(decision.IntentIds[index], answer.Id), max(decision.IntentSequences[index], answer.Sequence)
		decision.IntentClock = max(decision.IntentClock, answer.Clock)
	}
	leader.clocks[t.number], l.next[home].Decisions = decision.IntentClock, append(l.next[home].Decisions, decision)
	return true
}

// checkResult requires that each new commit is above the clocks of its intents and of the earlier chunks of its stream, and that
// its owners have their intents from now until they apply it.
func (l *intentLeaders) checkResult(group int, result *Result) {
	testkit.RequireNoError(l, result.OwnershipError)
	if result.UncoveredEffectCount > 0 {
		l.Fatalf("group %d has applied %d effects without an intent", group, result.UncoveredEffectCount)
	}
	l.directCommitCount, l.fallbackCount = l.directCommitCount+result.DirectCommitCount, l.fallbackCount+result.IntentFallbackCount
	for index, outcome := range result.Block.Outcomes {
		if clock := l.leaders[group].clocks[result.Ended[index]]; outcome.ErrorCode == "" && outcome.Timestamp <= clock {
			l.Fatalf("transaction %q has committed at %d, expected a timestamp above the clock %d of its intents", outcome.Id, outcome.Timestamp, clock)
		}
	}
	for owner := range l.states {
		stream, last := l.states[group].GetStream(owner), l.lastChunks[[2]int{group, owner}]
		for sequence := max(stream.LastAcknowledged, uint64(last[0])) + 1; sequence <= stream.LastSent; sequence++ {
			var content enginepb.ChunkContent
			tables.DecodeMessage(l.states[group].GetChunk(owner, sequence), &content)
			for _, message := range content.Messages {
				if message.Kind == exchange.KindDirectCommit {
					l.checkDirectCommit(group, owner, message, last[1])
				}
			}
			last = [2]int64{int64(sequence), content.Clock}
		}
		l.lastChunks[[2]int{group, owner}] = last
	}
}

func (l *intentLeaders) checkDirectCommit(home, owner int, commit *enginepb.GroupMessage, previousChunkClock int64) {
	if commit.Timestamp <= previousChunkClock {
		l.Fatalf("a commit of group %d at %d follows a chunk with the clock %d", home, commit.Timestamp, previousChunkClock)
	}
	var addresses [][]byte
	for _, effect := range commit.Effects {
		addresses = append(addresses, effect.Address)
	}
	for _, h := range l.states[owner].holds.PeekParticipation(core.NewReference(home, commit.Transaction)).Holds {
		if h.Kind != progress.OperationRead {
			addresses = append(addresses, h.Address)
		}
	}
	for _, address := range addresses {
		if !slices.Contains(slices.Collect(l.states[owner].VisitIntentHomes(address)), home) {
			l.Fatalf("group %d has committed a change or a release of %q without an intent in group %d", home, address, owner)
		}
	}
}
