package schedules

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

var (
	seedCount  = flag.Int("seeds", 1, "number of seeds under which each schedule runs")
	printsLogs = flag.Bool("logs", false, "print the logs of the replicas")
)

const (
	// committed is the error code of a commit.
	committed = ""
	// settleTime is enough for a healthy cluster to finish whatever it can.
	settleTime = 200 * time.Millisecond
)

// scenario is one run of a schedule.
type scenario struct {
	*simulator.Cluster
	t       *testing.T
	idCount int
}

// parallelTests has each top-level test that has called Parallel.
var parallelTests sync.Map

// runSchedule runs schedule under each seed, in subtests that are parallel to those of other tests too.
func runSchedule(t *testing.T, name string, options simulator.Options, schedule func(*scenario)) {
	if _, isParallel := parallelTests.LoadOrStore(t, true); !isParallel && !strings.Contains(t.Name(), "/") {
		t.Parallel()
	}
	for seed := range uint64(*seedCount) {
		t.Run(strings.TrimSpace(fmt.Sprint(name, " seed ", seed)), func(t *testing.T) {
			t.Parallel()
			options := options
			options.Seed = seed
			if *printsLogs {
				options.LogOutput = t.Output()
			}
			result := simulator.Run(options, func(c *simulator.Cluster) { schedule(&scenario{Cluster: c, t: t}) })
			if result.Violation != nil {
				t.Fatalf("at %v: %v", result.Duration, result.Violation)
			}
		})
	}
}

func (s *scenario) require(condition bool, format string, arguments ...any) {
	s.t.Helper()
	if !condition {
		s.t.Fatalf("at %v: %s", s.World.Now(), fmt.Sprintf(format, arguments...))
	}
}

// runUntil stops right after the event that makes condition true.
func (s *scenario) runUntil(description string, condition func() bool) {
	s.t.Helper()
	s.require(s.World.RunUntil(condition, time.Minute), "timeout while waiting until %s", description)
}

// newName returns an unused transaction ID or key that belongs to group.
func (s *scenario) newName(prefix string, group int) string {
	s.idCount++
	return s.FindTransactionID(fmt.Sprint(prefix, "-", s.idCount), group)
}

func newScript(instructions ...script.Instruction) script.Script {
	return script.Script{Instructions: instructions}
}

func newTransfer(from, to string, amount int64) script.Instruction {
	return script.Instruction{Kind: script.KindTransfer, Key: from, Destination: to, Amount: amount}
}

func newReceive(key string) script.Instruction {
	return script.Instruction{Kind: script.KindSelect, Sources: []script.Source{{Key: key}}}
}

func newMessage(name, key, id string) *reprisev1.MessageRequest {
	return &reprisev1.MessageRequest{Id: id, Name: name, Key: []string{key}, Payload: simulator.NewPayload(id)}
}

func newStart(id string, deadline time.Duration, instructions ...script.Instruction) *reprisev1.StartRequest {
	return &reprisev1.StartRequest{
		Id: id, Program: script.ProgramName, Input: simulator.NewPayload(newScript(instructions...)), DeadlineMs: deadline.Milliseconds(),
	}
}

// startScript starts a transaction in its home group, and repeats the start until it is acknowledged.
func (s *scenario) startScript(home int, instructions ...script.Instruction) (id string) {
	id = s.newName("transaction", home)
	s.Start(id, script.ProgramName, newScript(instructions...), 0)
	return id
}

// attempt is a request that is sent once. results is nil until the reply or the client's timeout.
type attempt struct{ results []*reprisev1.WriteResult }

func (s *scenario) submitOnce(node *simulator.Node, request *reprisev1.SubmitRequest) *attempt {
	a, writeCount := &attempt{}, len(request.Starts)+len(request.Sends)+len(request.Publications)+len(request.Cancellations)
	s.SubmitAt(node, request, func(response *reprisev1.SubmitResponse, err *reprisev1.Error) {
		a.results = checker.ListResults(response, err, writeCount)
	})
	return a
}

