package replica

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

const (
	// The sampling period is chosen so that one samplingWindow has between these numbers of sampled resumptions.
	samplingWindow       = time.Second
	minWindowSampleCount = 256
	maxWindowSampleCount = 1024
	// generationCapacity makes a resumption time last for at least 16 s.
	generationCapacity = 16 * maxWindowSampleCount
)

// latencySampler remembers when a sample of the transactions was last resumed. The sample consists of the
// transactions whose ID has a hash with no bit of mask, so the others cost one hash and no memory access. At a low
// rate it includes all. The zero value is empty.
//
// Invariant: the stored time of a transaction that is in the sample is that of its last resumption.
type latencySampler struct {
	mask uint64
	// current and previous map hashes to resumption times, and current takes precedence. When it is full it replaces
	// previous, which forgets the transactions that stay suspended.
	current, previous map[uint64]time.Duration

	windowStartTime       time.Duration
	windowResumptionCount uint64
}

// computeSampleHash drops the bits that select the home group, because they are not uniform among one group's IDs.
func computeSampleHash(id string) uint64 { return xxh3.HashString(id) / keyspace.ShardCount }

// getPeriod returns the number of transactions that each sampled one stands for.
func (s *latencySampler) getPeriod() uint64 { return s.mask + 1 }

// adaptPeriod precedes resumptionCount calls of recordResumption.
func (s *latencySampler) adaptPeriod(now time.Duration, resumptionCount int) {
	if now-s.windowStartTime >= samplingWindow {
		for s.mask > 0 && s.windowResumptionCount/s.getPeriod() < minWindowSampleCount {
			// A transaction that returns to the sample may have been resumed meanwhile.
			s.mask, s.current, s.previous = s.mask>>1, nil, nil
		}
		s.windowStartTime, s.windowResumptionCount = now, 0
	}
	s.windowResumptionCount += uint64(resumptionCount)
	for s.windowResumptionCount/s.getPeriod() > maxWindowSampleCount {
		s.mask = s.mask<<1 | 1
	}
}

func (s *latencySampler) recordResumption(hash uint64, resumptionTime time.Duration) {
	if hash&s.mask != 0 {
		return
	}
	if len(s.current) >= generationCapacity {
		clear(s.previous)
		s.current, s.previous = s.previous, s.current
	}
	if s.current == nil {
		s.current = map[uint64]time.Duration{}
	}
	s.current[hash] = resumptionTime
}

// takeResumptionTime is called once for a transaction, at its outcome.
func (s *latencySampler) takeResumptionTime(hash uint64) (resumptionTime time.Duration, isSampled bool) {
	if hash&s.mask != 0 {
		return 0, false
	}
	resumptionTime, isSampled = s.current[hash]
	if isSampled {
		delete(s.current, hash)
	} else {
		resumptionTime, isSampled = s.previous[hash]
	}
	return resumptionTime, isSampled
}
