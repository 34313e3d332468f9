//go:build release

package compatibility

import (
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

// The code of the format versions 2 to 4 exists only at buildinfo.Bridge4.Commit, and so do these tests.
var bridgeTestNames = []string{
	"TestExactlyTheUnprovenKeysAreQuarantined",
	"TestOverwrittenCounterIsQuarantined",
	"TestReservationOfOverwrittenCounterStopsReplay",
	"TestExactlyTheWrongReadersAreHeld",
	"TestHeldGroupRunsNoTimerStepOrCommit",
	"TestHoldUnifiesReplicasThatHaveRepairedDifferently",
	"TestUnprovenLogIsRefused",
	"TestKnownIssueManyMisreadsInOneStepStopReplay", // It requires that the log is refused.
	"TestLogWithDerivedMisreadsIsProven",
	"TestExportExtendsUnclearTTLOfVersion2",
	"TestDryRunDoesNotOrderTheReleasesOfVersion3",
}

func TestBridgePassesItsOwnTests(t *testing.T) {
	t.Parallel()
	output, err := previousrelease.Release(buildinfo.Bridge4.Commit).RunTests(t.Context(), t.TempDir(),
		"^("+strings.Join(bridgeTestNames, "|")+")$", "./internal/replica", "./internal/replica/engine")
	if err != nil {
		t.Fatalf("go test: %v\n%s", err, output)
	}
	for _, name := range bridgeTestNames {
		if !strings.Contains(string(output), "--- PASS: "+name+" ") {
			t.Errorf("%s has not run at commit %s", name, buildinfo.Bridge4.Commit)
		}
	}
}
