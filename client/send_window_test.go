package client

import (
	"testing"
	"time"
)

func TestSendWindowConvergesToTheBandwidth(t *testing.T) {
	const attemptTimeout = 10 * time.Second
	window, now := sendWindow{limitBytes: maxWindowBytes}, time.Now()
	for _, bytesPerSecond := range []int{2_500_000, 20_000, 1_000_000_000} {
		for round := range 20 {
			byteCount, startTime := window.getFreeBytes(), now
			duration := time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
			if round >= 5 && duration > attemptTimeout {
				t.Fatalf("at %d bytes/s, round %d takes %v", bytesPerSecond, round, duration)
			}
			now = now.Add(min(duration, attemptTimeout))
			window.addBatch(byteCount)
			window.removeBatch(byteCount/2, startTime, now, duration <= attemptTimeout)
			window.removeBatch(byteCount-byteCount/2, startTime, now, duration <= attemptTimeout)
		}
	}
	if window.getFreeBytes() != maxWindowBytes {
		t.Errorf("the window has %d bytes on a fast link, expected %d", window.getFreeBytes(), maxWindowBytes)
	}
}

func TestSendWindowShrinksWhenProbesTimeOut(t *testing.T) {
	const probeFailureDelay, bytesPerSecond = 1700 * time.Millisecond, 500_000
	window, now, answeredCount := sendWindow{limitBytes: maxWindowBytes}, time.Now(), 0
	for range 20 {
		byteCount, startTime := window.getFreeBytes(), now
		duration := time.Duration(byteCount) * time.Second / bytesPerSecond
		now = now.Add(min(duration, probeFailureDelay))
		window.addBatch(byteCount)
		window.removeBatch(byteCount, startTime, now, duration < probeFailureDelay)
		if duration < probeFailureDelay {
			answeredCount++
		}
	}
	if answeredCount < 10 {
		t.Errorf("%d of 20 batches are answered, expected at least 10", answeredCount)
	}
}
