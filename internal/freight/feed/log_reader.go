package feed

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// LogQuery selects requests from the log. Its times are on the feed's clock.
type LogQuery struct {
	Since trace.Time
	// Origin is subtracted from the time of each request.
	Origin trace.Time
	// Shard and Prefix select by contract ID.
	Shard  trace.Shard
	Prefix string
}

func (q *LogQuery) selectsLine(line *observation.FeedLine) bool {
	return line.At >= q.Since && strings.HasPrefix(line.Contract, q.Prefix)
}

// ReadLog calls visit with the selected requests, a few thousand at a time, concurrently and in any order. It reuses
// the slice. The strings of one call share their memory, so visit should clone those that it keeps.
func (c *Client) ReadLog(ctx context.Context, query LogQuery, visit func(lines []observation.FeedLine) error) error {
	var blocks blockRange
	if err := c.postForValue(ctx, logRangePath, query.Since, &blocks); err != nil {
		return err
	}
	readers, ctx := errgroup.WithContext(ctx)
	readerCount := getLogReaderCount()
	for readerIndex := range readerCount {
		readers.Go(func() (err error) {
			var lines []observation.FeedLine
			for index := blocks.Start + readerIndex; index < blocks.End && err == nil; index += readerCount {
				lines, err = c.appendBlockLines(ctx, lines[:0], index, &query)
				if err == nil {
					err = visit(lines)
				}
			}
			return err
		})
	}
	return readers.Wait()
}

func getLogReaderCount() int { return runtime.GOMAXPROCS(0) }

func (c *Client) appendBlockLines(
	ctx context.Context, lines []observation.FeedLine, blockIndex int, query *LogQuery,
) ([]observation.FeedLine, error) {
	block := bytes.NewBuffer(make([]byte, 0, maxBlockBytes/max(1, query.Shard.Count)))
	if err := c.postRequest(ctx, logBlockPath, blockQuery{blockIndex, query.Shard}, block); err != nil {
		return nil, err
	}
	err := decodeBlock(block.Bytes(), func(line observation.FeedLine, _ []byte) {
		if query.selectsLine(&line) {
			line.At -= query.Origin
			lines = append(lines, line)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("feed: block %d of the log: %w", blockIndex, err)
	}
	return lines, nil
}
