//go:build release

package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The nodes of such a cluster store and report the commit of its first conversion, which must not count for the second.
func TestClusterIsConvertedASecondTime(t *testing.T) {
	t.Parallel()
	h := startEarlierCluster(t, previousrelease.Version5, localcluster.Config{GroupCount: 1}, "orders")
	buildBridge(t, buildinfo.Bridge5)
	h.restartAllNodes()
	h.requireCommand(false, "run 'reprise-format6 cluster upgrade --to 6' first", "cluster", "upgrade", "--to=7")
	h.runBridge("cluster", "upgrade", "--to=6")
	h.previousPath = buildReleasePackage(t, previousrelease.Version6, "cmd/reprise")
	h.linkExecutable(h.previousPath)
	h.restartAllNodes()
	h.checkConversionOfEachNode()
}

// Format version 5 has derived replacement keys differently, and its history passes through both conversions.
func TestReplacementKeyOfFormat5IsNoOrphan(t *testing.T) {
	t.Parallel()
	buildBridge(t, buildinfo.Bridge5)
	buildBridge(t, buildinfo.Bridge6)
	h := conversionHarness{linkPath: filepath.Join(t.TempDir(), "reprise")}
	testkit.RequireNoError(t, os.Symlink(buildReleasePackage(t, previousrelease.Version5, "cmd/reprise"), h.linkPath))
	d := startPayoutDrillWith(t, h.linkPath, buildReleasePackage(t, previousrelease.Version5, "tests/endtoend/testdata/payouts"), 1, topology.Archive{})
	d.reassignFirstKey()
	d.takeEqualJob("worker")
	d.requireOutcome("worker", "")
	h.harness = d.harness
	h.linkExecutable(getNodeExecutable())
	h.restartAllNodes()
	h.runBridge("cluster", "upgrade", "--to=6")
	d.restoreBackup(upgradeHarness{harness: d.harness}.createBackupWith(h.linkPath))
	processed, _ := d.bank.listPayments()
	if len(processed) != 2 {
		t.Fatalf("the bank has %d payments, expected 2", len(processed))
	}
	d.requireCommand(true, "booked 0 replies and sent 0", "restore", "release", "bank", "--processed", writeJSONLines(d.harness, processed...))
}

func TestUpgradeRefusesWhileAKeyIsQuarantined(t *testing.T) {
	t.Parallel()
	h := startEarlierCluster(t, previousrelease.Version3, localcluster.Config{GroupCount: 1}, "orders")
	buildBridge(t, buildinfo.Bridge4)
	for _, length := range []int{300, 10, 200, 20} { // The second release loses the third value.
		h.startTransaction(fmt.Sprint(length), "access", orderAccess{Key: "key", Length: length})
		h.requireOutcome(fmt.Sprint(length), "")
	}
	h.restartAllNodes()
	h.runBridge("cluster", "upgrade", "--to=6")
	h.runBridge("deploy", buildReleasePackage(t, previousrelease.Version6, "tests/endtoend/testdata/orders"))
	h.requireCommand(false, "group 0 has 1 keys and 0 transactions in quarantine", "cluster", "upgrade", "--to=7")
	h.runBridge("quarantine", "set", "--map=orders", "key", "--keep")
	h.requireCommand(true, "Format version 7 is active", "cluster", "upgrade", "--to=7")
	h.startTransaction("converted", "access", orderAccess{Key: "key"})
	h.requireResult("converted", 20)
}
