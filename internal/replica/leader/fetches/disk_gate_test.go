package fetches

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/replica/engine"
)

func TestPriorityOfAFetchFollowsItsRowAndTheRepliesOfItsEndpoint(t *testing.T) {
	queue := &endpointQueue{}
	for _, test := range []struct {
		replyBytes         int
		followsSmallInput  bool
		rowBytes, expected int
	}{
		{100, false, 300, 0},
		{100, true, 300, engine.EndPriority},
		{100, false, 60_200, engine.GetRecordPriority(60_200)},
		{45_000, true, 300, 0},
		{45_000, true, 45_000, engine.GetRecordPriority(45_000)},
	} {
		queue.recordReply(test.replyBytes)
		queue.recordReply(test.replyBytes)
		job := Job{queue: queue}
		job.FollowsSmallInput, job.Transaction.RowBytes = test.followsSmallInput, test.rowBytes
		if priority := job.getPriority(); priority != test.expected {
			t.Errorf("the priority with %+v is %d", test, priority)
		}
	}
}
