package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	hotShipper = "hot"
	// startContract reserves contractEscrow, and pays contractPayout.
	contractEscrow, contractPayout = 100, 60
	moveRoundDuration              = 5 * time.Millisecond
)

var hotAddress = keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, hotShipper)

// hotShardCluster has contracts of one shipper in all groups.
type hotShardCluster struct {
	*cluster
	source, target int
	openIDs        []string
	startedCount   int
}

func newHotShardCluster(t testing.TB, groupCount, workLimit, contractCount, fundedCount int) *hotShardCluster {
	c := &hotShardCluster{cluster: newCluster(t, groupCount), source: keyspace.GetOwner(hotAddress, groupCount)}
	c.target = (c.source + 1) % groupCount
	for _, state := range c.states {
		state.shared.WorkLimit = workLimit
	}
	c.declareReadOnlyFeed()
	c.depositFunds(hotShipper, int64(contractEscrow*fundedCount))
	for index := range contractCount {
		c.startNextContract()
		if index%1000 == 0 {
			c.runRound()
		}
	}
	c.runUntilIdle()
	return c
}

func (c *hotShardCluster) startNextContract() {
	id := fmt.Sprint("contract-", c.startedCount)
	c.startedCount, c.openIDs = c.startedCount+1, append(c.openIDs, id)
	c.startContract(id, hotShipper, "", 0)
}

func (c *hotShardCluster) requestHotMove() {
	c.requestMoves(map[int]int{keyspace.GetShard(hotAddress): c.target})
}

func (c *hotShardCluster) runTimedRound() {
	c.time += moveRoundDuration.Microseconds()
	for _, entry := range c.next {
		entry.ElapsedTime = moveRoundDuration.Microseconds()
	}
	c.runRound()
}

func (c *cluster) hasUnfinishedMove() bool {
	return c.next[0].PlacementChange != nil || c.states[0].shared.Root.Placement.GetTarget() != nil || slices.ContainsFunc(c.states, func(s *State) bool {
		return s.shared.GetMove() != nil || hasPrecopy(s)
	})
}

// endRandomContract settles or cancels one, unless a move would make that void.
func (c *hotShardCluster) endRandomContract(random *rand.Rand) {
	index := random.IntN(len(c.openIDs))
	id := c.openIDs[index]
	if c.outcomes[id] != "" {
		c.openIDs = slices.Delete(c.openIDs, index, index+1)
	} else if entry := c.next[c.getShardMap().GetHome(id)]; random.IntN(4) == 0 {
		entry.Cancellations = append(entry.Cancellations, id)
	} else {
		c.sendProof(id, "carrier")
	}
}

// settleAllContracts requires that exactly the committed contracts have paid, and that nothing remains reserved.
func (c *hotShardCluster) settleAllContracts(fundedCount int) {
	for _, id := range c.openIDs {
		c.sendProof(id, "carrier")
	}
	c.runUntilIdle()
	paidAmount := int64(0)
	for index := range c.startedCount {
		switch outcome := c.outcomes[fmt.Sprint("contract-", index)]; outcome {
		case "committed":
			paidAmount += contractPayout
		case "cancelled":
		default:
			c.Errorf("contract %d has the outcome %q, expected a commit or a cancellation", index, outcome)
		}
	}
	c.requireCounters(map[string]int64{
		string(hotAddress): int64(contractEscrow*fundedCount) - paidAmount,
		string(keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, "carrier")): paidAmount,
	})
	c.requireNoLeak()
}

func TestPauseOfALargeShardListsFewTransactions(t *testing.T) {
	const workLimit, contractCount, fundedCount, maxPausedRowCount = 32, 1200, 2000, 100
	t.Parallel()
	c, random := newHotShardCluster(t, 3, workLimit, contractCount, fundedCount), rand.New(rand.NewPCG(1, 2))
	c.requestHotMove()
	var pausedRowCount uint64
	for c.hasUnfinishedMove() {
		c.startNextContract()
		c.endRandomContract(random)
		c.runTimedRound()
		pausedRowCount = max(pausedRowCount, c.states[c.source].GetHandover().GetProgress().GetRowCount())
	}
	if owner := c.getShardMap().GetOwner(hotAddress); owner != c.target || pausedRowCount == 0 || pausedRowCount > maxPausedRowCount {
		t.Errorf("group %d owns the shard after a pause with %d rows, expected group %d and 1 to %d", owner, pausedRowCount, c.target, maxPausedRowCount)
	}
	c.runUntilIdle()
	c.requireMatchingHolds()
	c.settleAllContracts(fundedCount)
}

// The shard moves back and forth, while groups are cut off for long enough to abort a move in any phase.
func TestPrecopiedReservationsSurviveAbortsAndReloads(t *testing.T) {
	const workLimit, contractCount, fundedCount, roundCount = 8, 60, 1000, 300
	for seed := range uint64(*moveSeedCount / 3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			c := newHotShardCluster(t, 2+random.IntN(3), workLimit, contractCount, fundedCount)
			c.checksInvariants = true
			c.randomizeAllowances(seed)
			for range roundCount {
				if c.states[0].shared.Root.Placement.GetTarget() == nil {
					c.target = random.IntN(len(c.states))
					c.requestHotMove()
				}
				for group := range c.states {
					c.isCutOff[group] = random.IntN(6) == 0
				}
				if random.IntN(100) == 0 {
					c.time += time.Second.Microseconds()
				}
				if random.IntN(3) == 0 {
					c.startNextContract()
				}
				if random.IntN(3) == 0 {
					c.endRandomContract(random)
				}
				if group := random.IntN(8 * len(c.states)); group < len(c.states) {
					c.states[group] = reloadState(t, c.states[group])
					testkit.RequireNoError(t, c.states[group].CheckInvariants())
				}
				c.runTimedRound()
			}
			c.finishMoves()
			c.requireMatchingHolds()
			c.settleAllContracts(fundedCount)
			c.requireCacheIndependence(t, random)
		})
	}
}

