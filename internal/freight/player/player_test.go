package player

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/jsonl"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The tests run in the virtual time of package synctest.

const accountLine = `{"op":"account","account":"s","balance":1000}` + "\n"

func formatContract(id string, escrow int) string {
	return fmt.Sprintf(`{"at_ms":1,"op":"contract","id":%q,"shipper":"s","carrier":"k","lane":"l","base":%d,"fuel_litres":0,"escrow":%[2]d,"deadline_ms":7200000}`+"\n", id, escrow)
}

func newTextSource(text string) trace.Source {
	return func(consume func(*trace.Event) error) error { return trace.Scan(strings.NewReader(text), consume) }
}

func newTestPlayer(t *testing.T, cluster *fakeCluster, source trace.Source, shard trace.Shard) *Player {
	index, err := trace.BuildIndex(t.Context(), source, trace.IndexOptions{Shard: shard})
	testkit.RequireNoError(t, err)
	return New(Config{Cluster: cluster, Source: source, Index: index, DrainTimeout: 30 * time.Second, QueryTimeout: 10 * time.Second})
}

// playAndCheck plays source with shardCount players, and returns the result of their joint check.
func playAndCheck(t *testing.T, cluster *fakeCluster, source trace.Source, shardCount int, onStart func()) *checker.Result {
	ctx := t.Context()
	var players []*Player
	for shardIndex := range shardCount {
		players = append(players, newTestPlayer(t, cluster, source, trace.Shard{Index: shardIndex, Count: shardCount}))
		testkit.RequireNoError(t, players[shardIndex].CreateAccounts(ctx))
	}
	cluster.clock = trace.Clock{Origin: time.Now().Add(time.Second)}
	if onStart != nil {
		time.AfterFunc(time.Second, onStart)
	}
	var plays sync.WaitGroup
	for _, player := range players {
		plays.Go(func() {
			if err := player.Play(ctx, func(context.Context) (trace.Clock, error) { return cluster.clock, nil }); err != nil {
				t.Error(err)
			}
		})
	}
	plays.Wait()

	var directories []string
	for _, player := range players {
		var outcomes, reads, balances, feedLog bytes.Buffer
		player.ReportOutcomes(ctx, jsonl.NewWriter[observation.OutcomeLine](&outcomes).WriteLines)
		player.ReportReads(jsonl.NewWriter[observation.ReadLine](&reads).WriteLines)
		player.ReportBalances(ctx, jsonl.NewWriter[observation.BalanceLine](&balances).WriteLines)
		encoder := jsonl.NewEncoder(&feedLog)
		cluster.runLocked(func() {
			for _, line := range cluster.feedLines {
				if player.Index.Shard.OwnsKey(line.Contract) {
					encoder.Encode(line)
				}
			}
		})
		testkit.RequireNoError(t, encoder.Flush())
		directory := t.TempDir()
		directories = append(directories, directory)
		for name, content := range map[string]*bytes.Buffer{
			observation.OutcomesFile: &outcomes, observation.ReadsFile: &reads, observation.BalancesFile: &balances, observation.FeedFile: &feedLog,
		} {
			testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), content.Bytes(), 0o600))
		}
	}
	result, err := checker.Check(ctx, newTestPlayer(t, cluster, source, trace.Shard{}).Index, directories, checker.Options{})
	testkit.RequireNoError(t, err)
	return result
}

func listOutcomes(result *checker.Result) (outcomes []string) {
	for _, contract := range result.Contracts {
		outcomes = append(outcomes, result.OutcomeNames[contract.Outcome])
	}
	return outcomes
}

func TestSlowAccountLinesDelayNoEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := func(consume func(*trace.Event) error) error {
			time.Sleep(time.Minute)
			return newTextSource(accountLine + formatContract("c", 10))(consume)
		}
		cluster := newFakeCluster(time.Millisecond)
		player := newTestPlayer(t, cluster, source, trace.Shard{})
		testkit.RequireNoError(t, player.CreateAccounts(t.Context()))
		testkit.RequireNoError(t, player.Play(t.Context(), func(context.Context) (trace.Clock, error) {
			return trace.Clock{Origin: time.Now()}, nil
		}))
		if record, _ := player.records.getRecord(0); record.startedAt > trace.Second {
			t.Errorf("the contract started at %v; expected less than 1 s", record.startedAt)
		}
	})
}

