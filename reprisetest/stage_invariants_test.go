package reprisetest

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

var (
	escrowAccounts = reprise.NewCounter("escrow-accounts")
	escrowPayers   = []string{"a", "b", "c", "d"}

	// Each of five stages pays 1 per payer, and a follow-up pays the rest.
	installmentPrograms = []reprise.Program{
		reprise.NewProgram("installment", func(tx *reprise.Tx, remaining int64) (int64, error) {
			followUp := reprise.FollowUp{Program: "rest"}
			for _, payer := range escrowPayers {
				escrow, err := escrowAccounts.Reserve(tx, payer, remaining)
				if err != nil {
					return 0, err
				}
				for index := range core.FreeOutcomeWork { // The outcome needs budget.
					_ = escrowAccounts.Add(tx, fmt.Sprint(payer, index), 1)
				}
				_ = escrow.Transfer("payee", 1)
				followUp.Reservations = append(followUp.Reservations, escrow)
			}
			tx.StartOnAbort(followUp)
			tx.Sleep(time.Second)
			if remaining == 1 {
				return 1, nil
			}
			return 1, tx.Continue("installment", remaining-1)
		}),
		reprise.NewProgram("rest", func(tx *reprise.Tx, remaining int64) (int64, error) {
			remaining = max(remaining, escrowAccounts.GetInheritedAmount(tx, escrowPayers[0]))
			for _, payer := range escrowPayers {
				escrow, err := escrowAccounts.Reserve(tx, payer, remaining)
				if err != nil {
					return 0, reprise.Errorf("lost_escrow", "%w", err)
				}
				_ = escrow.Transfer("payee", remaining)
			}
			return remaining, nil
		}),
	}
)

func setWorkLimit(state *engine.State, limit int) {
	field := reflect.ValueOf(state).Elem().FieldByName("shared")
	(*core.Shared)(field.UnsafePointer()).WorkLimit = limit
}

// applyRandomEntry advances one group, so that the streams to the others are delayed.
func (c *Cluster) applyRandomEntry(random *rand.Rand) {
	g := c.groups[random.IntN(len(c.groups))]
	entry := g.newStreamEntry(c.groups)
	if random.IntN(2) == 0 {
		entry, g.nextEntry = g.nextEntry, &enginepb.Entry{}
	}
	c.time += random.Int64N(100_000)
	c.applyEntry(g, entry)
	c.queueSteps(g)
	c.requireNoError(g.state.CheckInvariants())
}

func TestStagesConserveReservationsInRandomSchedules(t *testing.T) {
	if testing.Short() {
		t.Skip("the test takes up to a minute with the race detector")
	}
	const balance = 23
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random := New(t, installmentPrograms...), rand.New(rand.NewPCG(seed, 0))
			c.SetReplayCount(1)
			for _, g := range c.groups {
				setWorkLimit(g.state, []int{1, core.DefaultWorkLimit}[seed%2])
			}
			for _, payer := range escrowPayers {
				c.SetCounter(escrowAccounts, payer, balance)
			}
			setupCount := len(c.startOrder)
			for range 500 {
				id := fmt.Sprint("contract-", random.IntN(8))
				switch entry := c.getHome(id).nextEntry; random.IntN(150) {
				case 0:
					entry.Cancellations = append(entry.Cancellations, id)
				case 1:
					entry.Terminations = append(entry.Terminations, id)
				case 2, 3:
					entry.DeadlineChanges = append(entry.DeadlineChanges, &enginepb.DeadlineChange{TransactionId: id, Deadline: random.Int64N(2) * (c.time + 9e6)})
				case 4, 5, 6, 7, 8, 9, 10, 11:
					c.requireNoError(c.admitClientStart(id, "installment", 5, []StartOption{WithDeadline(time.Duration(random.IntN(3)) * 8 * time.Second)}))
				}
				c.applyRandomEntry(random)
			}
			c.runRound() // It delivers the delayed chunks.
			c.SkipTime(time.Hour)
			var paidAmount int64
			for _, x := range c.startOrder[setupCount:] {
				stages, last := x.ListCommittedStages(), x.Wait()
				if len(stages) > 0 && last.ErrorCode != "" && last.FollowUp == nil {
					t.Errorf("transaction %q %v after %d stages, and starts no follow-up", x.id, last, len(stages))
				} else if last.FollowUp != nil {
					last.FollowUp.RequireCommit(5 - len(stages))
				}
				for _, outcome := range append(stages, last) {
					var amount int64
					if outcome.DecodeResult(&amount) != nil && (outcome.ErrorCode == "lost_escrow" || outcome.ErrorCode == abortcode.InvalidArgument) {
						t.Errorf("transaction %q %v", x.id, outcome)
					}
					paidAmount += amount
				}
			}
			c.RequireCounter(escrowAccounts, "payee", paidAmount*int64(len(escrowPayers)))
			c.Start("unreserved", "rest", balance-paidAmount).RequireCommit(nil)
		})
	}
}

func TestScanVisitsAContinuingTransactionOnce(t *testing.T) {
	c := NewWithGroups(t, 1, installmentPrograms...)
	for _, payer := range escrowPayers {
		c.SetCounter(escrowAccounts, payer, 1000)
	}
	for index := range 6 {
		c.Start(fmt.Sprint(index), "installment", 100, WithDeadline(time.Duration(index%3)*time.Hour))
		c.SkipTime(time.Second / 2)
	}
	g, visitCounts := c.groups[0], map[string]int{}
	cursor := g.state.BeginScan()
	for step := int64(1); !g.state.ContinueScan(&cursor, 10, func(visited *engine.Transaction) bool {
		visitCounts[c.transactions[visited.Id].id]++
		return false
	}); step++ {
		g.nextEntry.DeadlineChanges = []*enginepb.DeadlineChange{{TransactionId: fmt.Sprint(step), Deadline: c.time + 90*time.Minute.Microseconds()}}
		c.SkipTime(time.Second)
	}
	for index := range 6 {
		if count := visitCounts[fmt.Sprint(index)]; count != 1 {
			t.Errorf("the scan visits transaction %d %d times, expected once", index, count)
		}
	}
}
