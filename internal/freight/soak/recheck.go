package soak

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/freight/jsonl"
	"github.com/gendry-freight/reprise/internal/freight/observation"
)

const (
	// outcomesPerTrace is about how many outcomes of each trace are queried again.
	outcomesPerTrace = 1000
	queryTimeout     = 30 * time.Second
)

// Recheck counts what was queried again at the end of the run, and found unchanged.
type Recheck struct {
	OutcomeCount int `json:"outcomes"`
}

// checkedResults refers to the results of the traces that have passed. Querying them again after the last
// fault shows whether old data was lost, which no later trace would notice.
type checkedResults struct {
	outcomes []observation.OutcomeLine
}

// addDirectory keeps an even sample of the finishedCount commits and aborts in a trace's output.
func (c *checkedResults) addDirectory(directory string, finishedCount int) error {
	file, err := os.Open(filepath.Join(directory, observation.OutcomesFile))
	if err != nil {
		return err
	}
	defer file.Close()
	stride, lineCount := max(finishedCount/outcomesPerTrace, 1), 0
	parseLine := func(text []byte, line *observation.OutcomeLine) error { return json.Unmarshal(text, line) }
	return jsonl.Scan(file, parseLine, func(line *observation.OutcomeLine) error {
		if line.Outcome == observation.Suspended {
			return nil
		}
		if lineCount%stride == 0 {
			c.outcomes = append(c.outcomes, *line)
		}
		lineCount++
		return nil
	})
}

// queryAgain fails at the first outcome that has changed since its check.
func (c *checkedResults) queryAgain(ctx context.Context, cluster *client.Client) (recheck Recheck, err error) {
	for lines := range slices.Chunk(c.outcomes, outcomesPerTrace) {
		if err := verifyOutcomes(ctx, cluster, lines); err != nil {
			return recheck, err
		}
		recheck.OutcomeCount += len(lines)
	}
	return recheck, nil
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
