package player

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/rpc"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/parallel"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	linesPerPart = 8000
	// timeoutAfterFailure keeps a run that has failed already from waiting for every group in turn.
	timeoutAfterFailure = 3 * time.Second
)

// queryGroup runs a query with a timeout, unless an earlier one has failed in that group.
func (p *Player) queryGroup(ctx context.Context, group int, query func(context.Context) error) error {
	if earlier := p.groupErrors[group].Load(); earlier != nil {
		return *earlier
	}
	timeout := p.QueryTimeout
	if p.hasFailedQuery.Load() {
		timeout = min(timeout, timeoutAfterFailure)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := query(ctx)
	if err != nil {
		p.groupErrors[group].Store(&err)
		p.hasFailedQuery.Store(true)
	}
	return err
}

// ReportOutcomes queries every contract again, and passes the lines of observation.OutcomesFile to concurrent calls of
// consume.
func (p *Player) ReportOutcomes(ctx context.Context, consume func([]observation.OutcomeLine)) {
	shardMap := rpc.GetShardMap(p.Cluster.GetTopology())
	parallel.VisitRanges(p.Index.Contracts.Len(), linesPerPart, concurrentQueries, func(start, end int) {
		contractsByGroup := make([][]int, shardMap.GetGroupCount())
		for contractIndex := start; contractIndex < end && ctx.Err() == nil; contractIndex++ {
			group := shardMap.GetHome(p.Index.ContractIDs.Get(contractIndex))
			contractsByGroup[group] = append(contractsByGroup[group], contractIndex)
		}
		for group, contracts := range contractsByGroup {
			if len(contracts) > 0 {
				lookUp := func(ctx context.Context) error { return p.lookUpContracts(ctx, contracts) }
				consume(p.listOutcomeLines(group, contracts, p.queryGroup(ctx, group, lookUp)))
			}
		}
	})
}

func (p *Player) lookUpContracts(ctx context.Context, contracts []int) error {
	ids := make([]string, len(contracts))
	for position, contractIndex := range contracts {
		ids[position] = p.Index.ContractIDs.Get(contractIndex)
	}
	sentAt := p.clock.GetTime()
	transactions, err := p.Cluster.Lookup(ctx, ids...)
	now := p.clock.GetTime()
	for position := range transactions {
		p.records.recordAnswer(contracts[position], &transactions[position], sentAt, now)
	}
	return err
}

// listOutcomeLines requires that Play has returned and that the contracts have been queried, so that their records no
// longer change.
func (p *Player) listOutcomeLines(homeGroup int, contracts []int, queryErr error) []observation.OutcomeLine {
	names, lines := p.records.getOutcomeNames(), make([]observation.OutcomeLine, 0, len(contracts))
	addLine := func(contractIndex int, source *record) {
		line := observation.OutcomeLine{
			ID: p.Index.ContractIDs.Get(contractIndex), Group: homeGroup, Outcome: names.Get(int(source.outcome)),
			StartedAt: omitNever(&source.startedAt), FinishedAt: omitNever(&source.finishedAt),
			CancelledAt: omitNever(&source.cancelledAt), Timestamp: source.timestamp,
			IsReleasePending: source.isReleasePending,
		}
		if source.outcome == outcomeCommitted {
			line.Payout = &source.payout
		}
		if queryErr != nil {
			line.Error = queryErr.Error()
		}
		lines = append(lines, line)
	}
	for _, contractIndex := range contracts {
		addLine(contractIndex, &p.records.records[contractIndex])
		_, conflicts := p.records.getRecord(contractIndex)
		for index := range conflicts {
			addLine(contractIndex, &conflicts[index])
		}
	}
	return lines
}

func omitNever(at *trace.Time) *trace.Time {
	if *at == trace.Never {
		return nil
	}
	return at
}

// ReportReads passes the lines of observation.ReadsFile to concurrent calls of consume.
func (p *Player) ReportReads(consume func([]observation.ReadLine)) {
	parallel.VisitRanges(p.Index.Reads.Len(), linesPerPart, runtime.GOMAXPROCS(0), func(start, end int) {
		var lines []observation.ReadLine
		for readIndex := start; readIndex < end; readIndex++ {
			if p.Index.OwnsRead(readIndex) {
				lines = append(lines, p.reads.newLine(readIndex))
			}
		}
		consume(lines)
	})
}

// ReportBalances reads the shard's accounts, and passes the lines of observation.BalancesFile to concurrent calls of
// consume.
func (p *Player) ReportBalances(ctx context.Context, consume func([]observation.BalanceLine)) {
	ownAccounts, shardMap := p.listOwnAccounts(), rpc.GetShardMap(p.Cluster.GetTopology())
	parallel.VisitRanges(len(ownAccounts), linesPerPart, concurrentQueries, func(start, end int) {
		accountsByGroup := make([][]int32, shardMap.GetGroupCount())
		for _, account := range ownAccounts[start:end] {
			name := p.Index.AccountNames.Get(int(account))
			address := keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, name)
			group := shardMap.GetOwner(address)
			accountsByGroup[group] = append(accountsByGroup[group], account)
		}
		for group, accounts := range accountsByGroup {
			for chunk := range slices.Chunk(accounts, accountsPerQuery) {
				consume(p.readBalanceLines(ctx, group, chunk))
			}
		}
	})
}

func (p *Player) readBalanceLines(ctx context.Context, group int, accounts []int32) []observation.BalanceLine {
	var snapshot client.Snapshot
	err := p.queryGroup(ctx, group, func(ctx context.Context) (err error) {
		snapshot, err = p.readAccounts(ctx, accounts)
		return err
	})
	lines := make([]observation.BalanceLine, len(accounts))
	for position, account := range accounts {
		line := &lines[position]
		line.Account, line.Group = p.Index.AccountNames.Get(int(account)), group
		if err != nil {
			line.Error = err.Error()
		} else {
			line.Group, line.Balance = snapshot.Values[position].Group, &snapshot.Values[position].Amount
		}
	}
	return lines
}
