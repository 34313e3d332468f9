package engine

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var moveSeedCount = flag.Int("move-seeds", 12, "number of seeds of TestRandomStepsSurviveMoves")

// getShardMap returns the latest map that any group has.
func (c *cluster) getShardMap() *keyspace.ShardMap {
	latest := c.states[0].GetShardMap()
	for _, state := range c.states {
		if state.GetShardMap().GetEpoch() > latest.GetEpoch() {
			latest = state.GetShardMap()
		}
	}
	return latest
}

func (c *cluster) isServed(shard int) bool {
	return c.states[c.getShardMap().GetGroup(shard)].shared.ServesShard(shard)
}

// prepareMoveEntry redirects the starts that a move would make void, and reports the history as copied.
func (c *cluster) prepareMoveEntry(group int, entry, next *enginepb.Entry) {
	entry.Starts = slices.DeleteFunc(entry.Starts, func(start *enginepb.Start) bool {
		if c.states[group].shared.ServesShard(keyspace.GetTransactionShard(start.Id)) {
			return false
		}
		later := next
		if owner := c.getShardMap().GetHome(start.Id); owner != group {
			later = c.next[owner]
		}
		later.Starts = append(later.Starts, start)
		return true
	})
	if h := c.states[group].GetHandover().GetHistoryCopy(); h.GetCopiedSequence() < h.GetLastSequence() {
		entry.HandoverUpdates = []*enginepb.HandoverUpdate{{CopyNumber: h.Number, PreviousSequence: h.CopiedSequence, CopiedSequence: h.LastSequence}}
	}
}

// requestMoves gives each shard in targets to its group.
func (c *cluster) requestMoves(targets map[int]int) {
	target := c.states[0].EncodeShardMap()
	for shard, group := range targets {
		binary.LittleEndian.PutUint16(target.Groups[2*shard:], uint16(group))
	}
	c.next[0].PlacementChange = &enginepb.PlacementChange{Target: target}
}

// requestRandomMoves moves some shards of keys and of open transactions, unless earlier moves are unfinished.
func (c *cluster) requestRandomMoves(random *rand.Rand, keys []string) {
	if placement := c.states[0].shared.Root.Placement; placement.GetTarget() != nil {
		return
	}
	keys = slices.Clone(keys)
	for _, state := range c.states {
		state.registry.FlushRecords()
		getTransactions(state).ScanRecords(func(t *home.Transaction) { keys = append(keys, strings.Clone(t.Id)) })
	}
	slices.Sort(keys)
	targets, group, divisor := map[int]int{}, random.IntN(len(c.states)), 1+random.IntN(4)
	for _, key := range keys {
		if random.IntN(divisor) == 0 {
			targets[keyspace.GetTransactionShard(key)] = group
		}
	}
	c.requestMoves(targets)
}

func hasPrecopy(s *State) bool { return s.GetHandover().GetPrecopy() != nil }

// finishMoves pauses the resize, and awaits the decision of its last move.
func (c *cluster) finishMoves() {
	if c.states[0].shared.Root.Placement == nil {
		return
	}
	clear(c.isCutOff)
	c.next[0].PlacementChange = &enginepb.PlacementChange{IsPaused: true}
	c.runRound()
	for roundCount := 0; c.states[0].shared.Root.Placement.IsMoving || slices.ContainsFunc(c.states, hasPrecopy); roundCount++ {
		if roundCount > 1000 {
			c.Fatalf("the last move is undecided after %d rounds", roundCount)
		}
		c.time += 20 * time.Millisecond.Microseconds()
		c.runRound()
	}
	c.runUntilIdle()
}

// requireMatchingHolds requires of an idle cluster that the homes and the owners agree on each hold and each wait.
func (c *cluster) requireMatchingHolds() {
	c.Helper()
	for _, state := range c.states {
		state.registry.FlushRecords()
	}
	for group, state := range c.states {
		state.holds.ScanParticipations([]int{tables.AllShards}, func(p *holds.Participation) {
			if p.Home == group || len(p.Holds) == 0 {
				return
			}
			if t := c.states[p.Home].FindTransaction(p.Number); t == nil || !slices.Contains(t.Participants, uint32(group)) {
				c.Errorf("group %d has holds of transaction %d of group %d, which has ended or lacks that participant", group, p.Number, p.Home)
			}
		})
		getTransactions(state).ScanRecords(func(t *home.Transaction) {
			for _, pending := range t.Pending {
				for _, owner := range pending.Groups {
					if h := c.states[owner].holds.PeekParticipation(core.NewReference(group, t.Number)).FindHold(pending.Id); h == nil || h.Position == 0 {
						c.Errorf("operation %d of transaction %q awaits group %d, which has no such waiter", pending.Id, t.Id, owner)
					}
				}
			}
		})
	}
}

