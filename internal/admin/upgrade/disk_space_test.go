package upgrade

import (
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestConversionNeedsDiskSpaceForTheStateAndTheLog(t *testing.T) {
	id := platform.NodeID{Group: 1, Slot: 2}
	state := &reprisev1.ReplicaState{StateBytes: 1024 << 20, Disk: &reprisev1.DiskUsage{AvailableBytes: 1280 << 20, DataDirectoryBytes: 1 << 40}}
	testkit.RequireNoError(t, checkNodeDiskSpace(id, state))
	testkit.RequireNoError(t, checkNodeDiskSpace(id, nil))
	state.Disk.AvailableBytes--
	const expected = "node 1/2 has 1279 MiB of free disk space, and the conversion needs at least 1280 MiB"
	if err := checkNodeDiskSpace(id, state); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected %q", err, expected)
	}
}
