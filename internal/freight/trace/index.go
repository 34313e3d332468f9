package trace

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/gendry-freight/reprise/internal/freight/compact"
	"github.com/gendry-freight/reprise/internal/freight/parallel"
)

// Index is what a trace implies about each contract, account and read. It needs about 100 bytes and the ID per
// contract, and none per proof. It is immutable, and so safe for concurrent use.
type Index struct {
	// Shard selects the contracts in the index. Everything else covers the whole trace.
	Shard Shard
	// IsPart means that the trace was generated for Shard, so it lacks the contracts and reads of the other players.
	IsPart bool
	// ContractIDs and Contracts have the same indexes, in the order of first occurrence.
	ContractIDs compact.StringTable
	Contracts   compact.Vector[Contract]
	// AccountNames and Balances have the same indexes. An account without a line has balance 0.
	AccountNames compact.StringTable
	Balances     []int64
	Reads        compact.Vector[Read]
	// ReadAccounts holds the account indexes of all reads.
	ReadAccounts []int32
	// FeedChanges and Faults are the events that do not go through the cluster's API.
	FeedChanges, Faults, Resizes []Event
	// EndAt is the time of the last event.
	EndAt Time
	// IsContinuation means that the accounts and the first InheritedCount contracts come from an earlier trace.
	IsContinuation bool
	InheritedCount int
}

// Contract holds the terms of the first line with an ID, and the events that concern it.
type Contract struct {
	At, Deadline Time
	// TriggerAt is the time of the first matching proof or arrival, or Never. It may precede At.
	TriggerAt Time
	// CancelAt is the time of the first cancel, or Never. It may precede At.
	CancelAt                 Time
	Base, FuelLitres, Escrow int64
	// Shipper and Carrier are account indexes.
	Shipper, Carrier int32
	voyage           int32
	// IsTriggeredByArrival means that the arrival precedes any matching proof.
	IsTriggeredByArrival bool
	// IsCancelled means that a cancel follows the contract's first line.
	IsCancelled bool
	IsRepeated  bool
}

// GetReadyAt returns the time from which the contract can fetch its quote, or Never.
func (c *Contract) GetReadyAt() Time { return max(c.At, c.TriggerAt) }

// IsDue reports whether the contract must finish, counting the deadlines that have passed at now.
func (c *Contract) IsDue(now Time) bool {
	return c.TriggerAt != Never || c.IsCancelled || c.At+c.Deadline <= now
}

// GetPayout returns the payout at a positive price, and whether the escrow covers it.
func (c *Contract) GetPayout(price int64) (payout int64, isCovered bool) {
	high, fuelCost := bits.Mul64(uint64(c.FuelLitres), uint64(price))
	if high != 0 || fuelCost > uint64(math.MaxInt64-c.Base) {
		return math.MaxInt64, false
	}
	payout = c.Base + int64(fuelCost)
	return payout, payout <= c.Escrow
}

// Read is a read event.
type Read struct {
	At Time
	// Start and End are the range of its distinct accounts in Index.ReadAccounts.
	Start, End int
}

// GetReadAccounts returns the account indexes of a read.
func (x *Index) GetReadAccounts(readIndex int) []int32 {
	read := x.Reads.Get(readIndex)
	return x.ReadAccounts[read.Start:read.End]
}

// OwnsRead reports whether this player sends the read at readIndex.
func (x *Index) OwnsRead(readIndex int) bool { return x.IsPart || x.Shard.OwnsIndex(readIndex) }

// IndexOptions select what BuildIndex accepts.
type IndexOptions struct {
	Shard  Shard
	IsPart bool
	// ValidateFault, if set, can refuse a fault event.
	ValidateFault func(fault *Fault, earlierEvents []Event) error
}

const (
	noVoyage = -1
	// The contract of a proof is a random one, so finding it takes five cache misses. The builder therefore collects
	// proofsPerRound proofs, and finds their contracts on all CPUs.
	proofsPerRound = 1 << 16
	proofsPerRange = 1 << 10
)

type carrierKey struct{ key, carrier string }

// pendingProof is a proof that has not been applied to its contract yet.
type pendingProof struct {
	carrierKey
	at Time
	// matchProofs sets hasContract, and also matchingContract if that has the proof's carrier.
	hasContract      bool
	matchingContract *Contract
}

type indexBuilder struct {
	*Index
	validateFault func(fault *Fault, earlierEvents []Event) error
	hasEvents     bool
	pendingProofs []pendingProof
	// earlyProofs and earlyCancels hold the first such events of contracts that have not occurred yet.
	earlyProofs  map[carrierKey]Time
	earlyCancels map[string]Time
	// voyages and arrivalTimes have the same indexes.
	voyages      compact.StringTable
	arrivalTimes compact.Vector[Time]
}

// BuildIndex scans source once. It refuses events that are out of order, repeated accounts, and an
// empty trace, which is what a failed generator leaves.
func BuildIndex(ctx context.Context, source Source, options IndexOptions) (*Index, error) {
	builder := indexBuilder{
		Index: &Index{Shard: options.Shard, IsPart: options.IsPart}, validateFault: options.ValidateFault,
		earlyProofs: map[carrierKey]Time{}, earlyCancels: map[string]Time{},
	}
	err := source(func(event *Event) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return builder.addEvent(event)
	})
	if err != nil {
		return nil, err
	}
	if !builder.hasEvents && len(builder.Balances) == 0 {
		return nil, errors.New("the trace is empty")
	}
	builder.matchProofs()
	for index := range builder.Contracts.Len() {
		if contract := builder.Contracts.Get(index); contract.voyage != noVoyage {
			if arrivalAt := *builder.arrivalTimes.Get(int(contract.voyage)); arrivalAt < contract.TriggerAt {
				contract.TriggerAt, contract.IsTriggeredByArrival = arrivalAt, true
			}
		}
	}
	return builder.Index, nil
}

