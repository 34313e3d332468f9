package leader

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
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

func TestKnownIssueFullBufferIgnoresWaiterOfOtherGroup(t *testing.T) {
	limits := NewMemoryLimits(512 << 20)
	overload := measureMemoryLoad(limits, engine.Usage{MessageBytes: resumptionFactor * limits.messageBytes}, 0)
	var violation error
	// The owner of a topic key knows a waiter of another group only as a subscription, without its filter.
	if err := overload.checkMessage(messageUsage{subscribedGroups: []int{1}}); err != nil {
		violation = fmt.Errorf("a publication for a waiter of group 1 is refused: %v", err)
	}
	testkit.ExpectFailure(t, violation)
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
