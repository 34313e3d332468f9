package scheduler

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
		"busy group":    {fetches, backlogGracePeriod, WakeWindow - resumptionsPerTick, true},
		"idle group":    {fetches, backlogGracePeriod, 100, false},
		"recent scan":   {fetches, time.Second, WakeWindow, false},
		"scan of steps": {steps, time.Minute, WakeWindow, false},
		"finished scan": {stateview.BacklogSlice{Fetches: fetches.Fetches}, time.Minute, WakeWindow, false},
	} {
		r := NewResumer(ResumerConfig{
			GetBusyCount: func() int { return test.busyCount }, StartSlice: func(*stateview.BacklogSlice) {},
		})
		r.TakeOverWork(&InheritedWork{firstSlice: test.slice}, time.Hour)
		value, limit := r.GetStartGauge(time.Hour + test.age)
		if (value >= limit) != test.isRefused {
			t.Errorf("%s: the gauge is %d of %d, expected a refusal: %t", name, value, limit, test.isRefused)
		}
	}
}
