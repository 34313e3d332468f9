package reprisetest_test

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/reprisetest"
)

// stagePlan pays 10 to "carrier" in each stage.
type stagePlan struct {
	Payer    string
	LegCount int64
	HasFee   bool
}

var (
	stageAccounts = reprise.NewCounter("stage-accounts")
	stageProofs   = reprise.NewChannel[string]("stage-proofs")
	stageNews     = reprise.NewTopic[string]("stage-news")
	stageLocks    = reprise.NewMap[string, int]("stage-locks")
	stageBank     = reprise.NewEndpoint[string, struct{}]("stage-bank")

	legProgram = reprise.NewProgram("leg", func(tx *reprise.Tx, plan stagePlan) (int, error) {
		escrow, err := stageAccounts.Reserve(tx, plan.Payer, 10*plan.LegCount)
		if err != nil {
			return 0, err
		}
		if plan.HasFee {
			tx.StartOnAbort(reprise.FollowUp{Program: "fee", Input: plan.Payer, Reservations: []*reprise.Reservation{escrow}})
		}
		if err := escrow.Transfer("carrier", 10); err != nil {
			return 0, err
		}
		stageProofs.Key(tx.ID()).Receive(tx)
		plan.LegCount--
		if plan.LegCount == 0 {
			return tx.GetStage(), nil
		}
		return tx.GetStage(), tx.Continue("leg", plan)
	})
	feeProgram = reprise.NewProgram("fee", func(tx *reprise.Tx, payer string) (int64, error) {
		inherited := stageAccounts.GetInheritedAmount(tx, payer)
		tx.Sleep(time.Hour)
		fee, err := stageAccounts.Reserve(tx, payer, 3)
		if err != nil {
			return 0, err
		}
		return inherited, fee.Transfer("fees", 3)
	})
	// probeProgram returns the unreserved amount of a key.
	probeProgram = reprise.NewProgram("probe", func(tx *reprise.Tx, key string) (amount int64, _ error) {
		for ; ; amount++ {
			if _, err := stageAccounts.Reserve(tx, key, 1); err != nil {
				return amount, nil
			}
		}
	})
)

type stageCluster struct {
	*reprisetest.Cluster
	payer      string
	probeCount int
}

func (c *stageCluster) requireUnreserved(expected int64) {
	c.probeCount++
	c.Start(fmt.Sprint("probe", c.probeCount), "probe", c.payer).RequireCommit(expected)
}

// runWithPayers covers payers inside and outside the home group. Each has 35.
func runWithPayers(t *testing.T, test func(*testing.T, *stageCluster), programs ...reprise.Program) {
	for _, payer := range []string{"contract", "a", "b", "c", "d"} {
		t.Run(payer, func(t *testing.T) {
			c := &stageCluster{Cluster: reprisetest.New(t, append(programs, legProgram, feeProgram, probeProgram)...), payer: payer}
			c.SetReplayCount(1)
			c.SetCounter(stageAccounts, payer, 35)
			test(t, c)
		})
	}
}

func TestContinueCommitsEachStageAndKeepsTheRest(t *testing.T) {
	runWithPayers(t, func(t *testing.T, c *stageCluster) {
		plan := stagePlan{Payer: c.payer, LegCount: 3}
		x := c.Start("contract", "leg", plan)
		for leg := range int64(3) {
			x.RequireOpen()
			c.requireUnreserved(5)
			c.RequireCounter(stageAccounts, "carrier", 10*leg)
			if count := len(x.ListCommittedStages()); count != int(leg) || c.Start("contract", "leg", plan) != x {
				t.Fatalf("%d stages have committed, expected %d and a duplicate start", count, leg)
			}
			reprisetest.Send(c.Cluster, stageProofs.Key("contract"), "proof")
		}
		x.RequireCommit(3)
		c.requireUnreserved(5)
		c.RequireCounter(stageAccounts, c.payer, 5)
	})
}

func TestAbortEndsTheTransactionAndLeavesCommittedStages(t *testing.T) {
	for code, abort := range map[string]func(*reprisetest.Transaction){
		abortcode.Cancelled: (*reprisetest.Transaction).Cancel, abortcode.Terminated: (*reprisetest.Transaction).Terminate,
		abortcode.Deadline: func(*reprisetest.Transaction) {},
	} {
		for _, hasFee := range []bool{false, true} {
			runWithPayers(t, func(t *testing.T, c *stageCluster) {
				deadline := c.Now().Add(2 * time.Hour)
				x := c.Start("contract", "leg", stagePlan{c.payer, 3, hasFee}, reprisetest.WithDeadline(2*time.Hour))
				c.SkipTime(time.Hour)
				reprisetest.Send(c.Cluster, stageProofs.Key("contract"), "proof")
				abort(x)
				outcome := x.RequireAbort(code)
				if code == abortcode.Deadline && !outcome.Time.Equal(deadline) {
					t.Errorf("the transaction aborts at %v, expected %v", outcome.Time, deadline)
				}
				c.RequireCounter(stageAccounts, "carrier", 10)
				if !hasFee {
					c.requireUnreserved(25)
					return
				}
				c.requireUnreserved(5)
				outcome.FollowUp.RequireCommit(20)
				c.requireUnreserved(22)
			})
		}
	}
}

