package generator

import "github.com/gendry-freight/reprise/internal/freight/trace"

// Sequence generates traces that share their accounts and suspended contracts: each inherits what the previous one
// left. Their options must have the same Seed, Prefix, accounts and DocumentBytes. The zero value inherits nothing.
type Sequence struct {
	start, end checkpoint
}

// checkpoint is the state between two traces.
type checkpoint struct {
	// serial is the last serial number of a contract, message or voyage.
	serial uint64
	// suspended holds the serial numbers of the contracts that have no proof yet.
	suspended []uint64
	// balances has the order of the account events. It is nil before the first trace.
	balances []int64
}

// NewSource returns the next trace. options must be valid, and its Suspended contracts join the inherited ones.
// Calls of the source must not overlap.
func (s *Sequence) NewSource(options Options) trace.Source {
	start := s.start
	return trace.ReadAhead(func(consume func(*trace.Event) error) error {
		g := newGenerator(options, start, consume)
		err := g.generateTrace()
		if err == nil {
			s.end = g.checkpoint
		}
		return err
	})
}

// FinishTrace makes later sources continue the latest one, which must have run to its end. finalBalances has the
// order of its account events.
func (s *Sequence) FinishTrace(finalBalances []int64) {
	s.start = s.end
	s.start.balances = finalBalances
}
