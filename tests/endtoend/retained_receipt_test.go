package endtoend

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
)

func TestRetainedMessageStaysADuplicateAfterAnOutage(t *testing.T) {
	t.Parallel()
	nodeLink := filepath.Join(t.TempDir(), "reprise")
	if err := os.Symlink(buildBackdatedNode(t), nodeLink); err != nil {
		t.Fatal(err)
	}
	h := startOrderingCluster(t, nodeLink, buildOrderingProgram(t))
	var proofs []client.Message
	for index := range 20_000 {
		proofs = append(proofs, newProofFrom("carrier", h.findName(fmt.Sprint("customs-", index), 0)))
	}
	contractID, lastKey := h.findName("contract", 1), proofs[len(proofs)-1].Key[0]
	contract := newWaiter(contractID, "receive", 20*24*time.Hour, contractID)
	h.programs.startAll(contract)
	h.programs.sendAll(proofs...)
	proofs = proofs[len(proofs)-200:] // Their timers fire last.
	requireDuplicates := func(phase string) {
		var acceptedCount atomic.Int32
		writeAll(h.programs, func(ctx context.Context, proof client.Message, done client.Callback) error {
			return h.client.SendAsync(ctx, proof, func(result client.WriteResult, err error) {
				if !result.Duplicate {
					acceptedCount.Add(1)
				}
				done(result, err)
			})
		}, proofs...)
		if count := acceptedCount.Load(); count != 0 {
			t.Fatalf("%s, %d of %d repeated messages are no duplicates", phase, count, len(proofs))
		}
	}

	// Only group 1 knows of a possible receiver, and it returns after group 0, a day beyond the default TTL.
	h.changeGroup(0, h.cluster.Kill)
	h.changeGroup(1, h.cluster.Kill)
	h.requireNoError(os.Remove(nodeLink))
	h.requireNoError(os.Symlink(getNodeExecutable(), nodeLink))
	h.changeGroup(0, h.cluster.Restart)
	requireDuplicates("directly after the outage")
	// The timers of the messages fire during this sleep.
	sleeper := newWaiter(h.findName("sleeper", 0), "receive", 0)
	sleeper.Input = waitSequence{Keys: []string{sleeper.ID}, Sleep: time.Second}
	h.programs.startAll(sleeper)
	h.requireResults("timeout", sleeper)
	requireDuplicates("while the other group is down")

	h.changeGroup(1, h.cluster.Restart)
	poller := newWaiter("poller", "receive", 0, lastKey, lastKey)
	h.programs.startAll(poller)
	h.requireResults("carrier,timeout", poller)
}
