package endtoend

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/admin/upgrade"
	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func (h *harness) getUpgradeService(slot int) reprisev1connect.UpgradeServiceClient {
	return reprisev1connect.NewUpgradeServiceClient(h.cluster.GetHTTPClient(), h.cluster.GetBaseURL(platform.NodeID{Slot: slot}))
}

// enterUpgradePhase changes only group 0.
func (h *harness) enterUpgradePhase(attempt uint64, phase reprisev1.UpgradePhase) {
	slot, request := 0, &reprisev1.AdvanceUpgradeRequest{Phase: phase, Attempt: attempt, TimeoutMicros: time.Minute.Microseconds()}
	h.waitUntil(fmt.Sprint("the group has entered ", phase), func() bool {
		slot++
		status, err := h.getUpgradeService(slot%platform.GroupSize).AdvanceUpgrade(h.ctx, request)
		return err == nil && status.Phase == phase
	})
}

// The successor converts with the present importer, and records that it has replaced a node.
func TestReleaseIsABridgeToTheNextFormat(t *testing.T) {
	executable, directory := filepath.Join(binaryDirectory, "reprise"), t.TempDir()
	successor := filepath.Join(directory, "successor")
	script := fmt.Sprintf("#!/bin/sh\n[ $1 = node ] || exec %q \"$@\"\ntouch \"$0-$$\"\nexec sleep 600\n", executable)
	testkit.RequireNoError(t, os.WriteFile(successor, []byte(script), 0o700))
	config := startCountedFeed(t).newConfig(1)
	config.Environment = []string{"REPRISE_FORMAT7_SUCCESSOR=" + successor}
	h := startCluster(t, config)
	load := startContractLoad(h)
	load.waitForCommits(100)

	backupDirectory := t.TempDir()
	h.requireCommand(true, "", "backup", "create", backupDirectory)
	h.requireNoError(exec.CommandContext(h.ctx, executable, "export-backup", backupDirectory, directory).Run())
	rows, err := os.Open(upgrade.GetRowsPath(directory, 0))
	h.requireNoError(err)
	defer rows.Close()
	valueCount := 0
	h.requireNoError(exportfile.ReadBatches(rows, func(batch *exportpb.Batch) error {
		valueCount += len(batch.Values)
		return nil
	}))
	if valueCount < loadAccountCount {
		t.Errorf("the export has %d values, expected at least %d", valueCount, loadAccountCount)
	}

	sealAndConvert := func(attempt uint64) {
		h.enterUpgradePhase(attempt, reprisev1.UpgradePhase_UPGRADE_PHASE_DRAINING)
		h.enterUpgradePhase(attempt, reprisev1.UpgradePhase_UPGRADE_PHASE_SEALED)
		hashes := map[uint64]bool{}
		for slot := range platform.GroupSize {
			var status *reprisev1.UpgradeStatus
			h.waitUntil("the node has converted", func() bool {
				status, _ = h.getUpgradeService(slot).GetUpgradeStatus(h.ctx, &reprisev1.GetUpgradeStatusRequest{})
				return status.GetConvertedHash() != 0 || status.GetFailure() != ""
			})
			hashes[status.ConvertedHash] = true
			if status.Failure != "" || len(hashes) > 1 {
				t.Fatalf("slot %d has the failure %q and the hashes are %v, expected one hash", slot, status.Failure, hashes)
			}
		}
	}
	sealAndConvert(1)
	h.enterUpgradePhase(1, reprisev1.UpgradePhase_UPGRADE_PHASE_SERVING)
	load.waitForCommits(100)
	load.stopLoad()

	sealAndConvert(2)
	slot := 0
	h.waitUntil("the successor has replaced every node", func() bool {
		slot++
		_, _ = h.getUpgradeService(slot%platform.GroupSize).AdvanceUpgrade(h.ctx, &reprisev1.AdvanceUpgradeRequest{
			Phase: reprisev1.UpgradePhase_UPGRADE_PHASE_COMMITTED, Attempt: 2, ConvertedHashes: []uint64{formatversion.TagConvertedHash(0, formatversion.Latest+1)},
		})
		paths, _ := filepath.Glob(successor + "-*")
		return len(paths) == platform.GroupSize
	})
}
