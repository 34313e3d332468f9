// Package bankcheck runs random payments against a mock bank while nodes fail, and compares the bank with the ledger.
// docs/promise-check.md describes it.
package bankcheck

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testbuild"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/tests/bankcheck/schema"
)

const (
	groupCount = 2
	// minContractCount gives each rule several contracts on a slow machine too.
	minContractCount = 1000
	// maxReportCount limits the reported violations of each rule.
	maxReportCount = 3

	paymentClientsPerShipmentClient = 8
)

var (
	roundCount  = flag.Int("rounds", 1, "inject every fault `COUNT` times")
	seed        = flag.Uint64("seed", 1, "the `SEED` of the contracts and faults")
	clientCount = flag.Int("clients", min(128, 16*runtime.GOMAXPROCS(0)), "the `COUNT` of concurrent contracts")
)

// check is one run.
type check struct {
	*testing.T
	ctx        context.Context
	executable string
	nodes      *localcluster.Cluster
	client     *client.Client
	bank       *mockBank
	// resolutionTimes has a time.Time for the account of each transfer whose resolution was acknowledged.
	resolutionTimes sync.Map
	hasFaults       atomic.Bool
}

func TestBankAndLedgerAgreeUnderFaults(t *testing.T) {
	c := startCheck(t)
	contracts := c.runWorkload()
	c.bank.server.Close()
	ledger := c.exportLedger()
	c.verifyRules(contracts, ledger)
	c.verifyTotals(contracts, ledger)
	for _, exit := range c.nodes.GetUnexpectedExits() {
		t.Error(exit)
	}
	testkit.WaitUntil(t, "the cluster is healthy, without an alarm", func() bool {
		status, err := c.client.GetClusterStatus(c.ctx)
		return err == nil && status.Health == reprisev1.Health_HEALTH_HEALTHY
	})
}

func startCheck(t *testing.T) *check {
	directory := t.TempDir()
	err := testbuild.BuildAll(t.Context(), directory, "../../cmd/reprise", "./program")
	testkit.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(*roundCount+2)*contractTimeout)
	t.Cleanup(cancel)
	c := &check{T: t, ctx: ctx, executable: filepath.Join(directory, "reprise")}
	c.bank = startBank(t, c.resolveAttemptInFlight)
	c.nodes, err = localcluster.Start(ctx, localcluster.Config{Binary: c.executable, Directory: t.ArtifactDir(), GroupCount: groupCount, Endpoints: c.bank.getEndpoints()})
	testkit.RequireNoError(t, err)
	t.Cleanup(c.nodes.Stop)
	c.client, err = client.New(ctx, c.nodes.GetClientAddresses())
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = c.client.Close() })

	_, err = c.runCommand(nil, "deploy", filepath.Join(directory, "program"))
	testkit.RequireNoError(t, err)
	amounts := map[string]int64{schema.FullAccount: math.MaxInt64}
	for index := range payerCount {
		amounts[getPayer(index)] = initialBalance
	}
	_, startErr := c.client.Start(ctx, client.StartRequest{ID: "deposit", Program: "deposit", Input: amounts})
	deposit, err := c.client.Wait(ctx, "deposit")
	testkit.RequireNoError(t, errors.Join(startErr, err, deposit.Result.Decode(new(struct{}))))
	return c
}

