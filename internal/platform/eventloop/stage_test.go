package eventloop

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

func TestPostToKeepsOrderOfEachPairOfStages(t *testing.T) {
	const callbackCount = 20_000
	state := New()
	log, scheduling := state.GetStage(platform.StageLog), state.GetStage(platform.StageScheduling)
	expectedIndex := 0
	receiveIndex := func(index int) {
		if index != expectedIndex {
			t.Errorf("callback %d ran, expected %d", index, expectedIndex)
		}
		expectedIndex++
		if expectedIndex == callbackCount {
			scheduling.Restart(errFinished)
		}
	}
	go func() {
		for index := range callbackCount {
			forwardIndex := func() { state.PostTo(platform.StageScheduling, func() { receiveIndex(index) }) }
			log.Dispatch(func() { log.PostTo(platform.StageState, forwardIndex) })
		}
	}()
	runUntilFinished(t, state, nil)
}

func TestBlockedStateStageDelaysNeitherLogStageNorItsDispatcher(t *testing.T) {
	state := New()
	log := state.GetStage(platform.StageLog)
	blocked, unblock := make(chan struct{}), make(chan struct{})
	blockState := func() {
		close(blocked)
		<-unblock
		state.Restart(errFinished)
	}
	time.AfterFunc(10*time.Millisecond, func() {
		log.Dispatch(func() { log.PostTo(platform.StageState, blockState) })
		<-blocked
		log.Dispatch(func() {
			log.After(time.Millisecond, func() {
				log.Submit(platform.QueueLog, func() func() { return func() { close(unblock) } })
			})
		})
	})
	runUntilFinished(t, state, nil)
}

func TestFlushOutputReleasesPostsDuringCallback(t *testing.T) {
	state := New()
	state.Post(func() {
		received := make(chan struct{})
		state.PostTo(platform.StageScheduling, func() { close(received) })
		state.FlushOutput()
		<-received
		state.PostTo(platform.StageScheduling, func() { t.Error("a post of the batch that called Restart ran") })
		state.Restart(errFinished)
		state.FlushOutput()
	})
	runUntilFinished(t, state, nil)
}
