package player

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

const (
	accountsPerQuery    = 2000
	concurrentQueries   = 32
	depositPollInterval = 20 * time.Millisecond
	depositIDFormat     = "deposit-%x"
)

// CreateAccounts deposits the initial balances of the shard's accounts, and verifies that the cluster
// is in the state in which the trace begins. Repeating it has no second effect. The accounts of a
// continuation exist, and the previous trace has verified their balances.
func (p *Player) CreateAccounts(ctx context.Context) error {
	if p.Index.IsContinuation {
		return p.checkTraceIsNew(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentQueries)
	group.Go(func() error { return p.checkTraceIsNew(ctx) })
	for accounts := range slices.Chunk(p.listOwnAccounts(), accountsPerQuery) {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, p.QueryTimeout)
			defer cancel()
			if err := p.depositBalances(ctx, accounts); err != nil {
				return err
			}
			return p.verifyBalances(ctx, accounts)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("create accounts: %w", err)
	}
	return nil
}

func (p *Player) listOwnAccounts() (accounts []int32) {
	for account := range p.Index.Balances {
		if p.Index.Shard.OwnsIndex(account) {
			accounts = append(accounts, int32(account))
		}
	}
	return accounts
}

func (p *Player) checkTraceIsNew(ctx context.Context) error {
	if p.Index.Contracts.Len() == p.Index.InheritedCount {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, p.QueryTimeout)
	defer cancel()
	id := p.Index.ContractIDs.Get(p.Index.InheritedCount)
	transactions, err := p.Cluster.Lookup(ctx, id)
	if err == nil && transactions[0].Status != client.StatusNotFound {
		return fmt.Errorf("the cluster already has contract %q; generate the trace with a new --prefix", id)
	}
	return err
}

// getDepositID returns an ID that depends on the account alone and is the ID of no contract in the
// index. Only a trace that was built to collide needs a second round.
func (p *Player) getDepositID(account string) string {
	for id := account; ; {
		id = fmt.Sprintf(depositIDFormat, sha256.Sum256([]byte(id)))
		if _, isContract := p.Index.ContractIDs.Find(id); !isContract {
			return id
		}
	}
}

func (p *Player) depositBalances(ctx context.Context, accounts []int32) error {
	var ids []string
	results := make(chan error, len(accounts))
	for _, account := range accounts {
		deposit := settlement.Deposit{Account: p.Index.AccountNames.Get(int(account)), Amount: p.Index.Balances[account]}
		if deposit.Amount == 0 {
			continue
		}
		request := client.StartRequest{ID: p.getDepositID(deposit.Account), Program: settlement.DepositProgram, Input: deposit}
		if err := p.Cluster.StartAsync(ctx, request, func(_ client.WriteResult, err error) { results <- err }); err != nil {
			return err
		}
		ids = append(ids, request.ID)
	}
	for range ids {
		// After a conflict with an earlier run's deposit, verifyBalances names the account.
		err := <-results
		if err != nil && !errors.Is(err, client.ErrConflict) {
			return err
		}
	}
	for len(ids) > 0 {
		time.Sleep(depositPollInterval)
		transactions, err := p.Cluster.Lookup(ctx, ids...)
		if err != nil {
			return fmt.Errorf("%d deposits have not committed: %w", len(ids), err)
		}
		ids = ids[:0]
		for _, transaction := range transactions {
			if transaction.Status == client.StatusOpen {
				ids = append(ids, transaction.ID)
			} else if transaction.Status != client.StatusCommitted {
				return fmt.Errorf("deposit %q is %s: %s: %s", transaction.ID, transaction.Status, transaction.ErrorCode, transaction.ErrorMessage)
			}
		}
	}
	return nil
}

func (p *Player) verifyBalances(ctx context.Context, accounts []int32) error {
	snapshot, err := p.readAccounts(ctx, accounts)
	for position, value := range snapshot.Values {
		if account := int(accounts[position]); value.Amount != p.Index.Balances[account] {
			return fmt.Errorf("account %q has %d, but the trace starts it with %d; if an earlier run used it, generate the trace with a new --prefix",
				p.Index.AccountNames.Get(account), value.Amount, p.Index.Balances[account])
		}
	}
	return err
}
