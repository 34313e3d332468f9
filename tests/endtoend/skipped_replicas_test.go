package endtoend

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

// waitForLeaderReport returns the report of group 0 once it has a leader and satisfies condition.
func (h *harness) waitForLeaderReport(observer platform.NodeID, condition func(*reprisev1.GroupReport) bool) *reprisev1.GroupReport {
	h.Helper()
	address := h.cluster.GetTopology().GetNode(observer).Client
	return h.waitForClusterStatus(address, "the leader's report is as expected", func(status *reprisev1.ClusterStatus) bool {
		return status.Groups[0].LeaderSlot != nil && condition(status.Groups[0])
	}).Groups[0]
}

// payWithDissenter returns the error code of a payment, and the status that observer gives directly afterwards.
func (h *harness) payWithDissenter(id string, dissenter, observer platform.NodeID) (code string, group *reprisev1.GroupReport) {
	h.Helper()
	h.startTransaction(id, "pay", newFaultyPayment(dissenter, "effect"))
	outcome, err := h.client.Wait(h.ctx, id)
	h.requireNoError(err)
	status, err := h.client.GetClusterStatus(h.ctx, h.cluster.GetTopology().GetNode(observer).Client)
	h.requireNoError(err)
	return outcome.ErrorCode, status.Groups[0]
}

// hasSameLeader reports whether after comes from the leader of before, which alone knows what it has skipped.
func hasSameLeader(before, after *reprisev1.GroupReport) bool {
	return after.LeaderSlot != nil && after.Term == before.Term
}

func TestStatusNamesReplicaThatCommitHasSkipped(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 1})
	h.depositFunds("alice", 1_000_000)
	for number, checkedCount := 0, 0; checkedCount < 4; number++ {
		paused, observer := platform.NodeID{Slot: number % platform.GroupSize}, platform.NodeID{Slot: (number + 1) % platform.GroupSize}
		before := h.waitForLeaderReport(observer, func(group *reprisev1.GroupReport) bool { return group.Replicas[paused.Slot].Skipped == nil })
		if int(*before.LeaderSlot) == paused.Slot {
			continue
		}
		h.requireNoError(h.cluster.Pause(paused))
		code, after := h.payWithDissenter(fmt.Sprint("payment-", number), paused, observer)
		h.requireNoError(h.cluster.Resume(paused))
		if !hasSameLeader(before, after) {
			continue
		}
		checkedCount++
		if skipped := after.Replicas[paused.Slot].Skipped; code != "" || skipped == nil {
			t.Fatalf("payment %d has the code %q and node %v is skipped as %v, expected a commit that skips it", number, code, paused, skipped)
		}
	}
}

func TestReplicaThatRestartsFarAwayIsAwaited(t *testing.T) {
	t.Parallel()
	const delay = 200 * time.Millisecond
	// The cluster reads these at each start of a node.
	arguments := []string{"--inject-round-trip", "0s"}
	h := startCluster(t, localcluster.Config{GroupCount: 1, NodeArguments: arguments})
	h.depositFunds("alice", 1_000_000)
	observer, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	distant := h.cluster.GetRunningFollowers(observer)[0]
	h.requireNoError(h.cluster.Kill(distant))
	h.waitForLeaderReport(observer, func(group *reprisev1.GroupReport) bool {
		return group.Replicas[distant.Slot].Skipped.GetReason() == reprisev1.SkipReason_SKIP_REASON_DOWN
	})
	arguments[1] = (2 * delay).String()
	h.requireNoError(h.cluster.Restart(distant))

	for number := 0; ; number++ {
		before := h.waitForLeaderReport(observer, func(group *reprisev1.GroupReport) bool { return group.Replicas[distant.Slot].Skipped == nil })
		code, after := h.payWithDissenter(fmt.Sprint("payment-", number), distant, observer)
		if code == "replay_mismatch" {
			return
		}
		// The node may be slow while it catches up or the host stalls, but the leader must have allowed for its distance.
		skipped := after.Replicas[distant.Slot].Skipped
		_, text, _ := strings.Cut(skipped.GetDetail(), "at a round trip of ")
		roundTrip, _ := time.ParseDuration(text) // It stays zero if the status does not name the node.
		isSlow := skipped == nil || skipped.Reason == reprisev1.SkipReason_SKIP_REASON_SLOW
		if hasSameLeader(before, after) && isSlow && roundTrip < delay {
			t.Fatalf("payment %d has the code %q, and the node with a delay of %v is skipped as %v", number, code, delay, skipped)
		}
		t.Logf("payment %d was decided without the node, which is skipped as %v", number, skipped)
	}
}
