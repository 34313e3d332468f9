package soak

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/freight/jsonl"
	"github.com/gendry-freight/reprise/internal/freight/observation"
)

const (
	// outcomesPerTrace is about how many outcomes of each trace are queried again.
	outcomesPerTrace = 1000
	accountsPerRead  = 2000
	queryTimeout     = 30 * time.Second
)

// Recheck counts what was queried again at the end of the run, and found unchanged.
type Recheck struct {
	BalanceCount int `json:"balances"`
	OutcomeCount int `json:"outcomes"`
}

// checkedResults refers to the results of the traces that have passed. Querying them again after the last
// fault shows whether old data was lost, which no later trace would notice. It is safe for concurrent use.
type checkedResults struct {
	mutex       sync.Mutex
	directories []string
	outcomes    []observation.OutcomeLine
}

// addDirectory keeps an even sample of the outcomes in a trace's output. Its balances must stay on the disk.
func (c *checkedResults) addDirectory(directory string, contractCount int) error {
	outcomes, err := readLines[observation.OutcomeLine](filepath.Join(directory, observation.OutcomesFile), max(contractCount/outcomesPerTrace, 1))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.directories, c.outcomes = append(c.directories, directory), append(c.outcomes, outcomes...)
	return err
}

// readLines returns the first line of each stride lines.
func readLines[T any](path string, stride int) (lines []T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lineCount := 0
	err = jsonl.Scan(file, func(text []byte, line *T) error { return json.Unmarshal(text, line) }, func(line *T) error {
		if lineCount%stride == 0 {
			lines = append(lines, *line)
		}
		lineCount++
		return nil
	})
	return lines, err
}

// queryAgain fails at the first balance or outcome that has changed since its check.
func (c *checkedResults) queryAgain(ctx context.Context, cluster *client.Client) (recheck Recheck, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, directory := range c.directories {
		balances, err := readLines[observation.BalanceLine](filepath.Join(directory, observation.BalancesFile), 1)
		if err != nil {
			return recheck, err
		}
		for lines := range slices.Chunk(balances, accountsPerRead) {
			if err := verifyBalances(ctx, cluster, lines); err != nil {
				return recheck, err
			}
			recheck.BalanceCount += len(lines)
		}
	}
	for lines := range slices.Chunk(c.outcomes, outcomesPerTrace) {
		if err := verifyOutcomes(ctx, cluster, lines); err != nil {
			return recheck, err
		}
		recheck.OutcomeCount += len(lines)
	}
	return recheck, nil
}

func verifyBalances(ctx context.Context, cluster *client.Client, lines []observation.BalanceLine) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	keys := make([]client.ReadKey, len(lines))
	for index, line := range lines {
		keys[index] = client.ReadKey{Counter: settlement.AccountsCounter, Key: line.Account}
	}
	snapshot, err := cluster.Read(ctx, keys...)
	for index, value := range snapshot.Values {
		if line := lines[index]; value.Amount != *line.Balance {
			return fmt.Errorf("account %q has %d at the end, but had %d at the end of its trace", line.Account, value.Amount, *line.Balance)
		}
	}
	return err
}

// verifyOutcomes compares the fields that outlast the retention period.
func verifyOutcomes(ctx context.Context, cluster *client.Client, lines []observation.OutcomeLine) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	ids := make([]string, len(lines))
	for index, line := range lines {
		ids[index] = line.ID
	}
	transactions, err := cluster.Lookup(ctx, ids...)
	for index, transaction := range transactions {
		outcome := string(transaction.Status)
		if transaction.Status == client.StatusAborted {
			outcome = observation.AbortedPrefix + transaction.ErrorCode
		}
		if line := lines[index]; outcome != line.Outcome || outcome == observation.Committed && transaction.Timestamp != line.Timestamp {
			return fmt.Errorf("contract %q is %s with timestamp %d at the end, but was %s with timestamp %d at the end of its trace",
				line.ID, outcome, transaction.Timestamp, line.Outcome, line.Timestamp)
		}
	}
	return err
}
