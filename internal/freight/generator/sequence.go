package generator

import (
	"sync"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// Sequence generates traces that share their accounts and suspended contracts: each inherits what the previous one
// left. Their options must have the same Seed, Prefix, Shard, accounts and DocumentBytes. The zero value inherits nothing.
//
// The line of an inherited account has its first balance, because the present one depends on the feed's prices.
type Sequence struct {
	// end is the checkpoint after the latest trace, or nil.
	end *checkpoint
}

// checkpoint is the state between two traces.
type checkpoint struct {
	// serial is the last serial number of a contract, message or voyage.
	serial uint64
	// suspended holds the serial numbers of the contracts that have no proof yet.
	suspended []uint64
	// traceCount counts the earlier traces.
	traceCount int
}

// NewSource returns the next trace. The previous source must have run to its end once. options must be valid, and its
// Suspended contracts join the inherited ones.
func (s *Sequence) NewSource(options Options) trace.Source {
	// The serial numbers of two players never meet, so their IDs, terms and random choices differ.
	const playerSerialBits = 48
	start, end := checkpoint{serial: uint64(options.Shard.Index) << playerSerialBits}, checkpoint{}
	if s.end != nil {
		start = *s.end
		start.traceCount++
	}
	s.end = &end
	var firstCompletion sync.Once
	return trace.ReadAhead(func(consume func(*trace.Event) error) error {
		g := newGenerator(options, start, consume)
		err := g.generateTrace()
		if err == nil {
			firstCompletion.Do(func() { end = g.checkpoint })
		}
		return err
	})
}
