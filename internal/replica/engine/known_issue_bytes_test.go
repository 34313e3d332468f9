package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// checkByteLimit returns nil unless byteCount exceeds maxEntryOutputBytes.
func checkByteLimit(description string, byteCount int) error {
	if byteCount <= maxEntryOutputBytes {
		return nil
	}
	return fmt.Errorf("%s %d bytes, expected at most %d", description, byteCount, maxEntryOutputBytes)
}

func TestKnownIssueMoveExportsALargeShardInOneEntry(t *testing.T) {
	c := newCluster(t, 2)
	address := keyspace.NewAddress(keyspace.Channel, "name", c.findKey("key", 0))
	for range 600 {
		c.next[0].Messages = append(c.next[0].Messages, &enginepb.Message{
			Content: &enginepb.MessageContent{Address: address, Payload: largeValue}, Digest: make([]byte, 16),
		})
		c.runRound()
	}
	outboxBytes := 0
	c.observeResult = func(*Result) { outboxBytes = max(outboxBytes, c.states[0].GetUsage().OutboxBytes) }
	c.requestMoves(map[int]int{keyspace.GetShard(address): 1})
	for c.runRound(); c.hasUnfinishedMove(); c.runRound() {
		c.time += time.Millisecond.Microseconds()
	}
	testkit.ExpectFailure(t, checkByteLimit("the source has an outbox of", outboxBytes))
}

func TestKnownIssueResumptionOfARestoreLoadsEveryNewCutoff(t *testing.T) {
	c := newCluster(t, 1)
	c.runRound()
	state := c.states[0]
	state.MarkRestored(RestoreOptions{BackupID: "backup", BackupTime: c.time})
	sleep := &programpb.Operation{Kind: progress.OperationSelect, TimeoutTime: c.time + time.Hour.Microseconds()}
	step := &enginepb.Step{Progress: wire.Encode(&programpb.Step{Operations: []*programpb.Operation{sleep}})}
	for index := range largeRowCount {
		c.next[0].Starts = []*enginepb.Start{{Id: fmt.Sprint(index), Deployment: 1, Input: make([]byte, largeRowBytes), Step: step}}
		c.runRound()
	}
	modifiedCount := 0
	getTransactions(state).BeforeModify = func(uint64) { modifiedCount++ }
	c.next[0].RestoreUpdates = []*enginepb.RestoreUpdate{{ResumesTimers: true}}
	c.runRound()
	testkit.ExpectFailure(t, checkByteLimit("one entry has loaded", modifiedCount*largeRowBytes))
}

func TestKnownIssueEachExtensionOfADeadlineEnlargesTheRow(t *testing.T) {
	c := newCluster(t, 1)
	c.next[0].Starts = []*enginepb.Start{newSuspendingStart("id", keyspace.NewAddress(keyspace.Channel, "name", "key"), nil)}
	c.next[0].Starts[0].Duration = time.Hour.Microseconds()
	deadline := c.time + 2*time.Hour.Microseconds()
	extendAndMeasure := func() int {
		for range 2 * limits.MaxInterventions {
			deadline += second
			c.next[0].DeadlineChanges = append(c.next[0].DeadlineChanges, &enginepb.DeadlineChange{TransactionId: "id", Deadline: deadline})
		}
		c.runRound()
		c.states[0].registry.FlushRecords()
		return getTransactions(c.states[0]).GetLiveByteCount()
	}
	var violation error
	if earlierBytes, laterBytes := extendAndMeasure(), extendAndMeasure(); laterBytes > earlierBytes+1000 {
		violation = fmt.Errorf("the row has grown from %d to %d bytes, expected no growth", earlierBytes, laterBytes)
	}
	testkit.ExpectFailure(t, violation)
}
