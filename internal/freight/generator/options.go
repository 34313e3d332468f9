// Package generator produces seeded freight traces without holding them in memory.
package generator

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// Options describe a trace: a load phase, a pause, then a steady phase. Equal options give equal traces.
type Options struct {
	Seed uint64
	// Prefix starts every ID and account name, so that several traces can use one cluster.
	Prefix string
	// Rate is the number of contracts per second in the steady phase, which lasts for Duration.
	Rate     int
	Duration time.Duration
	// Suspended is the number of contracts that are loaded first. As many are suspended at the end.
	Suspended int
	// LoadRate is the number of contracts per second in the load phase. Zero selects twice Rate, and
	// at least 10,000.
	LoadRate           int
	Shippers, Carriers int
	// HasUniformAccounts draws shippers and carriers uniformly instead of by a Zipf distribution.
	HasUniformAccounts bool
	// HotReadRate is the number of further reads per second of the two hottest shippers and the two hottest carriers.
	HotReadRate int
	// DocumentBytes is the length of the text that each contract and each proof carries.
	DocumentBytes int
	// ProofDelay is the longest time from a new contract to the proof, arrival, cancel or deadline that it schedules.
	ProofDelay  time.Duration
	FeedLatency time.Duration
	Percents    Percents
	// WakeCount further contracts are loaded, and one arrival wakes them all at BurstAt.
	WakeCount int
	// ExpiryCount further contracts are loaded, and their deadlines all pass at BurstAt.
	ExpiryCount int
	// BurstAt counts from the start of the steady phase. Zero selects its middle.
	BurstAt time.Duration
	// SettlesSuspended gives every suspended contract its proof after the steady phase, at the rate of the load phase.
	SettlesSuspended bool
	// Events are fault, feed and resize events whose At counts from the start of the steady phase.
	Events []trace.Event
	// Shard selects one player's part of the contracts and reads. The other fields describe all parts together.
	Shard trace.Shard
}

// Percents are shares of the contracts in the steady phase.
type Percents struct {
	// A contract has at most one of these scenarios. Otherwise it replaces a random suspended contract, which gets
	// the proof.
	EarlyProof, Voyage, Cancel, Expiry float64
	// These are independent of the scenario and of each other.
	Duplicate, WrongCarrier, Repeat, InsufficientFunds, EscrowExceeded, Read float64
}

// NewOptions returns the standard profile. Benchmark results are comparable only while it stays the same.
func NewOptions() Options {
	return Options{
		Seed: 1, Rate: 1000, Duration: 10 * time.Second, Suspended: 3_000_000, Shippers: 900_000, Carriers: 100_000,
		ProofDelay: time.Second, FeedLatency: trace.DefaultFeedLatency.ToDuration(),
		Percents: Percents{
			EarlyProof: 2, Voyage: 5, Cancel: 0.5, Expiry: 0.5,
			Duplicate: 1, WrongCarrier: 1, Repeat: 0.5, InsufficientFunds: 0.2, EscrowExceeded: 0.2, Read: 0.5,
		},
	}
}

func (o *Options) getLoadRate() int {
	return cmp.Or(o.LoadRate, max(2*o.Rate, minimumLoadRate))
}

// GetLoadDuration returns the time from the start of the trace to the start of its steady phase.
func (o *Options) GetLoadDuration() time.Duration {
	count := o.Suspended + o.WakeCount + o.ExpiryCount
	if count == 0 {
		return 0
	}
	return (getOffset(count, o.getLoadRate()) + pauseAfterLoad).ToDuration().Truncate(time.Millisecond)
}

// GetLoadOptions returns the options of a trace that only loads the suspended contracts: at LoadRate or, if that is
// zero, as fast as the cluster accepts them.
func (o Options) GetLoadOptions() Options {
	o.LoadRate = cmp.Or(o.LoadRate, maxRate)
	o.Duration, o.WakeCount, o.ExpiryCount, o.Events = 0, 0, 0, nil
	return o
}

// PercentField describes one field of Percents.
type PercentField struct {
	Name, Description string
	Value             *float64
}

// ListFields returns every field with the name of its flag.
func (p *Percents) ListFields() []PercentField {
	return []PercentField{
		{"early-percent", "contracts whose proof precedes them", &p.EarlyProof},
		{"voyage-percent", "contracts that an arrival settles", &p.Voyage},
		{"cancel-percent", "contracts that are cancelled; in half of them a proof races the cancel", &p.Cancel},
		{"expiry-percent", "contracts with a short deadline; in half of them a proof races the deadline", &p.Expiry},
		{"duplicate-percent", "proofs and arrivals that are sent twice", &p.Duplicate},
		{"wrong-carrier-percent", "contracts that also get a proof from another carrier", &p.WrongCarrier},
		{"repeat-percent", "contracts whose ID is repeated with other terms", &p.Repeat},
		{"insufficient-funds-percent", "contracts whose shipper has a low balance", &p.InsufficientFunds},
		{"escrow-exceeded-percent", "contracts whose escrow covers only the lowest prices", &p.EscrowExceeded},
		{"read-percent", "contracts that are accompanied by a read", &p.Read},
	}
}

const (
	maxCount       = 1_000_000_000
	maxRate        = 10_000_000
	maxAccounts    = 10_000_000
	maxPrefixBytes = 64
	maxDuration    = 12 * time.Hour
)

// Validate checks the options. Its errors use the names of the command-line flags.
func (o *Options) Validate() error {
	p := &o.Percents
	problems := []error{
		checkRange("rate", o.Rate, 1, maxRate),
		checkRange("load-rate", o.LoadRate, 0, maxRate),
		checkRange("duration", o.Duration, 0, maxDuration),
		checkRange("suspended", o.Suspended, 0, maxCount),
		checkRange("shippers", o.Shippers, 1, maxAccounts),
		checkRange("carriers", o.Carriers, 2, maxAccounts),
		checkRange("hot-read-rate", o.HotReadRate, 0, maxRate),
		checkRange("document-bytes", o.DocumentBytes, 0, trace.MaxDocumentBytes),
		checkRange("proof-delay", o.ProofDelay, time.Millisecond, time.Hour),
		checkRange("feed-latency", o.FeedLatency, 0, time.Hour),
		checkRange("wake", o.WakeCount, 0, maxCount),
		checkRange("deadline-burst", o.ExpiryCount, 0, maxCount),
		checkRange("burst-at", o.BurstAt, 0, o.Duration),
	}
	for _, field := range p.ListFields() {
		problems = append(problems, checkRange(field.Name, *field.Value, 0, 100))
	}
	if sum := p.EarlyProof + p.Voyage + p.Cancel + p.Expiry; sum > 100 {
		problems = append(problems,
			fmt.Errorf("the early, voyage, cancel and expiry percents sum to %v; the limit is 100", sum))
	}
	if len(o.Prefix) > maxPrefixBytes {
		problems = append(problems, fmt.Errorf("--prefix has %d bytes; the limit is %d", len(o.Prefix), maxPrefixBytes))
	}
	return errors.Join(problems...)
}

func checkRange[T int | float64 | time.Duration](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("--%s is %v; expected %v to %v", name, value, minimum, maximum)
}
