package runner

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

const (
	// historyChunkSize is the number of deposits between two checks. Two chunks are open at most.
	historyChunkSize       = 20_000
	historyChunkTimeout    = 2 * time.Minute
	historyPollInterval    = 10 * time.Millisecond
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
	accounts := findGroupAccounts(prefix, e.GetGroupCount())
	for sentCount := 0; sentCount < count; {
		for chunkEnd := min(sentCount+historyChunkSize, count); sentCount < chunkEnd; sentCount++ {
			id := prefix + strconv.Itoa(sentCount)
			deposit := &settlement.Deposit{Account: accounts[e.client.GetHomeGroup(id)], Amount: 1}
			if err := e.client.StartAsync(ctx, client.StartRequest{ID: id, Program: settlement.DepositProgram, Input: deposit}, onResult); err != nil {
				return fmt.Errorf("fill the history: %w", err)
			}
		}
		minimum := sentCount - historyChunkSize
		if sentCount == count {
			minimum = count
		}
		if err := e.waitForBalanceSum(ctx, accounts, minimum, sentCount); err != nil {
			return fmt.Errorf("fill the history: %w", err)
		}
		if sentCount%historyProgressDivisor == 0 || sentCount == count {
			e.Logf("filled the history with %d of %d transactions", sentCount, count)
		}
	}
	return nil
}

// findGroupAccounts returns, by group, an account that the group owns.
func findGroupAccounts(prefix string, groupCount int) []string {
	accounts := make([]string, groupCount)
	for number, foundCount := 0, 0; foundCount < groupCount; number++ {
		account := prefix + "account-" + strconv.Itoa(number)
		if group := keyspace.GetOwner(keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, account), groupCount); accounts[group] == "" {
			accounts[group] = account
			foundCount++
		}
	}
	return accounts
}

// waitForBalanceSum waits until the balances sum to minimum, and fails if they exceed maximum.
func (e *Environment) waitForBalanceSum(ctx context.Context, accounts []string, minimum, maximum int) error {
	ctx, cancel := context.WithTimeout(ctx, historyChunkTimeout)
	defer cancel()
	var keys []client.ReadKey
	for _, account := range accounts {
		keys = append(keys, client.ReadKey{Counter: settlement.AccountsCounter, Key: account})
	}
	for ; ; time.Sleep(historyPollInterval) {
		snapshot, err := e.client.Read(ctx, keys...)
		if err != nil {
			return fmt.Errorf("wait for %d deposits: %w", minimum, cmp.Or(context.Cause(ctx), err))
		}
		sum := 0
		for _, value := range snapshot.Values {
			sum += int(value.Amount)
		}
		if sum > maximum {
			return fmt.Errorf("%d deposits of 1 were sent, but the balances sum to %d", maximum, sum)
		}
		if sum >= minimum {
			return nil
		}
	}
}
