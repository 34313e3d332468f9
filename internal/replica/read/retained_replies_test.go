package read

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
)

func TestDisconnectRepeatsALostReplyWithItsOriginalValues(t *testing.T) {
	f := newFixture(t)
	f.startRead(accounts, sampleDelay)
	f.groups[1].dropsReplies = true
	f.world.RunFor(5 * messageDelay)
	f.groups[0].commitChange(-5, 30)
	f.groups[1].commitChange(5, 30)
	f.groups[1].dropsReplies = false
	f.disconnectCount++
	f.coordinator.HandleDisconnect(1)
	f.expectSnapshot(20, 100, 100)
}

func TestRetainedRepliesAreBoundedAndRepeatedOncePerDisconnect(t *testing.T) {
	replies := retainedReplies{byID: map[uint64]*retainedReply{}}
	values := [][]byte{make([]byte, maxRetainedBytes/2)}
	replies.addReply(&peerpb.ReadReply{Id: 1, Clock: 20, Values: values}, 0, 0)
	replies.addReply(&peerpb.ReadReply{Id: 2, Clock: 20, Values: values}, 0, 0)
	for _, step := range []struct {
		name                string
		id, disconnectCount uint64
		timestamp           int64
		expectsReply        bool
	}{
		{"evicted", 1, 1, 20, false},
		{"no disconnect", 2, 0, 20, false},
		{"other timestamp", 2, 1, 21, false},
		{"first disconnect", 2, 1, 20, true},
		{"same disconnect", 2, 1, 20, false},
		{"second disconnect", 2, 2, 20, true},
	} {
		reply := replies.claimRetransmission(&peerpb.ReadRequest{Id: step.id, Timestamp: step.timestamp}, step.disconnectCount)
		if hasReply := reply != nil; hasReply != step.expectsReply {
			t.Errorf("%s: hasReply is %t, expected %t", step.name, hasReply, step.expectsReply)
		}
	}
	replies.evictReplies(sessionTimeout)
	if len(replies.byID) != 0 || replies.byteCount != 0 {
		t.Errorf("%d replies with %d bytes remain after sessionTimeout, expected none", len(replies.byID), replies.byteCount)
	}
}