// requireCounters requires that only the owner of each counter has it, with the sum of the committed changes.
func (c *cluster) requireCounters(expected map[string]int64) {
	c.Helper()
	for _, address := range slices.Sorted(maps.Keys(expected)) {
		for group, state := range c.states {
			amount := expected[address]
			if c.getShardMap().GetOwner([]byte(address)) != group {
				amount = 0
			}
			if actual := accounts.DecodeCounter(state.shared.Data.Get([]byte(address))); actual != amount {
				c.Errorf("group %d has %d in the counter %q, expected %d", group, actual, address, amount)
			}
		}
	}
}

// addCommittedChanges adds the effects of the commits in block to counters.
func addCommittedChanges(counters map[string]int64, block *historypb.Block) {
	for index, outcome := range block.Outcomes {
		var audit historypb.Audit
		var completion programpb.Completion
		tables.DecodeMessage(block.Audits[index], &audit)
		tables.DecodeMessage(audit.Completion, &completion)
		for _, effect := range completion.Effects {
			if effect.Kind == progress.EffectAdd && outcome.ErrorCode == "" {
				counters[string(effect.Address)] += effect.Delta
			}
		}
	}
}

func TestRandomStepsSurviveMoves(t *testing.T) {
	const roundCount, roundDuration = 150, 25_000
	var keys []string
	for _, length := range randomKeyLengths {
		keys = append(keys, strings.Repeat("k", length))
	}
	for seed := range uint64(*moveSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			generator := stepGenerator{Rand: rand.New(rand.NewPCG(seed, 1)), timeUnit: roundDuration}
			c, counters := newCluster(t, 2+generator.IntN(3)), map[string]int64{}
			c.checksInvariants = true
			for _, state := range c.states {
				state.SetAddressHashBits([]int{2, 64}[seed%2])
				state.shared.WorkLimit = []int{core.DefaultWorkLimit, core.DefaultWorkLimit, 1}[seed%3]
			}
			if seed%3 == 2 {
				c.randomizeAllowances(seed)
			}
			c.executeStep = func(t *home.Transaction) []byte { return generator.drawStep(t.OperationCount) }
			c.observeResult = func(result *Result) { addCommittedChanges(counters, &result.Block) }
			for round := range roundCount {
				c.time += roundDuration
				for group, entry := range c.next {
					entry.ElapsedTime = roundDuration
					if seed%5 == 0 {
						entry.LatestTime = c.time + generator.Int64N(2)*generator.Int64N(60*roundDuration)
					}
					_, entry.ResolvedScheduledStarts = c.states[group].ListLeaderWork()
					for _, sequence := range c.states[group].children.ListStartChecks() {
						entry.StartChecks = append(entry.StartChecks, generator.drawStartCheck(sequence))
					}
					c.isCutOff[group] = generator.IntN(8) == 0
				}
				if id := fmt.Sprint("id-", round); generator.IntN(2) == 0 {
					entry := c.next[c.getShardMap().GetHome(id)]
					entry.Starts = append(entry.Starts, &enginepb.Start{
						Id: id, Deployment: 1, Duration: generator.Int64N(100) * roundDuration, Step: &enginepb.Step{Progress: generator.drawStep(0)},
					})
				}
				if id := fmt.Sprint("id-", round-generator.IntN(40)); generator.IntN(3) == 0 {
					entry := c.next[c.getShardMap().GetHome(id)]
					entry.Cancellations = append(entry.Cancellations, id)
				}
				if generator.IntN(3) == 0 {
					c.sendMessage(generator.drawAddress(keyspace.Channel, keyspace.Topic), generator.drawText(), generator.drawDuration())
				}
				c.requestRandomMoves(generator.Rand, keys)
				c.runRound()
			}
			c.finishMoves()
			c.requireMatchingHolds()
			c.endRandomSteps(generator)
			c.requireCacheIndependence(t, generator.Rand)
			c.requireNoLeak()
			c.requireCounters(counters)
		})
	}
}

// The wait reaches the owner of its key late, and keeps the timeout from there through a move of the key and one of the transaction.
func TestTopicWaitKeepsItsTimeoutThroughTwoMoves(t *testing.T) {
	c := newPlacementCluster(t, 4)
	key := c.findKey("key", 1)
	c.isCutOff[1] = true
	id := c.runBody(0, newReceiverBody(keyspace.Topic, key, 10*time.Second, "sender"))
	c.advanceTime(5 * time.Second)
	clear(c.isCutOff)
	for index, movedKey := range []string{key, id} {
		for c.requestMoves(map[int]int{keyspace.GetTransactionShard(movedKey): 2 + index}); c.hasUnfinishedMove(); {
			c.advanceTime(100 * time.Millisecond)
		}
	}
	c.advanceTime(7 * time.Second)
	c.runBody(1, newSenderBody(keyspace.Topic, key, "sender"))
	c.requireOutcome(id, "committed")
}

