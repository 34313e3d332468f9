package endtoend

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

var accounts = []string{"alice", "bob"}

// startReplayCluster makes the leader wait for every replica, however busy the machine is.
func startReplayCluster(t *testing.T, groupCount int) *harness {
	h := startCluster(t, localcluster.Config{GroupCount: groupCount, Settings: topology.Settings{AttestationTimeout: topology.Duration(time.Minute)}})
	h.depositFunds("alice", 1000)
	return h
}

func newFaultyPayment(node platform.NodeID, fault string) payment {
	return payment{From: "alice", To: "bob", Amount: 100, Fault: fault, FaultyNode: fmt.Sprintf("/node-%d-%d/", node.Group, node.Slot)}
}

func TestDifferingReplayIsRefusedAndChangesNoBalance(t *testing.T) {
	h := startReplayCluster(t, 2)
	for i, test := range []struct {
		fault, expectedText string
		onLeader            bool
	}{
		{"effect", "other effects", false},
		{"request", "choice 0", false},
		{"effect", "other effects", true},
		{"request", "choice 0", true},
	} {
		id := fmt.Sprint("payment-", i)
		faulty, err := h.cluster.FindLeader(h.ctx, h.client.GetHomeGroup(id))
		h.requireNoError(err)
		if !test.onLeader {
			faulty = h.cluster.GetRunningFollowers(faulty)[0]
		}
		h.startTransaction(id, "pay", newFaultyPayment(faulty, test.fault))
		message := h.requireOutcome(id, "replay_mismatch").ErrorMessage
		if !strings.Contains(message, faulty.String()) || !strings.Contains(message, test.expectedText) {
			t.Errorf("%s: message %q does not name replica %v and %q", id, message, faulty, test.expectedText)
		}
		h.requireBalances(accounts, 1000, 0)
	}

	// Every reservation was released, and all five replicas attest an ordinary payment.
	h.startTransaction("whole-balance", "pay", payment{From: "alice", To: "bob", Amount: 1000})
	h.requireOutcome("whole-balance", "")
	h.requireBalances(accounts, 0, 1000)
	audited, err := h.client.LookupWithAudit(h.ctx, "whole-balance")
	h.requireNoError(err)
	if attesters := audited[0].Audit.Attesters; len(attesters) != platform.GroupSize {
		t.Errorf("attesters are %v, expected all five", attesters)
	}
}

func TestSoleMismatchingReplicaIsExcludedAndGivesUpLeadership(t *testing.T) {
	h := startReplayCluster(t, 1)
	faulty, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	for i := range 3 {
		id := fmt.Sprint("refused-", i)
		h.startTransaction(id, "pay", newFaultyPayment(faulty, "effect"))
		h.requireOutcome(id, "replay_mismatch")
	}
	h.waitUntil("another replica leads", func() bool {
		leader, err := h.cluster.FindLeader(h.ctx, 0)
		return err == nil && leader != faulty
	})
	h.startTransaction("accepted", "pay", newFaultyPayment(faulty, "effect"))
	h.requireOutcome("accepted", "")
	h.requireBalances(accounts, 900, 100)
	status, err := h.cluster.GetNodeStatus(h.ctx, faulty)
	h.requireNoError(err)
	if !slices.ContainsFunc(status.Alarms, func(alarm string) bool { return strings.Contains(alarm, "excluded") }) {
		t.Errorf("alarms %q do not report the exclusion", status.Alarms)
	}
}

func TestMisbehavingProgramAbortsAlone(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 1})
	h.depositFunds("alice", 1000)
	expectedCodes := map[string]string{
		"panic": "panic", "loop": "cpu_limit", "recurse": "stack_overflow", "allocate": "memory_limit", "exit": "worker_crash",
	}
	for fault := range expectedCodes {
		h.startTransaction(fault, "misbehave", payment{From: "alice", Amount: 100, Fault: fault})
		h.startTransaction("beside-"+fault, "pay", payment{From: "alice", To: "bob", Amount: 100})
	}
	for fault, code := range expectedCodes {
		h.requireOutcome("beside-"+fault, "")
		h.requireOutcome(fault, code)
	}
	h.startTransaction("rest", "pay", payment{From: "alice", To: "bob", Amount: 500})
	h.requireOutcome("rest", "")
	h.requireBalances(accounts, 0, 1000)
}