// The free amount must not grow while the target has yet to insert the holds.
func TestPrecopiedReservationsBindTheTargetAtOnce(t *testing.T) {
	const workLimit, contractCount = 8, 400
	c := newHotShardCluster(t, 2, workLimit, contractCount, contractCount)
	c.requestHotMove()
	for !c.states[c.target].GetHandover().GetPrecopy().GetIsCommitted() {
		c.runTimedRound()
	}
	c.startContract("late", hotShipper, "", 0)
	c.sendProof(c.openIDs[0], "carrier")
	for range 20 {
		c.runTimedRound()
	}
	c.requireOutcome("late", "insufficient_funds")
	c.requireOutcome(c.openIDs[0], "committed")
	if count := countRows(c.states[c.target], "handover.precopyReferences"); count < contractCount/4 {
		t.Errorf("the target has %d unresolved pre-copies, expected at least %d", count, contractCount/4)
	}
	c.finishMoves()
	c.openIDs = c.openIDs[1:]
	c.settleAllContracts(contractCount)
}

// A program that has failed sends nothing until its decision, so only the home knows that an ABORT will follow.
func TestHomeObjectsToThePrecopyOfAnEndingTransaction(t *testing.T) {
	c := newHotShardCluster(t, 3, 1, 0, 1)
	id := "contract"
	for keyspace.GetHome(id, 3) != (c.source+2)%3 {
		id += "+"
	}
	c.startTransaction(id, settlement.SettleProgram, settlement.Contract{Shipper: hotShipper, Carrier: "carrier", Lane: "lane", Base: 1000, Escrow: contractEscrow}, 0)
	c.withholdDecisions = true
	c.sendProof(id, "carrier")
	c.runUntilIdle()
	getPlacement := func() *enginepb.Placement { return c.states[0].shared.Root.Placement }
	for c.requestHotMove(); c.hasUnfinishedMove() && getPlacement().GetAbortedMoveCount() == 0; {
		c.runTimedRound()
	}
	if !strings.Contains(getPlacement().LastFailure, "is ending") {
		t.Fatalf("the last failure is %q, expected that of an ending transaction", getPlacement().LastFailure)
	}
	c.certifyTransaction(id)
	for c.hasUnfinishedMove() {
		c.runTimedRound()
	}
	c.requireOutcome(id, settlement.CodeEscrowExceeded)
	c.requireCounters(map[string]int64{string(hotAddress): contractEscrow})
	c.requireNoLeak()
}

func TestSealAwaitsEachPartOfAMove(t *testing.T) {
	c := newHotShardCluster(t, 3, 8, 100, 100)
	c.requestHotMove()
	for c.hasUnfinishedMove() {
		c.runTimedRound()
		for group, state := range c.states {
			if handover := state.GetHandover(); (handover.GetProgress() != nil || handover.GetPrecopy() != nil) && state.DescribeUnsettledWork() == "" {
				t.Fatalf("group %d could be sealed with %v", group, handover)
			}
		}
	}
	testkit.RequireNoError(t, c.states[c.target].CheckInvariants())
}

// BenchmarkMove reports the longest Apply during a move, in memory, and the work of all groups.
func BenchmarkMove(b *testing.B) {
	run := func(b *testing.B, c *hotShardCluster, rowCount int, requestMove func(target int)) {
		meter := &applyMeter{}
		c.applyEntry = meter.measureEntry
		for index := 1; b.Loop(); index++ {
			for requestMove((c.source + index) % 2); c.hasUnfinishedMove(); {
				c.runTimedRound()
			}
		}
		b.ReportMetric(float64(meter.duration)/float64(b.N*rowCount), "ns/row")
		b.ReportMetric(meter.longestDuration.Seconds()*1000, "longest-ms")
	}
	for _, count := range []int{20_000, 600_000} {
		b.Run(fmt.Sprint("reservations=", count), func(b *testing.B) {
			c := newHotShardCluster(b, 2, core.DefaultWorkLimit, count, count)
			run(b, c, count, func(target int) { c.target = target; c.requestHotMove() })
		})
	}
	b.Run("transactions", func(b *testing.B) {
		const shardCount, count = 8, 6000
		c := newHotShardCluster(b, 2, core.DefaultWorkLimit, 0, count)
		for index := 0; c.startedCount < count; index++ {
			if id := fmt.Sprint("contract-", index); keyspace.GetTransactionShard(id) < 2*shardCount && keyspace.GetHome(id, 2) == c.source {
				c.startedCount++
				c.startContract(id, hotShipper, "", 0)
			}
		}
		c.runUntilIdle()
		run(b, c, count, func(target int) {
			targets := map[int]int{}
			for index := range shardCount {
				targets[2*index+c.source] = target
			}
			c.requestMoves(targets)
			c.runRound()
			c.states[0].shared.Root.Placement.BatchSize = shardCount
		})
	})
}
