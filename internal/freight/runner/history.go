package runner

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/freight/tally"
)

const (
	// historyChunkSize is the number of deposits between two checks. Two chunks are open at most.
	historyChunkSize       = 20_000
	historyChunkTimeout    = 2 * time.Minute
	historyProgressDivisor = 1_000_000
)

// FillHistory commits count transactions whose IDs start with prefix, in constant memory. Each deposits
// 1 in an account of its home group, the cheapest way to an outcome, and the balances prove the count.
func (e *Environment) FillHistory(ctx context.Context, prefix string, count int) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	onResult := func(_ client.WriteResult, err error) {
		if err != nil {
			stop(err)
		}
	}
	deposits := tally.New(e.client, settlement.AccountsCounter, prefix)
	for sentCount := 0; sentCount < count; {
		for chunkEnd := min(sentCount+historyChunkSize, count); sentCount < chunkEnd; sentCount++ {
			id := prefix + strconv.Itoa(sentCount)
			deposit := &settlement.Deposit{Account: deposits.GetKey(id), Amount: 1}
			if err := e.client.StartAsync(ctx, client.StartRequest{ID: id, Program: settlement.DepositProgram, Input: deposit}, onResult); err != nil {
				return fmt.Errorf("fill the history: %w", err)
			}
		}
		minimum := sentCount - historyChunkSize
		if sentCount == count {
			minimum = count
		}
		if err := deposits.WaitForSum(ctx, minimum, sentCount); err != nil {
			return fmt.Errorf("fill the history: %w", err)
		}
		if sentCount%historyProgressDivisor == 0 || sentCount == count {
			e.Logf("filled the history with %d of %d transactions", sentCount, count)
		}
	}
	return nil
}
