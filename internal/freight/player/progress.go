package player

import (
	"sync"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// maxProgressLatencies bounds the latencies that are kept between two calls of TakeProgress.
const maxProgressLatencies = 1 << 20

// Progress counts contracts since the start of Play.
type Progress struct {
	StartedCount, CommittedCount, AbortedCount int
	// Latencies are those of the commits since the previous Progress.
	Latencies []trace.Time
}

type progressTracker struct {
	startedCount atomic.Int64
	// maxSendDelay is a trace.Time, which only the sender writes.
	maxSendDelay atomic.Int64
	mutex        sync.Mutex
	current      Progress
}

func (p *progressTracker) addOutcomes(commitLatencies []trace.Time, abortedCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current.CommittedCount += len(commitLatencies)
	p.current.AbortedCount += abortedCount
	if len(p.current.Latencies) < maxProgressLatencies {
		p.current.Latencies = append(p.current.Latencies, commitLatencies...)
	}
}

// GetMaxSendDelay returns the longest time by which an event of an open loop was late. It may be called during Play.
func (p *Player) GetMaxSendDelay() trace.Time { return trace.Time(p.progress.maxSendDelay.Load()) }

// TakeProgress returns the progress and starts a new list of latencies. It may be called during Play.
func (p *Player) TakeProgress() Progress {
	p.progress.mutex.Lock()
	defer p.progress.mutex.Unlock()
	result := p.progress.current
	result.StartedCount, p.progress.current.Latencies = int(p.progress.startedCount.Load()), nil
	return result
}
