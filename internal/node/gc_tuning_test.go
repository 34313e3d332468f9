package node

import (
	"testing"
	"time"
)

func TestGarbageAllowanceOutlastsAPauseButNotIdleness(t *testing.T) {
	garbageBytes := computeGarbageBytes(0, 1<<30)
	if garbageBytes != maxGarbageBytes {
		t.Fatalf("the allowance after a burst is %d, expected maxGarbageBytes", garbageBytes)
	}
	for idleTime := tuneInterval; idleTime <= time.Minute; idleTime += tuneInterval {
		garbageBytes = computeGarbageBytes(garbageBytes, 0)
		if idleTime == 2*time.Second && garbageBytes < maxGarbageBytes*9/10 {
			t.Errorf("the allowance after %v is %d, expected at least 90%% of maxGarbageBytes", idleTime, garbageBytes)
		}
	}
	if garbageBytes != minGarbageBytes {
		t.Errorf("the allowance after an idle minute is %d, expected minGarbageBytes", garbageBytes)
	}
}