// The follow-ups inherit their reservations after the source has listed the transactions of the shard.
func TestFollowUpsDuringAMoveDoNotAbortIt(t *testing.T) {
	for source := range 2 {
		c := newCluster(t, 3)
		account := c.findKey("account", source)
		cases := []*programpb.SelectCase{{Address: keyspace.NewAddress(keyspace.Channel, "name", "key")}}
		ids := c.startPredecessors(account, true, &programpb.Operation{Kind: progress.OperationSelect, Cases: cases})
		c.applyEntry = applyEncoded // The commit of a move changes the reserved amount at once.
		c.setWorkLimit(core.DefaultWorkLimit)
		c.requestMoves(map[int]int{keyspace.GetTransactionShard(account): 2})
		terminatedCount := 0
		for ; c.hasUnfinishedMove(); c.runRound() {
			c.time += 20 * time.Millisecond.Microseconds()
			if id := ids[terminatedCount%len(ids)]; c.states[0].shared.GetMovePhase() >= core.MoveDraining && !c.states[0].IsIDFrozen(id) {
				c.next[0].Terminations, terminatedCount = []string{id}, terminatedCount+1
			}
		}
		c.runUntilIdle()
		if placement := c.states[0].GetPlacement(); placement.AbortedMoveCount > 0 || terminatedCount == 0 {
			t.Errorf("%d moves have aborted during %d terminations, expected none during some", placement.AbortedMoveCount, terminatedCount)
		}
		for _, id := range ids[:terminatedCount] {
			c.requireOutcome(keyspace.NewFollowUpID(id), "committed")
		}
		c.requireMatchingHolds()
		c.requireCounters(map[string]int64{
			string(keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, account)): int64(predecessorCount*predecessorHoldCount - terminatedCount),
		})
	}
}

// The key in the transaction's group keeps its timeout, although the owner of the other key has a later one.
func TestMovedWaitKeepsTheTimeoutOfEachTopicKey(t *testing.T) {
	c := newPlacementCluster(t, 3)
	localKey, remoteKey := c.findKey("local", 0), c.findKey("remote", 1)
	c.isCutOff[1] = true
	id := c.runBody(0, func(tx *reprise.Tx) error {
		message := reprise.Message[orderPayload]{Sender: "timeout"}
		tx.Select(orderTopic.Key(localKey).Into(&message), orderTopic.Key(remoteKey).Into(&message), reprise.After(10*time.Second))
		return reprise.Errorf(message.Sender, "the wait has ended")
	})
	c.advanceTime(5 * time.Second)
	clear(c.isCutOff)
	for c.requestMoves(map[int]int{keyspace.GetTransactionShard(id): 2}); c.hasUnfinishedMove(); {
		c.advanceTime(100 * time.Millisecond)
	}
	c.advanceTime(7 * time.Second)
	c.runBody(1, newSenderBody(keyspace.Topic, localKey, "sender"))
	c.advanceTime(10 * time.Second)
	c.requireOutcome(id, "timeout")
}

func TestRemovedGroupEndsItsSubscriptionAfterAMoveOfTheKey(t *testing.T) {
	c := newPlacementCluster(t, 3)
	c.observeResult = func(result *Result) { testkit.RequireNoError(t, result.OwnershipError) }
	key := c.findKey("key", 0)
	id := c.runBody(2, newReceiverBody(keyspace.Topic, key, time.Hour, "sender"))
	targets := map[int]int{}
	for shard := 2; shard < keyspace.ShardCount; shard += 3 {
		targets[shard] = 0
	}
	c.requestMoves(targets)
	c.next[0].PlacementChange.Target.RemovedGroups = []uint32{2}
	finishResize := func() {
		for c.hasUnfinishedMove() {
			c.time += time.Millisecond.Microseconds()
			c.runRound()
		}
	}
	finishResize()
	c.requestMoves(map[int]int{keyspace.GetTransactionShard(key): 1})
	finishResize()
	for range 100 {
		c.time += second
		c.runRound()
	}
	c.queueBody(0, newSenderBody(keyspace.Topic, key, "sender"))
	for range 20 {
		c.runRound()
	}
	c.requireOutcome(id, "committed")
}
