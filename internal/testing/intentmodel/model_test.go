package intentmodel

import (
	"flag"
	"reflect"
	"testing"
)

var seedCount = flag.Uint64("seeds", 1500, "number of runs without a mutation")

func TestProtocolIsSafeAndLive(t *testing.T) {
	t.Parallel()
	var counts statistics
	for seed := range *seedCount {
		if err := runModel(seed, "", &counts); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	t.Logf("%d seeds: %+v", *seedCount, counts)
	for field, count := range reflect.ValueOf(counts).Fields() {
		if count.Int() == 0 {
			t.Errorf("%s is 0 after %d seeds, expected at least 1", field.Name, *seedCount)
		}
	}
}

// firstSeeds has a seed at which each mutation was detected, so that its search is short. A change of the model only prolongs it.
var firstSeeds = map[mutation]uint64{
	answerPrecedesLog:            0,
	leaderChoosesRefusal:         4915,
	answerIgnoresOpenReads:       98,
	lateRequestIsGranted:         11,
	requestOvertakesReset:        1343,
	renewalResetsTimestamp:       31,
	reservationNeedsNoIntent:     209,
	applyIgnoresFloor:            22,
	commitIgnoresAnswerClock:     35,
	debitIsUnchecked:             4,
	timestampIsAlwaysShared:      3352,
	unequalTimestampsCombine:     265,
	floorBypassesStream:          4,
	floorOvertakesCommit:         31,
	floorEndsOnlyAnsweredIntents: 19,
	newLeaderKeepsFloors:         1,
	refusalIgnoresIntents:        0,
	barrierOvertakesCommit:       9,
	intentIgnoresAmount:          2,
	quotaIsIgnored:               20,
	floorRestoresQuota:           1414,
	creditIgnoresIntents:         1,
	renewalOvertakesCredit:       8,
	drainingDoesNotPrepare:       17,
	drainingKeepsFloor:           8654,
	drainingKeyGetsIntent:        13513,
	answerOutlivesMove:           378,
	moveDropsReservedAmount:      9,
	cutIgnoresIntents:            628,
	sampleExceedsTimestamp:       0,
	deferredChunkKeepsClock:      201,
	ownerClockIsNotLogged:        13,
	homeClockIsNotLogged:         16,
	preparesAreListedOnce:        137,
	sharedQueryKeepsTimestamp:    88,
	viewPrecedesAnswer:           0,
	appliedCommitIsAdded:         4,
	laterPassReusesAllAnswers:    0,
	repliesMayDiffer:             0,
	ownerSkipsLeadershipProof:    739,
	homeSkipsLeadershipProof:     18444,
	readJoinsSentQuery:           207,
	secondPassIsSkipped:          1,
	trimmedCommitsAreIgnored:     355,
	silentHomeKeepsTimestamp:     62,
}

func TestEachMutationIsDetected(t *testing.T) {
	const maxSeedCount = 100_000
	for mutated, firstSeed := range firstSeeds {
		t.Run(string(mutated), func(t *testing.T) {
			t.Parallel()
			for seed := firstSeed; seed < firstSeed+maxSeedCount; seed++ {
				if err := runModel(seed, mutated, &statistics{}); err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Errorf("%d seeds from %d on pass, expected a violation", maxSeedCount, firstSeed)
		})
	}
}
