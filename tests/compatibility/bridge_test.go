//go:build release

package compatibility

import (
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

// The code of the format versions 2 to 4 exists only at buildinfo.Bridge4.Commit, and so do these tests.
var bridge4TestNames = []string{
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

// The conversion to format version 6, the quarantine of keys and the first three SDKs run only at buildinfo.Bridge6.Commit.
var bridge6TestNames = []string{
	"TestQuarantinedCounterDelaysDebitsAndKeepsCredits",
	"TestQuarantinedMapEntryReachesNoWaiter",
	"TestInvalidCounterOfFormat2IsQuarantined",
	"TestConversionKeepsTheOrderOfMessagesAndACancellation",
	"TestKnownIssueConvertedMessageOutlastsItsTTL",
	"TestStoredExportsOpenAndTheirTransactionsFinish",
	"TestEarlierRepliesAreListedUnlessAllEndpointsAreReadOnly",
	"TestLostValuesOfFormat3GiveNoWrongResult",
	"TestConversionQuarantinesAKeyThatWasWrittenAfterItsLoss",
	"TestConversionHoldsReadersOfLostValues",
	"TestConversionOfDamagedSnapshotsGivesNoWrongValue",
	"TestConversionUnderLoadSurvivesAbortAndAbsentNodes",
	"TestConversionAdoptsTheWitnessThatTheBridgeIgnores",
	"TestMessageOfTheFirstReleasePrecedesEveryWaitAfterTheConversion",
	"TestDrainedRequestOfAnEarlierReleaseKeepsItsReply",
	"TestGroupThatTheFourthReleaseHasAnnouncedGetsShardsAfterTheConversion",
	"TestStaleCursorIsRefusedAfterTheRestoreOfAVersion2Backup",
	"TestEarlierSDKIsHeldAfterAPayment",
	"TestEarlierSDKTakesNoJobOrNullAsAPrice",
	"TestClusterIsConvertedASecondTime",
	"TestFixturesOfEveryRelease",
}

func TestBridgePassesItsOwnTests(t *testing.T) {
	for bridge, names := range map[buildinfo.Bridge][]string{buildinfo.Bridge4: bridge4TestNames, buildinfo.Bridge6: bridge6TestNames} {
		t.Run(bridge.Name, func(t *testing.T) {
			packagePaths := []string{"./internal/replica", "./internal/replica/engine"}
			if bridge == buildinfo.Bridge6 {
				packagePaths = append(packagePaths, "./internal/replica/importtest", "./tests/endtoend", "./tests/compatibility")
			}
			output, err := previousrelease.Release(bridge.Commit).RunTests(t.Context(), t.TempDir(), "^("+strings.Join(names, "|")+")$", packagePaths...)
			if err != nil {
				t.Fatalf("go test: %v\n%s", err, output)
			}
			for _, name := range names {
				if !strings.Contains(string(output), "--- PASS: "+name+" ") {
					t.Errorf("%s has not run at commit %s", name, bridge.Commit)
				}
			}
		})
	}
}
