package leader

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

func TestLastingScanOfFetchesLimitsStarts(t *testing.T) {
	fetches := stateview.BacklogSlice{Fetches: make([]stateview.Fetch, 10), NextNumber: 11}
	steps := stateview.BacklogSlice{Runnable: make([]uint64, 10), NextNumber: 11}
	for name, test := range map[string]struct {
		slice     stateview.BacklogSlice
		age       time.Duration
		busyCount int
		isRefused bool
	}{
		"busy group":    {fetches, backlogGracePeriod, wakeWindow - resumptionsPerTick, true},
		"idle group":    {fetches, backlogGracePeriod, 100, false},
		"recent scan":   {fetches, time.Second, wakeWindow, false},
		"scan of steps": {steps, time.Minute, wakeWindow, false},
		"finished scan": {stateview.BacklogSlice{Fetches: fetches.Fetches}, time.Minute, wakeWindow, false},
	} {
		r := newResumer(resumerConfig{
			getBusyCount: func() int { return test.busyCount }, startSlice: func(*stateview.BacklogSlice) {},
		})
		r.takeOverWork(&inheritedWork{firstSlice: test.slice}, time.Hour)
		refusal := newLoadMeter(loadConfig{}).checkGauges(1, r.getStartGauge(time.Hour+test.age))
		if (refusal != nil) != test.isRefused {
			t.Errorf("%s: the refusal is %v, expected one: %t", name, refusal, test.isRefused)
		}
	}
}
