package runner

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

func TestAttestationCounterSubtractsWithinEpoch(t *testing.T) {
	var counter attestationCounter
	addStatus := func(epoch int64, commitCount, fullyAttestedCount uint64) {
		activity := &reprisev1.Activity{CommitCount: commitCount, FullyAttestedCommitCount: fullyAttestedCount}
		counter.addStatus(&reprisev1.ClusterStatus{ActivityEpoch: epoch, Activity: activity})
	}
	addStatus(1, 5000, 10)
	if percent := counter.getPercent(); percent != nil {
		t.Errorf("the percent after the first status is %v; expected nil", *percent)
	}
	addStatus(1, 5100, 110)
	addStatus(2, 7, 7)
	addStatus(2, 207, 107)
	if percent := *counter.getPercent(); percent != 66.66 {
		t.Errorf("the percent is %v; expected 66.66", percent)
	}
}
