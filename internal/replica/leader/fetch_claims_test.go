package leader

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

func TestClaimWindowCoversOneLogRound(t *testing.T) {
	const claimDuration = 10 * time.Millisecond
	for attemptDuration, expected := range map[time.Duration]int{
		0: 0, time.Second: 0, 4 * claimDuration: 16, claimDuration / 10: 64,
	} {
		var window claimWindow
		window.recordClaim(claimDuration)
		window.recordAttempt(attemptDuration)
		if size := window.getSize(&platform.Endpoint{MaxConcurrency: 64}); size != expected {
			t.Errorf("attempts of %v: the size is %d, expected %d", attemptDuration, size, expected)
		}
	}
}
