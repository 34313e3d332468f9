package groupclock

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

type fixedLoop struct {
	platform.Loop
	wallTime time.Time
}

func (l fixedLoop) Now() time.Duration  { return time.Second }
func (l fixedLoop) WallTime() time.Time { return l.wallTime }

// TestTimeAfterOutage tries every combination of three to five running nodes with up to two wrong clocks.
func TestTimeAfterOutage(t *testing.T) {
	const downtime = 10 * time.Minute
	trueTime := time.Unix(1_800_000_000, 0)
	var tryOffsets func(offsets []time.Duration, wrongCount int)
	tryOffsets = func(offsets []time.Duration, wrongCount int) {
		if len(offsets) >= platform.Majority {
			clock := New(fixedLoop{wallTime: trueTime.Add(offsets[0])})
			clock.ObserveEntry(trueTime.Add(-downtime).UnixMicro())
			for slot, offset := range offsets[1:] {
				clock.ReceiveStatus(slot, &peerpb.Status{WallTime: trueTime.Add(offset).UnixMicro(), EchoedMonotonicTime: int64(clock.origin + time.Second)})
			}
			if deviation := time.UnixMicro(clock.GetTime()).Sub(trueTime); deviation != 0 {
				t.Errorf("with the clock offsets %v the group time is off by %v", offsets, deviation)
			}
		}
		if len(offsets) < platform.GroupSize {
			tryOffsets(append(offsets, 0), wrongCount)
		}
		if len(offsets) < platform.GroupSize && wrongCount < 2 {
			tryOffsets(append(offsets, 3*time.Hour), wrongCount+1)
			tryOffsets(append(offsets, -3*time.Hour), wrongCount+1)
		}
	}
	tryOffsets(nil, 0)
}