func (b *indexBuilder) addEvent(event *Event) error {
	if event.Operation == OperationAccount {
		return b.addAccount(event)
	}
	if event.At < b.EndAt {
		return fmt.Errorf(`field "at_ms" is %v, before the previous event at %v; events must be sorted`, event.At, b.EndAt)
	}
	b.hasEvents, b.EndAt = true, event.At
	switch event.Operation {
	case OperationContract:
		b.addContract(event)
	case OperationProof:
		b.addProof(event)
	case OperationArrival:
		arrivalAt := b.arrivalTimes.Get(b.insertVoyage(event))
		*arrivalAt = min(*arrivalAt, event.At)
	case OperationCancel:
		b.addCancel(event)
	case OperationRead:
		b.Reads.Append(Read{At: event.At, Start: len(b.ReadAccounts), End: len(b.ReadAccounts) + len(event.Accounts)})
		for _, name := range event.Accounts {
			b.ReadAccounts = append(b.ReadAccounts, b.insertAccount(name))
		}
	case OperationFeed:
		b.FeedChanges = append(b.FeedChanges, *event)
	case OperationResize:
		b.Resizes = append(b.Resizes, *event)
	case OperationFault:
		b.Faults = append(b.Faults, *event)
		if b.validateFault != nil {
			return b.validateFault(event.Fault, b.Resizes)
		}
	}
	return nil
}

func (b *indexBuilder) addAccount(event *Event) error {
	if b.hasEvents {
		return fmt.Errorf("account %q follows an event; accounts must come first", event.Account)
	}
	if _, isNew := b.AccountNames.Insert(event.Account); !isNew {
		return fmt.Errorf("account %q is declared twice", event.Account)
	}
	b.Balances, b.IsContinuation = append(b.Balances, event.Balance), event.IsInherited
	return nil
}

func (b *indexBuilder) insertAccount(name string) int32 {
	index, isNew := b.AccountNames.Insert(name)
	if isNew {
		b.Balances = append(b.Balances, 0)
	}
	return int32(index)
}

func (b *indexBuilder) insertVoyage(event *Event) int {
	// The separator occurs in no valid UTF-8 text.
	index, isNew := b.voyages.Insert(event.Carrier + "\xff" + event.Voyage)
	if isNew {
		b.arrivalTimes.Append(Never)
	}
	return index
}

func (b *indexBuilder) addContract(event *Event) {
	shipper, carrier := b.insertAccount(event.Shipper), b.insertAccount(event.Carrier)
	if !b.Shard.OwnsKey(event.Contract) {
		return
	}
	if index, isNew := b.ContractIDs.Insert(event.Contract); !isNew {
		b.Contracts.Get(index).IsRepeated = true
		return
	}
	contract := Contract{
		At: event.At, Deadline: event.Deadline,
		TriggerAt: removeTime(b.earlyProofs, carrierKey{event.Contract, event.Carrier}),
		CancelAt:  removeTime(b.earlyCancels, event.Contract),
		Base:      event.Base, FuelLitres: event.FuelLitres, Escrow: event.Escrow,
		Shipper: shipper, Carrier: carrier, voyage: noVoyage,
	}
	if event.Voyage != "" {
		contract.voyage = int32(b.insertVoyage(event))
	}
	b.Contracts.Append(contract)
	if event.IsInherited {
		b.InheritedCount++
	}
}

func (b *indexBuilder) addProof(event *Event) {
	if !b.Shard.OwnsKey(event.Contract) {
		return
	}
	proof := pendingProof{carrierKey: carrierKey{event.Contract, event.Carrier}, at: event.At}
	b.pendingProofs = append(b.pendingProofs, proof)
	if len(b.pendingProofs) == proofsPerRound {
		b.matchProofs()
	}
}

// matchProofs applies the pending proofs. The delay changes nothing, because a proof has the same effect on the index
// whether it precedes or follows its contract.
func (b *indexBuilder) matchProofs() {
	parallel.VisitIndexes(len(b.pendingProofs), proofsPerRange, func(proofIndex int) {
		proof := &b.pendingProofs[proofIndex]
		if index, found := b.ContractIDs.Find(proof.key); found {
			proof.hasContract = true
			if contract := b.Contracts.Get(index); b.AccountNames.Get(int(contract.Carrier)) == proof.carrier {
				proof.matchingContract = contract
			}
		}
	})
	for _, proof := range b.pendingProofs {
		if contract := proof.matchingContract; contract != nil {
			contract.TriggerAt = min(contract.TriggerAt, proof.at)
		} else if !proof.hasContract {
			insertFirstTime(b.earlyProofs, proof.carrierKey, proof.at)
		}
	}
	b.pendingProofs = b.pendingProofs[:0]
}

func (b *indexBuilder) addCancel(event *Event) {
	if index, found := b.ContractIDs.Find(event.Contract); found {
		contract := b.Contracts.Get(index)
		contract.CancelAt, contract.IsCancelled = min(contract.CancelAt, event.At), true
	} else if b.Shard.OwnsKey(event.Contract) {
		insertFirstTime(b.earlyCancels, event.Contract, event.At)
	}
}

func insertFirstTime[K comparable](times map[K]Time, key K, at Time) {
	if _, found := times[key]; !found {
		times[key] = at
	}
}

// removeTime deletes key and returns its time, or Never.
func removeTime[K comparable](times map[K]Time, key K) Time {
	at, found := times[key]
	if !found {
		return Never
	}
	delete(times, key)
	return at
}
