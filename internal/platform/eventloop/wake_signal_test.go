package eventloop

import (
	"runtime"
	"sync"
	"testing"
)

// A lost signal makes the test hang. The collections need every waiting thread to have released its P.
func TestWakeSignalPassesEachTurn(t *testing.T) {
	const turnCount = 2000
	request, response, completedCount := newWakeSignal(), newWakeSignal(), 0
	var responder sync.WaitGroup
	defer responder.Wait()
	responder.Go(func() {
		for range turnCount {
			request.waitForSignal()
			completedCount++
			response.sendSignal()
		}
	})
	for turn := 1; turn <= turnCount; turn++ {
		if turn%500 == 0 {
			runtime.GC()
		}
		request.sendSignal()
		response.waitForSignal()
		if completedCount != turn {
			t.Errorf("%d turns are complete, expected %d", completedCount, turn)
		}
	}
}