func TestCancellationFollowsTheStagesOfEarlierMessages(t *testing.T) {
	runWithPayers(t, func(_ *testing.T, c *stageCluster) {
		x := c.Start("contract", "leg", stagePlan{c.payer, 3, true})
		c.RunConcurrently(func() {
			reprisetest.Send(c.Cluster, stageProofs.Key("contract"), "first")
			reprisetest.Send(c.Cluster, stageProofs.Key("contract"), "second")
			x.Cancel()
		})
		x.RequireAbort(abortcode.Cancelled).FollowUp.RequireCommit(10)
		c.RequireCounter(stageAccounts, "carrier", 20)
	})
}

func TestStageChangesItsInheritedReservation(t *testing.T) {
	amend := reprise.NewProgram("amend", func(tx *reprise.Tx, payer string) (inherited int64, err error) {
		tx.Sleep(time.Hour)
		switch tx.GetStage() {
		case 1:
			_, err = stageAccounts.Reserve(tx, payer, 20)
		case 2:
			_, _ = stageAccounts.Reserve(tx, payer, 36)
			_, err = stageAccounts.Reserve(tx, payer, 30)
		case 3:
			part, _ := stageAccounts.Reserve(tx, payer, 12)
			err = part.Release(8)
		case 5:
			return stageAccounts.GetInheritedAmount(tx, payer), nil
		}
		return 0, cmp.Or(err, tx.Continue("amend", payer))
	})
	runWithPayers(t, func(_ *testing.T, c *stageCluster) {
		x := c.Start("contract", "amend", c.payer)
		for _, expected := range []int64{15, 5, 13, 13, 35} {
			c.SkipTime(time.Hour)
			c.requireUnreserved(expected)
		}
		x.RequireCommit(22)
	}, amend)
}

func TestStagesHaveTheirOwnKeysLocksAndPublications(t *testing.T) {
	c := reprisetest.New(t, reprise.NewProgram("loop", func(tx *reprise.Tx, seen []string) ([]string, error) {
		if tx.GetStage() > 1 {
			seen = append(seen, stageProofs.Key("echo").Receive(tx).ID)
		}
		if tx.GetStage() == 3 {
			return seen, nil
		}
		seen = append(seen, stageNews.Key("port").Receive(tx).Value)
		stageProofs.Key("echo").Send(tx, "")
		_, err := stageBank.Fetch(tx, "payment")
		_, namedErr := stageBank.WithRequestID("name").Fetch(tx, "payment")
		return nil, cmp.Or(err, namedErr, stageLocks.Set(tx, "key", tx.GetStage()), tx.Continue("loop", seen))
	}))
	var keys []string
	reprisetest.MockService(c, "stage-bank", http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		keys = append(keys, request.Header.Get("Idempotency-Key"))
	}))
	reprisetest.Publish(c, stageNews.Key("port"), "first")
	reprisetest.Publish(c, stageNews.Key("port"), "second")
	c.Start("x", "loop", nil).RequireCommit([]string{"first", "x#1", "second", "x#2.1"})
	if distinct := slices.Compact(slices.Sorted(slices.Values(keys))); len(distinct) != 4 {
		t.Errorf("the idempotency keys are %q, expected 4 distinct ones", keys)
	}
}

func TestInvalidContinueAborts(t *testing.T) {
	c := reprisetest.New(t, reprise.NewProgram("p", func(tx *reprise.Tx, mistake string) (int, error) {
		switch mistake {
		case "program":
			return 0, tx.Continue("absent", nil)
		case "input":
			return 0, tx.Continue("p", 1)
		case "reservation":
			tx.StartOnAbort(reprise.FollowUp{Program: "p", Reservations: []*reprise.Reservation{nil}})
		case "wait":
			_ = tx.Continue("p", "")
			tx.Sleep(time.Second)
		}
		return 0, nil
	}))
	for _, mistake := range []string{"program", "input", "reservation", "wait"} {
		c.Start(mistake, "p", mistake).RequireAbort(abortcode.InvalidArgument)
	}
}