// runWorkload returns the finished contracts.
func (c *check) runWorkload() []*contract {
	var clients, operator sync.WaitGroup
	var isStopping atomic.Bool
	var contractCount atomic.Int64
	contracts := make([][]*contract, *clientCount)
	operatorContext, stopOperator := context.WithCancel(c.ctx)
	stopWorkload := func() {
		isStopping.Store(true)
		clients.Wait()
		stopOperator()
		operator.Wait()
	}
	defer stopWorkload()
	operator.Go(func() { c.runOperator(operatorContext) })
	for index := range contracts {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(*seed, uint64(index+1)))
			for contractCount.Add(1) <= minContractCount || !isStopping.Load() {
				current := drawContract(random, fmt.Sprintf("c-%d-%d", index, len(contracts[index])))
				if err := c.runContract(current); err != nil {
					description, _ := c.runCommand(nil, "tx", "describe", current.id) // It only adds to the error.
					c.Errorf("%v\n%+v\n%s", err, *current, description)
					return
				}
				contracts[index] = append(contracts[index], current)
			}
		})
	}
	for index := range max(1, *clientCount/paymentClientsPerShipmentClient) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(*seed, uint64(*clientCount+index+1)))
			for number := 0; !isStopping.Load(); number++ {
				if err := c.runShipment(random, fmt.Sprintf("s-%d-%d", index, number)); err != nil {
					c.Error(err)
					return
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	for range *roundCount {
		time.Sleep(2 * time.Second)
		c.hasFaults.Store(true)
		c.injectFaults(random)
	}
	stopWorkload()
	return slices.Concat(contracts...)
}

func (c *check) exportLedger() map[string]int64 {
	ledger := map[string]int64{}
	testkit.RequireNoError(c.T, c.client.ExportCounters(c.ctx, "ledger", func(batch *reprisev1.CounterBatch) error {
		for _, value := range batch.Values {
			ledger[value.Key] = value.Amount
		}
		return nil
	}))
	return ledger
}

func (c *check) collectEvidence(finished *contract, ledger map[string]int64) evidence {
	collected := evidence{contract: *finished, followUpCount: ledger[schema.FollowUpAccount+finished.id]}
	receipts := make([]schema.Receipt, len(finished.payment.Transfers))
	if collected.isCommitted() {
		testkit.RequireNoError(c.T, finished.outcome.Result.Decode(&receipts))
	}
	for index, transfer := range finished.payment.Transfers {
		stored, _ := c.resolutionTimes.Load(transfer.GetAccount())
		resolutionTime, _ := stored.(time.Time)
		collected.transfers = append(collected.transfers, transferEvidence{transfer, c.bank.getEntry(transfer), resolutionTime, ledger[transfer.GetAccount()], receipts[index]})
	}
	return collected
}

func (c *check) verifyRules(contracts []*contract, ledger map[string]int64) {
	checkedCounts, violationCounts := make([]int, len(rules)), make([]int, len(rules))
	countsByOutcome := map[string]int{}
	for _, finished := range contracts {
		countsByOutcome[cmp.Or(finished.outcome.ErrorCode, "committed")]++
		collected := c.collectEvidence(finished, ledger)
		for index, rule := range rules {
			if !rule.applies(collected) {
				continue
			}
			checkedCounts[index]++
			if rule.holds(collected) {
				continue
			}
			violationCounts[index]++
			if violationCounts[index] <= maxReportCount {
				description, _ := c.runCommand(nil, "tx", "describe", finished.id) // It only adds to the error.
				c.Errorf("violation of %q:\n%+v\n%s", rule.name, collected, description)
			}
		}
	}
	c.Logf("%d contracts: %v", len(contracts), countsByOutcome)
	for index, rule := range rules {
		c.Logf("%6d checked, %d violations: %s", checkedCounts[index], violationCounts[index], rule.name)
		if checkedCounts[index] == 0 {
			c.Errorf("the rule %q applies to no contract", rule.name)
		}
	}
}

// verifyTotals checks that money is conserved, that locks have serialized the commits, and that nothing stays reserved.
func (c *check) verifyTotals(contracts []*contract, ledger map[string]int64) {
	debits, commitCounts := map[string]int64{}, map[string]int64{}
	for _, finished := range contracts {
		if finished.outcome.Status == client.StatusCommitted {
			for _, transfer := range finished.payment.Transfers {
				debits[finished.payment.Payer] += ledger[transfer.GetAccount()]
			}
			if key := finished.payment.LockKey; key != "" && key != finished.id {
				commitCounts[key]++
			}
		}
	}
	for payer, debit := range debits {
		if ledger[payer] != initialBalance-debit {
			c.Errorf("%s has the balance %d, expected %d", payer, ledger[payer], initialBalance-debit)
		}
	}
	for key, expectedCount := range commitCounts {
		snapshot, err := c.client.Read(c.ctx, client.ReadKey{Map: "commit-counts", Key: key})
		testkit.RequireNoError(c.T, err)
		if actual := snapshot.Values[0].Value.String(); actual != fmt.Sprint(expectedCount) {
			c.Errorf("%s counts %s commits, expected %d", key, actual, expectedCount)
		}
	}
	reserved, err := c.client.ListReservations(c.ctx, &reprisev1.ListReservationsRequest{Counter: "ledger"})
	if err != nil || len(reserved.Keys) > 0 {
		c.Errorf("the reservations are %v with error %v, expected none", reserved, err)
	}
}
