package routing

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// stalledNode never answers a write, and sends only the first batch of each stream.
type stalledNode struct {
	Node
	answersProbes bool
}

func (n stalledNode) GetNodeStatus(ctx context.Context) (*reprisev1.NodeStatus, error) {
	if n.answersProbes {
		return &reprisev1.NodeStatus{Serving: true}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (stalledNode) SubmitWrites(ctx context.Context, _ []request.Write) ([]request.WriteResult, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (stalledNode) StreamOutcomes(ctx context.Context, request *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error) error {
	if err := send(&reprisev1.OutcomeBatch{Cursor: request.Cursor + 1}); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// runWithNode runs test in virtual time, with a router for a cluster that consists of node.
func runWithNode(t *testing.T, node Node, test func(*testing.T, *Router)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, New(Config{Local: node, Topology: &reprisev1.Topology{Groups: []*reprisev1.GroupAddresses{{Addresses: []string{"unused"}}}}}))
		time.Sleep(2 * probeTimeout) // The watchdog stops.
	})
}

func requireElapsed(t *testing.T, startTime time.Time, expected time.Duration) {
	t.Helper()
	if actual := time.Since(startTime); actual < expected || actual > expected+watchdogInterval {
		t.Errorf("took %v; expected %v", actual, expected)
	}
}

func TestUnansweredAttemptEndsAsUnknown(t *testing.T) {
	for answersProbes, expected := range map[bool]time.Duration{true: 10 * time.Second, false: 1700 * time.Millisecond} {
		runWithNode(t, stalledNode{answersProbes: answersProbes}, func(t *testing.T, router *Router) {
			startTime := time.Now()
			results := router.SubmitOnce(t.Context(), 0, []request.Write{{Kind: request.Cancellation, ID: "c"}})
			requireElapsed(t, startTime, expected)
			if results[0].Error.GetCode() != request.OutcomeUnknown {
				t.Errorf("got %v", results[0])
			}
		})
	}
}

func TestHeartbeatTimeoutExcludesTheConsumersTime(t *testing.T) {
	runWithNode(t, stalledNode{answersProbes: true}, func(t *testing.T, router *Router) {
		startTime, errStop := time.Now(), errors.New("stop")
		var cursors []uint64
		err := router.StreamOutcomes(t.Context(), &reprisev1.StreamOutcomesRequest{Cursor: 7}, func(batch *reprisev1.OutcomeBatch) error {
			cursors = append(cursors, batch.Cursor)
			if len(cursors) == 2 {
				return errStop
			}
			time.Sleep(time.Minute)
			return nil
		})
		requireElapsed(t, startTime, time.Minute+heartbeatTimeout)
		if err != errStop || !slices.Equal(cursors, []uint64{8, 9}) {
			t.Errorf("got cursors %v and %v", cursors, err)
		}
	})
}

func TestStaleHintsCannotHideANode(t *testing.T) {
	members := &group{watchdogs: make([]*watchdog, 5)}
	const leaderSlot = 3
	for range 10 { // Slot 0 is down, and every follower names it as the leader.
		if slot := members.getLeaderSlot(); slot != leaderSlot {
			members.recordFailure(slot, &reprisev1.Error{LeaderSlot: new(uint32(0))})
		}
	}
	if slot := members.getLeaderSlot(); slot != leaderSlot {
		t.Errorf("got slot %d", slot)
	}
}
