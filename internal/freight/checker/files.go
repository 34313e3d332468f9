package checker

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"

	"github.com/gendry-freight/reprise/internal/freight/jsonl"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// Check loads the observation files in directories, one per player, and checks them against index.
// It returns an error if a file cannot be read or parsed.
func Check(ctx context.Context, index *trace.Index, directories []string, options Options) (*Result, error) {
	c := New(index, options)
	for _, directory := range directories {
		err := loadFile(ctx, filepath.Join(directory, observation.OutcomesFile), c.AddOutcome)
		if err == nil {
			err = loadFile(ctx, filepath.Join(directory, observation.FeedFile), c.AddFeedRequest)
		}
		if err == nil {
			err = loadFile(ctx, filepath.Join(directory, observation.ReadsFile), c.AddRead)
		}
		if err == nil {
			err = loadFile(ctx, filepath.Join(directory, observation.BalancesFile), c.AddBalance)
		}
		if err != nil {
			return nil, err
		}
	}
	return c.CheckObservations(ctx)
}

// loadFile calls addLine concurrently for the lines of the file at path.
func loadFile[Line any](ctx context.Context, path string, addLine func(*Line)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	parseAndAddLine := func(text []byte, line *Line) error {
		err := json.Unmarshal(text, line)
		if err == nil {
			addLine(line)
		}
		return err
	}
	err = jsonl.Scan(file, parseAndAddLine, func(*Line) error { return ctx.Err() })
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
