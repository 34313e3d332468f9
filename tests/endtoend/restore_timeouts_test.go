package endtoend

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

func TestRepeatedProofPrecedesOverdueTimeouts(t *testing.T) {
	t.Parallel()
	t.Run("this release", func(t *testing.T) {
		t.Parallel()
		startOrderingCluster(t, buildBackdatedNode(t), buildOrderingProgram(t)).checkOverdueTimeouts()
	})
	t.Run("previous release", func(t *testing.T) {
		t.Parallel()
		buildBridge(t, buildinfo.Bridge6)
		node := buildReleasePackage(t, previousrelease.Version6, "cmd/reprise", "-ldflags=-s "+backdatingFlag)
		program := buildReleasePackage(t, previousrelease.Version6, "tests/endtoend/testdata/ordering")
		startOrderingCluster(t, node, program).checkOverdueTimeouts()
	})
}

// checkOverdueTimeouts takes a backup of a backdated cluster, and restores it at the present date.
func (h orderingHarness) checkOverdueTimeouts() {
	t := h.T
	var delivered []client.StartRequest
	var proofs []client.Message
	for index, name := range []string{"paused-local", "paused-remote", "held-local", "held-remote"} {
		key := h.findName(name, index%2)
		delivered = append(delivered, newWaiter(h.findName(name, 0), "receive", time.Hour, key))
		proofs = append(proofs, newProofFrom("carrier", key))
	}
	undelivered := newWaiter("undelivered", "receive", time.Hour, "unused")
	pastDeadline := newWaiter("past-deadline", "receive", time.Hour, "unused")
	pastDeadline.Deadline = 2 * time.Hour
	holder, blocked := newWaiter("holder", "lock", time.Hour, "x", "y"), newWaiter("blocked", "lock", time.Hour, "x")
	h.programs.startAll(delivered...)
	h.programs.startAll(undelivered, pastDeadline, holder, newWaiter("not-due", "receive", 20*24*time.Hour, "unused"))
	h.waitForDescription(holder.ID, "proofs")
	h.programs.startAll(blocked)
	buffered := newProofFrom("buffered", "buffered")
	buffered.TTL = time.Hour
	h.programs.sendAll(buffered)
	h.flushWaits("poller")
	backupDirectory, directory := t.TempDir(), t.TempDir()
	h.requireCommand(true, "Created backup", "backup", "create", backupDirectory)
	h.cluster.Stop()

	requireCommand(t, true, "Restored", "restore", "dev", backupDirectory, "--data-dir", directory)
	h = openOrderingCluster(t, getNodeExecutable(), directory)
	h.requireCommand(true, "stopped until", "restore", "status")
	h.confirmAll("repeated")
	h.programs.sendAll(proofs[:2]...)
	repetition, err := h.client.Send(h.ctx, buffered)
	if err != nil || !repetition.Duplicate {
		t.Errorf("repeating a message that is held beyond its TTL gives %+v, %v, expected a duplicate", repetition, err)
	}
	repeated := newWaiter("repeated", "receive", 0, "buffered")
	h.programs.startAll(repeated)
	h.programs.sendAll(newProofFrom("release", holder.ID))
	h.requireResults("buffered", repeated)
	h.requireResults("locked", holder, blocked)
	h.programs.sendAll(proofs[2:]...)

	h.requireCommand(true, "running", "restore", "resume")
	h.requireResults("carrier", delivered...)
	for _, transaction := range h.lookUpContracts([]client.StartRequest{undelivered, pastDeadline}) {
		if transaction.Status != client.StatusOpen {
			t.Errorf("the transaction is %+v, expected that it keeps half of its remaining time", transaction)
		}
	}
}
