package player

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/freight/jsonl"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	contractsPerPart = 8000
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

// WriteOutcomes queries every contract again and writes observation.OutcomesFile.
func (p *Player) WriteOutcomes(ctx context.Context, writer io.Writer) error {
	count, groupCount := p.Index.Contracts.Len(), p.Cluster.GetGroupCount()
	return jsonl.WriteConcurrently(writer, (count+contractsPerPart-1)/contractsPerPart, func(part int, encoder *jsonl.Encoder) {
		contractsByGroup := make([][]int, groupCount)
		for contractIndex := part * contractsPerPart; contractIndex < min((part+1)*contractsPerPart, count) && ctx.Err() == nil; contractIndex++ {
			group := keyspace.GetHome(p.Index.ContractIDs.Get(contractIndex), groupCount)
			contractsByGroup[group] = append(contractsByGroup[group], contractIndex)
		}
		for group, contracts := range contractsByGroup {
			if len(contracts) > 0 {
				err := p.queryGroup(ctx, group, func(ctx context.Context) error { return p.lookUpContracts(ctx, contracts) })
				p.encodeOutcomes(encoder, group, contracts, err)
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

func (p *Player) encodeOutcomes(encoder *jsonl.Encoder, homeGroup int, contracts []int, queryErr error) {
	names := p.records.getOutcomeNames()
	var encoded record
	var line observation.OutcomeLine
	for _, contractIndex := range contracts {
		first, conflicts := p.records.getRecord(contractIndex)
		for _, encoded = range append([]record{first}, conflicts...) {
			line = observation.OutcomeLine{
				ID: p.Index.ContractIDs.Get(contractIndex), Group: homeGroup, Outcome: names.Get(int(encoded.outcome)),
				StartedAt: omitNever(&encoded.startedAt), FinishedAt: omitNever(&encoded.finishedAt), CancelledAt: omitNever(&encoded.cancelledAt),
				Timestamp: encoded.timestamp, IsReleasePending: encoded.isReleasePending,
			}
			if encoded.outcome == outcomeCommitted {
				line.Payout = &encoded.payout
			}
			if queryErr != nil {
				line.Error = queryErr.Error()
			}
			encoder.Encode(&line)
		}
	}
}

func omitNever(at *trace.Time) *trace.Time {
	if *at == trace.Never {
		return nil
	}
	return at
}

// WriteReads writes observation.ReadsFile.
func (p *Player) WriteReads(writer io.Writer) error {
	encoder := jsonl.NewEncoder(writer)
	for readIndex, record := range p.reads.records {
		if !p.Index.Shard.OwnsIndex(readIndex) {
			continue
		}
		line := observation.ReadLine{Index: readIndex, SentAt: record.sentAt, ReceivedAt: record.receivedAt, Timestamp: record.timestamp}
		if record.err != nil {
			line.Error = record.err.Error()
		} else {
			line.Balances = map[string]int64{}
			for position, account := range p.Index.Reads.Get(readIndex).Accounts {
				line.Balances[p.Index.AccountNames.Get(int(account))] = record.balances[position]
			}
		}
		encoder.Encode(&line)
	}
	return encoder.Flush()
}

// WriteBalances reads the shard's accounts and writes observation.BalancesFile.
func (p *Player) WriteBalances(ctx context.Context, writer io.Writer) error {
	accountsByGroup := make([][]int32, p.Cluster.GetGroupCount())
	for _, account := range p.listOwnAccounts() {
		address := keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, p.Index.AccountNames.Get(int(account)))
		group := keyspace.GetOwner(address, len(accountsByGroup))
		accountsByGroup[group] = append(accountsByGroup[group], account)
	}
	return jsonl.WriteConcurrently(writer, len(accountsByGroup), func(group int, encoder *jsonl.Encoder) {
		for accounts := range slices.Chunk(accountsByGroup[group], accountsPerQuery) {
			var snapshot client.Snapshot
			err := p.queryGroup(ctx, group, func(ctx context.Context) (err error) {
				snapshot, err = p.readAccounts(ctx, accounts)
				return err
			})
			for position, account := range accounts {
				line := observation.BalanceLine{Account: p.Index.AccountNames.Get(int(account)), Group: group}
				if err != nil {
					line.Error = err.Error()
				} else {
					line.Group, line.Balance = snapshot.Values[position].Group, &snapshot.Values[position].Amount
				}
				encoder.Encode(&line)
			}
		}
	})
}
