package read

import (
	"math"
	"sync"
	"time"
)

// clockSampleWindow is the least time for which a FastestClock keeps a sample. It keeps none for twice as long.
const clockSampleWindow = 10 * time.Second

// FastestClock extrapolates the highest of the clocks of which it has recent samples. A commit raises the logged clock of each group
// that it reaches, so under load all follow the fastest leader. A read below that time needs further passes.
//
// Only latency depends on it. It is safe for concurrent use by loops with the same origin of Now, and its zero value has no samples.
type FastestClock struct {
	mutex sync.Mutex
	// windows has the present window and the previous one, at the parity of their numbers.
	windows [2]clockWindow
}

type clockWindow struct {
	// number counts from 1.
	number int64
	// maxOffset is the highest difference of a sample and the monotonic time of its arrival, in microseconds.
	maxOffset int64
}

func getWindowNumber(now time.Duration) int64 { return int64(now/clockSampleWindow) + 1 }

// ObserveTime adds a sample, in microseconds since the Unix epoch, unless it is zero. now is the monotonic time.
func (c *FastestClock) ObserveTime(sample int64, now time.Duration) {
	if sample == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	number, offset := getWindowNumber(now), sample-now.Microseconds()
	if window := &c.windows[number%2]; window.number != number || offset > window.maxOffset {
		*window = clockWindow{number, offset}
	}
}

// estimateTime returns math.MinInt64 if there is no recent sample.
func (c *FastestClock) estimateTime(now time.Duration) int64 {
	estimate := int64(math.MinInt64)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, window := range c.windows {
		if window.number > 0 && window.number >= getWindowNumber(now)-1 {
			estimate = max(estimate, window.maxOffset+now.Microseconds())
		}
	}
	return estimate
}