func (s *scenario) waitForResults(a *attempt) []*reprisev1.WriteResult {
	s.t.Helper()
	s.runUntil("an attempt has ended", func() bool { return a.results != nil })
	return a.results
}

func (s *scenario) requireOutcome(id, expectedCode string) *reprisev1.Transaction {
	s.t.Helper()
	outcome := s.WaitForOutcome(id)
	s.require(outcome.ErrorCode == expectedCode, "%s has the code %q (%s), expected %q", id, outcome.ErrorCode, outcome.ErrorMessage, expectedCode)
	return outcome
}

// requireReport waits for the commit of a script, and returns its result.
func (s *scenario) requireReport(id string) (report script.Report) {
	s.t.Helper()
	err := payload.Unmarshal(apipayload.GetBytes(s.requireOutcome(id, committed).Result), &report)
	s.require(err == nil, "the result of %s does not decode: %v", id, err)
	return report
}

// createAccount returns a new account of group.
func (s *scenario) createAccount(group int, balance int64) string {
	s.t.Helper()
	account := s.newName("account", group)
	s.Start(account, settlement.DepositProgram, settlement.Deposit{Account: account, Amount: balance}, 0)
	s.requireOutcome(account, committed)
	return account
}

func newReadKeys(accounts ...string) (keys []*reprisev1.ReadKey) {
	for _, account := range accounts {
		keys = append(keys, &reprisev1.ReadKey{Counter: settlement.AccountsCounter, Key: account})
	}
	return keys
}

// read is one attempt to read balances.
type read struct {
	isDone   bool
	balances []int64
	err      *reprisev1.Error
}

func listAmounts(response *reprisev1.ReadResponse) (amounts []int64) {
	for _, value := range response.GetValues() {
		amounts = append(amounts, value.Amount)
	}
	return amounts
}

func (s *scenario) readOnce(node *simulator.Node, accounts ...string) *read {
	r := &read{}
	s.ReadAt(node, newReadKeys(accounts...), func(response *reprisev1.ReadResponse, err *reprisev1.Error) {
		*r = read{true, listAmounts(response), err}
	})
	return r
}

func (s *scenario) waitForRead(r *read) *read {
	s.t.Helper()
	s.runUntil("a read has ended", func() bool { return r.isDone })
	return r
}

func (s *scenario) requireBalances(accounts []string, expected ...int64) {
	s.t.Helper()
	var balances []int64
	s.Read(newReadKeys(accounts...), func(response *reprisev1.ReadResponse) { balances = listAmounts(response) })
	s.WaitUntil("a read succeeds", func() bool { return balances != nil })
	s.require(slices.Equal(balances, expected), "the balances of %q are %v, expected %v", accounts, balances, expected)
}

// findOpen returns a transaction as the committed log of its home has it, or nil.
func (s *scenario) findOpen(home int, id string) *engine.Transaction {
	state := s.Checker.GetState(home)
	if number, isOpen := state.FindTransactionNumber(id); isOpen {
		return state.FindTransaction(number)
	}
	return nil
}

// startSuspended returns once the transaction waits and the group is idle.
func (s *scenario) startSuspended(home int, instructions ...script.Instruction) (id string) {
	s.t.Helper()
	id = s.startScript(home, instructions...)
	s.runUntil("the start is committed", func() bool { return s.findOpen(home, id) != nil })
	s.World.RunFor(settleTime)
	s.require(s.findOpen(home, id).IsSuspended(), "%s is not suspended", id)
	return id
}

func (s *scenario) newTallyCredit(owner int) script.Instruction {
	return script.Instruction{Kind: script.KindAddTally, Key: s.FindTransactionID("tally", owner), Amount: 1}
}

// commitTransactions commits count transactions one after the other.
func (s *scenario) commitTransactions(home, count int) (ids []string) {
	s.t.Helper()
	for range count {
		ids = append(ids, s.startScript(home, s.newTallyCredit(home)))
		s.requireOutcome(ids[len(ids)-1], committed)
	}
	return ids
}
