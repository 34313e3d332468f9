package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
)

var latestValues = reprise.NewUnlockedMap[string, string]("latest")

func setLatestValues(tx *reprise.Tx, keys []string) (int, error) {
	for _, key := range keys {
		latestValues.Set(tx, key, tx.ID())
	}
	return 0, nil
}

// The time stands still and the clocks differ, so timestamps are often equal, and often contradict the order of arrival.
func TestUnlockedWritesTakeEffectInTheOrderOfTheirCommits(t *testing.T) {
	checkOrderOfUnlockedWrites(t, 1000, 20)
}

func TestUnlockedWritesKeepTheirOrderBeyondTheLease(t *testing.T) {
	checkOrderOfUnlockedWrites(t, 4*exchange.WriteLease, 1)
}

func checkOrderOfUnlockedWrites(t *testing.T, maxClockJump int64, startsPerJump int) {
	var tieCount, lateCount int
	for seed := range uint64(40) {
		c, random := newCluster(t, 3), rand.New(rand.NewPCG(seed, 0))
		c.checksInvariants, c.runtime = true, execution.NewRuntime(reprise.NewProgram("set", setLatestValues))
		c.setWorkLimit([]int{1, 2048}[seed%2])
		// earlierTimestamps has the highest timestamp that was reported before the start of each transaction.
		var reportedTimestamp int64
		earlierTimestamps, lastChanges := map[string]int64{}, map[string]Change{}
		c.applyEntry = func(state *State, encoded []byte) *Result {
			result := applyEncoded(state, encoded)
			for _, outcome := range result.Block.Outcomes {
				if outcome.ErrorCode != "" {
					continue
				} else if outcome.Timestamp <= earlierTimestamps[outcome.Id] {
					t.Fatalf("seed %d: %s commits at %d, but started after a commit at %d", seed, outcome.Id, outcome.Timestamp, earlierTimestamps[outcome.Id])
				}
				reportedTimestamp = max(reportedTimestamp, outcome.Timestamp)
			}
			for _, change := range result.Changes {
				last := lastChanges[string(change.Address)]
				if change.Timestamp == last.Timestamp && !bytes.Equal(change.WriterID, last.WriterID) {
					tieCount++
				}
				if change.Timestamp < last.Timestamp {
					lateCount++
				} else if change.Timestamp > last.Timestamp || string(change.WriterID) > string(last.WriterID) {
					lastChanges[string(change.Address)] = Change{Timestamp: change.Timestamp, WriterID: slices.Clone(change.WriterID), Value: change.Value}
				}
			}
			for address, last := range lastChanges {
				if keyspace.GetOwner([]byte(address), 3) == state.shared.Group && !bytes.Equal(state.GetValue([]byte(address)), last.Value) {
					t.Fatalf("seed %d: %q has %q, expected %q", seed, address, state.GetValue([]byte(address)), last.Value)
				}
			}
			return result
		}
		for index := range 150 {
			id := fmt.Sprint(random.IntN(1000), "-", index)
			earlierTimestamps[id] = reportedTimestamp
			c.startTransaction(id, "set", []string{"hot", fmt.Sprint(random.IntN(3))}[:1+random.IntN(2)], 0)
			if home := keyspace.GetHome(id, 3); random.IntN(10) == 0 {
				c.runRound()
				c.next[home].Terminations = append(c.next[home].Terminations, id)
			}
			if random.IntN(startsPerJump) == 0 {
				c.states[random.IntN(3)].shared.Root.Clock += random.Int64N(maxClockJump)
			}
			if random.IntN(2) == 0 {
				c.isCutOff = map[int]bool{random.IntN(6): true}
				c.runRound()
			}
		}
		c.isCutOff = nil
		c.runUntilIdle()
		c.runUntilIdle()
		if len(c.outcomes) != len(earlierTimestamps) {
			t.Fatalf("seed %d: %d transactions have ended, expected %d", seed, len(c.outcomes), len(earlierTimestamps))
		}
		c.requireNoLeak()
	}
	if tieCount == 0 || lateCount == 0 {
		t.Errorf("%d writes have equal timestamps and %d arrive late, expected some of both", tieCount, lateCount)
	}
}

func TestUnreachableHomeDelaysUnlockedWritesOnlyForItsLease(t *testing.T) {
	c := newCluster(t, 3)
	c.checksInvariants, c.runtime = true, execution.NewRuntime(reprise.NewProgram("set", setLatestValues))
	key, address := "", []byte(nil)
	for index := 0; address == nil || keyspace.GetOwner(address, 3) != 0; index++ {
		key = fmt.Sprint(index)
		address = keyspace.NewAddress(keyspace.Map, "latest", key)
	}
	startWrite := func(prefix string, home int) (id string) {
		id = c.findKey(prefix, home)
		c.startTransaction(id, "set", []string{key}, 0)
		return id
	}
	requireState := func(isEnded bool, ids ...string) {
		t.Helper()
		c.runUntilIdle()
		for _, id := range ids {
			if code, exists := c.outcomes[id]; exists != isEnded || exists && code != "committed" {
				t.Fatalf("%s has the outcome %q, expected a commit: %t", id, code, isEnded)
			}
		}
	}
	c.withholdDecisions = true
	prepared := startWrite("prepared", 1)
	for range 4 {
		c.runRound()
	}
	c.isCutOff = map[int]bool{1: true}
	early := []string{startWrite("early", 0), startWrite("early", 2)}
	c.withholdDecisions = false
	requireState(false, early...)
	c.advanceTime(exchange.WriteLease*time.Microsecond + time.Millisecond)
	requireState(true, early...)
	requireState(true, startWrite("late", 0), startWrite("late", 2))

	c.next[1].ReplayRequests = c.states[1].home.ListFinishedTransactions()
	requireState(false, prepared)
	c.isCutOff = nil
	c.runRound()
	requireState(true, prepared)
	c.requireNoLeak()
}

// Each round delivers the messages of the previous one.
func TestUnlockedWriteCommitsOverLinksSlowerThanTheLease(t *testing.T) {
	for _, delay := range []time.Duration{1600 * time.Millisecond, time.Minute} {
		c := newCluster(t, 2)
		c.checksInvariants, c.runtime = true, execution.NewRuntime(reprise.NewProgram("set", setLatestValues))
		id := c.findKey("id", 1-keyspace.GetOwner(keyspace.NewAddress(keyspace.Map, "latest", "key"), 2))
		c.startTransaction(id, "set", []string{"key"}, 0)
		for range 20 {
			c.time += delay.Microseconds()
			c.runRound()
		}
		if c.outcomes[id] != "committed" {
			t.Errorf("the outcome is %q after ten round trips of %v, expected a commit", c.outcomes[id], 2*delay)
		}
	}
}
