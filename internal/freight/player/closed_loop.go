package player

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// maxUnansweredWrites bounds the memory of an open loop.
const maxUnansweredWrites = 1 << 22

// newSaturationTest returns a function that reports whether the events at a time have to wait for answers.
func (p *Player) newSaturationTest() func(at trace.Time) bool {
	countUnanswered := func() int { return int(p.sentCount.Load() - p.answeredCount.Load()) }
	if p.MaxOutstanding == 0 {
		return func(trace.Time) bool { return countUnanswered() >= maxUnansweredWrites }
	}
	var readyTimes []trace.Time
	for contractIndex := range p.Index.Contracts.Len() {
		if readyAt := p.Index.Contracts.Get(contractIndex).GetReadyAt(); readyAt != trace.Never {
			readyTimes = append(readyTimes, readyAt)
		}
	}
	slices.Sort(readyTimes)
	return func(at trace.Time) bool {
		readyCount, _ := slices.BinarySearch(readyTimes, at)
		return countUnanswered()+readyCount-int(p.finishedReadyCount.Load()) >= p.MaxOutstanding
	}
}
