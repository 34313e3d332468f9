package transfer

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestDownloadIsPacedOnFastNetwork(t *testing.T) {
	const fileBytes = 48 << 20
	f := newFixture(t, 1)
	f.world.SetNetworkConditions(simulation.NetworkConditions{MinDelay: time.Microsecond, MaxDelay: time.Microsecond})
	f.world.SetTiming(simulation.Timing{})
	expected := f.addFile("large", fileBytes)
	startTime := f.world.Now()
	testkit.RequireNoError(t, f.waitForResult(f.startDownload("large", "/large")))
	f.requireFile("/large", expected)
	// Requests may be one tick ahead of the rate, and the last ones wait for a tick.
	pacedDuration := fileBytes * time.Second / maxBytesPerSecond
	if elapsed := f.world.Now() - startTime; (elapsed - pacedDuration).Abs() > 2*tickInterval {
		t.Errorf("%d bytes took %v, expected %v", fileBytes, elapsed, pacedDuration)
	}
}
