package leader

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/replica/engine"
)

func TestSubscribedPublisherLeavesBufferCapacityForOtherSenders(t *testing.T) {
	limits, publisher := NewMemoryLimits(512<<20), messageUsage{subscribedGroups: []int{1}}
	var overload overloadStatus
	for overload.checkMessage(publisher) == nil {
		publisher.senderBytes += 60_000
		overload = measureMemoryLoad(limits, engine.Usage{MessageBytes: publisher.senderBytes}, 0)
	}
	for _, other := range []messageUsage{{}, {subscribedGroups: []int{1}}} {
		if err := overload.checkMessage(other); err != nil {
			t.Errorf("a message of another sender with %+v is refused: %v", other, err)
		}
	}
}

// A publication needs buffer space for its TTL, also if a waiter of another group matches it.
func TestFullBufferRefusesASubscribedPublicationUntilItHasSpace(t *testing.T) {
	limits, publisher := NewMemoryLimits(512<<20), messageUsage{subscribedGroups: []int{1}}
	fullBytes := resumptionFactor * limits.messageBytes
	for byteCount, isRefused := range map[int]bool{fullBytes: true, fullBytes - 1: false} {
		overload := measureMemoryLoad(limits, engine.Usage{MessageBytes: byteCount}, 0)
		if err := overload.checkMessage(publisher); (err != nil) != isRefused {
			t.Errorf("with %d buffered bytes the result is %v, expected isRefused=%t", byteCount, err, isRefused)
		}
	}
}

func TestUnmatchedPublicationsOfOneSenderRefuseNoStart(t *testing.T) {
	limits := NewMemoryLimits(512 << 20)
	publisher := messageUsage{subscribedGroups: []int{1}}
	var overload overloadStatus
	for overload.start == nil && overload.checkMessage(publisher) == nil {
		publisher.senderBytes += 60_000
		usage := engine.Usage{MessageBytes: publisher.senderBytes, RecordBytes: publisher.senderBytes}
		overload = measureMemoryLoad(limits, usage, 0)
	}
	if overload.start != nil {
		t.Errorf("a start is refused after %d bytes from one sender: %v", publisher.senderBytes, overload.start)
	}
}