func TestGeneratedRacesRaiseNoFalseAlarm(t *testing.T) {
	options := generator.NewOptions()
	options.Duration, options.Suspended, options.Shippers, options.Carriers, options.ProofDelay = 2*time.Second, 100, 5, 5, 100*time.Millisecond
	options.WakeCount, options.ExpiryCount = 50, 50
	for _, field := range options.Percents.ListFields() {
		*field.Value = 12
	}
	for shardCount, maxDelay := range map[int]time.Duration{1: 10 * time.Millisecond, 2: 300 * time.Millisecond, 3: time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			result := playAndCheck(t, newFakeCluster(maxDelay), generator.NewSource(options), shardCount, nil)
			if !result.Decision.Passed {
				t.Errorf("%d players: %q", shardCount, result.Decision.Examples)
			}
			outcomes := strings.Join(listOutcomes(result), " ")
			for _, expected := range []string{"committed", "suspended", "deadline", "cancelled", "insufficient_funds", "escrow_exceeded"} {
				if !strings.Contains(outcomes, expected) {
					t.Errorf("%d players: no contract is %s", shardCount, expected)
				}
			}
		})
	}
}

func TestDependentWritesKeepTraceOrder(t *testing.T) {
	text := accountLine + `{"at_ms":1,"op":"cancel","contract":"cancelled too early"}
{"at_ms":1,"op":"cancel","contract":"unknown"}
` + formatContract("cancelled too early", 1) + formatContract("cancelled", 1) + formatContract("repeated", 10) + formatContract("repeated", 20) +
		`{"at_ms":1,"op":"cancel","contract":"cancelled"}
{"at_ms":1,"op":"proof","id":"p","contract":"repeated","carrier":"k"}`
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(time.Millisecond)
		cluster.startDelay = time.Second
		result := playAndCheck(t, cluster, newTextSource(text), 1, nil)
		if outcomes := fmt.Sprint(listOutcomes(result)); !result.Decision.Passed || outcomes != "[suspended aborted:cancelled committed]" {
			t.Errorf("the outcomes are %s, and the violations %q", outcomes, result.Decision.Examples)
		}
	})
}

func TestDrainWaitsForRefusedReservation(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			result := playAndCheck(t, newFakeCluster(time.Second), newTextSource(accountLine+formatContract("c", 1001)), 1, nil)
			if result.Contracts[0].Outcome != checker.OutcomeInsufficientFunds {
				t.Errorf("the outcome is %v", listOutcomes(result))
			}
		})
	}
}

func TestDifferingAnswersAreRecorded(t *testing.T) {
	text := accountLine + formatContract("c", 10) + `{"at_ms":1,"op":"proof","id":"p","contract":"c","carrier":"k"}`
	for _, status := range []client.Status{client.StatusAborted, client.StatusOpen, client.StatusNotFound} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster(time.Millisecond)
			cluster.editLookup = func(transaction *client.Transaction) { transaction.Status = status }
			if decision := playAndCheck(t, cluster, newTextSource(text), 1, nil).Decision; decision.ViolationCounts[checker.RuleAgreement] != 1 {
				t.Errorf("%s after committed: %q", status, decision.Examples)
			}
		})
	}
}

func TestOutageEndsRunAndLeavesCompleteOutput(t *testing.T) {
	text := accountLine + formatContract("c", 10) + `{"at_ms":2,"op":"read","accounts":["s"]}`
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(time.Millisecond)
		result := playAndCheck(t, cluster, newTextSource(text), 1, func() { cluster.runLocked(func() { cluster.isUnavailable = true }) })
		// The contract, the read and both accounts are unanswered.
		if decision := result.Decision; decision.HasWrongAnswer() || decision.ViolationCounts[checker.RuleUnfinished] != 4 {
			t.Errorf("%q", decision.Examples)
		}
	})
}

func TestReadIsRetriedAcrossOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(time.Millisecond)
		result := playAndCheck(t, cluster, newTextSource(accountLine+`{"at_ms":2,"op":"read","accounts":["s"]}`), 1, func() {
			cluster.runLocked(func() { cluster.isUnavailable = true })
			time.Sleep(5 * time.Second)
			cluster.runLocked(func() { cluster.isUnavailable = false })
		})
		if !result.Decision.Passed || result.Reads[0].ReceivedAt < 5*trace.Second {
			t.Errorf("the read was received at %v: %q", result.Reads[0].ReceivedAt, result.Decision.Examples)
		}
	})
}

func TestCreateAccountsIsIdempotentAndRefusesUsedCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(time.Millisecond)
		createAccounts := func(text string) error {
			return newTestPlayer(t, cluster, newTextSource(text), trace.Shard{}).CreateAccounts(t.Context())
		}
		testkit.RequireNoError(t, createAccounts(accountLine))
		if !playAndCheck(t, cluster, newTextSource(accountLine+formatContract("c", 10)), 1, nil).Decision.Passed {
			t.Error("the second creation changed the balance")
		}
		for text, expected := range map[string]string{
			accountLine + formatContract("c", 10):        `already has contract "c"`,
			strings.Replace(accountLine, "1000", "7", 1): `account "s" has 1000`,
		} {
			if err := createAccounts(text); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the error is %v; expected %q", err, expected)
			}
		}
	})
}
