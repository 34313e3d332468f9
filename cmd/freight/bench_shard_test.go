package main

import (
	"bufio"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// runBenchPlayers runs two players, requires expectedStatus of both, and returns their outputs. handleLine, unless nil, gets each line of
// player 1 and its process ID. Only player 1 gets ownArguments.
func runBenchPlayers(t *testing.T, expectedStatus int, handleLine func(line string, processID int), arguments []string, ownArguments ...string) (outputs [2]string) {
	var players sync.WaitGroup
	for index := range outputs {
		all := append([]string{"bench", fmt.Sprintf("--shard=%d/2", index)}, arguments...)
		command := newCommand(t, append(all, ownArguments[:index*len(ownArguments)]...)...)
		pipe, err := command.StdoutPipe()
		testkit.RequireNoError(t, err)
		command.Stderr = command.Stdout
		testkit.RequireNoError(t, command.Start())
		players.Go(func() {
			var output strings.Builder
			for lines := bufio.NewScanner(io.TeeReader(pipe, &output)); lines.Scan(); {
				if index == 1 && handleLine != nil {
					handleLine(lines.Text(), command.Process.Pid)
				}
			}
			_ = command.Wait()
			outputs[index] = output.String()
			if command.ProcessState.ExitCode() != expectedStatus {
				t.Errorf("player %d: %v; expected status %d:\n%s", index, command.ProcessState, expectedStatus, &output)
			}
		})
	}
	players.Wait()
	return outputs
}

func TestBenchPlayersCheckOnePopulationJointly(t *testing.T) {
	idleAddress, _ := startFeed(t)
	address, publicKey := startFeed(t)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: filepath.Join(binaryDirectory, "reprise"), Directory: t.TempDir(), GroupCount: 2,
		Endpoints: map[string]topology.Endpoint{"fuel-price": {URL: "http://" + address + "/quote", ReadOnly: new(true), PublicKeys: []string{publicKey}}},
	})
	testkit.RequireNoError(t, err)
	defer cluster.Stop()
	newArguments := func(prefix string, further ...string) []string {
		return append([]string{
			"--cluster", cluster.GetClientAddresses()[0], "--feed", idleAddress + "," + address, "--prefix", prefix, "--rate=100", "--duration=1s",
			"--suspended=51", "--shippers=20", "--carriers=5", "--proof-delay=200ms", "--max-p99=1m", "--read-percent=0", "--hot-read-rate=20",
		}, further...)
	}

	directory := t.TempDir()
	outputs := runBenchPlayers(t, 0, nil, newArguments("right-", "--rate=60", "--wake=11"), "--out", directory, "--summary-only")
	resultLine := outputs[0][strings.LastIndex(outputs[0], "\n{"):]
	assertContains(t, resultLine, `"check_passed":true`, `"players":2`, `"suspended":51`)
	for _, output := range outputs {
		assertContains(t, output, "check passed: 162 contracts", "check passed: 122 contracts", "20 reads and every balance agree", "  apply_queue ", resultLine)
	}
	assertContains(t, readFile(t, directory, "rate-60", "summary.json"), `"contracts": 122`, `"suspended": 51`)
	if paths, _ := filepath.Glob(filepath.Join(directory, "*", "*.jsonl")); len(paths) > 0 {
		t.Errorf("--summary-only has written %q", paths)
	}

	// A deposit that is not part of the workload makes the cluster's balance and reads differ from the contracts. Player 1 is
	// blocked until the deposit has committed, so it precedes the final balances and the reads of that player.
	connection, err := client.New(t.Context(), cluster.GetClientAddresses())
	testkit.RequireNoError(t, err)
	defer connection.Close()
	plantDeposit := func(line string, processID int) {
		if strings.HasPrefix(line, "trial 1: 100 contracts/s for") {
			_ = syscall.Kill(processID, syscall.SIGSTOP)
			defer syscall.Kill(processID, syscall.SIGCONT)
			_, err := connection.Start(t.Context(), client.StartRequest{ID: "planted", Program: settlement.DepositProgram, Input: settlement.Deposit{Account: "wrong-carrier-1", Amount: 1}})
			if err == nil {
				_, err = connection.Wait(t.Context(), "planted")
			}
			if err != nil {
				t.Error(err)
			}
		}
	}
	for _, output := range runBenchPlayers(t, 1, plantDeposit, newArguments("wrong-", "--duration=2s")) {
		assertContains(t, output, `balance: account "wrong-carrier-1" ends with`, "read: read ", "check FAILED")
	}

	for _, output := range runBenchPlayers(t, 1, nil, newArguments("flags-"), "--seed=2") {
		assertContains(t, output, `player 0 has "--seed=1" and player 1 has "--seed=2"`)
	}
	interruptPlayer := func(line string, processID int) {
		if strings.HasPrefix(line, "trial 1:") {
			_ = syscall.Kill(processID, syscall.SIGTERM)
		}
	}
	assertContains(t, runBenchPlayers(t, 1, interruptPlayer, newArguments("interrupted-", "--duration=10m"))[0], "player 1/2 has failed")
}
