package upgrade

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

type status = reprisev1.UpgradeStatus

func TestOnlyAMajorityOfTheSameAttemptGivesAHash(t *testing.T) {
	const attempt = 2
	first, second, third := &status{Attempt: attempt, ConvertedHash: 1}, &status{Attempt: attempt, ConvertedHash: 2}, &status{Attempt: attempt, ConvertedHash: 3}
	stale, failed := &status{Attempt: attempt - 1, ConvertedHash: 1}, &status{Attempt: attempt, Failure: "the disk is full"}
	for name, test := range map[string]struct {
		nodes        nodeStatuses
		expectedHash uint64
		expectsError bool
	}{
		"majority":        {nodeStatuses{{second, first, failed, first, first}}, 1, false},
		"earlier attempt": {nodeStatuses{{first, first, stale, stale, stale}}, 0, false},
		"silent node":     {nodeStatuses{{first, first, nil, failed, failed}}, 0, false},
		"three hashes":    {nodeStatuses{{first, first, second, second, third}}, 0, true},
		"three failures":  {nodeStatuses{{failed, failed, failed, nil, first}}, 0, true},
	} {
		if hash, err := test.nodes.findConvertedHash(0, attempt); hash != test.expectedHash || (err != nil) != test.expectsError {
			t.Errorf("%s: the hash is %d with error %v, expected %d and expectsError=%t", name, hash, err, test.expectedHash, test.expectsError)
		}
	}
}

func TestLaggingNodesDoNotHideTheLatestPhase(t *testing.T) {
	ascending := []*status{
		nil, {Attempt: 1, Phase: phaseDraining}, {Attempt: 1, Phase: phaseSealed}, {Attempt: 1, Phase: phaseServing}, {Attempt: 2, Phase: phaseDraining},
	}
	for index, later := range ascending {
		for _, earlier := range ascending[:index] {
			if latest := (nodeStatuses{{earlier, later, earlier}}).findLatestAttempt(); latest != later {
				t.Errorf("the latest of %v and %v is %v, expected the second", earlier, later, latest)
			}
		}
	}
}

func TestChunkInFlightIsUnsettledWork(t *testing.T) {
	sender := &status{SentChunks: []uint64{0, 8}, ReceivedChunks: []uint64{0, 3}}
	receiver := &status{SentChunks: []uint64{3, 0}, ReceivedChunks: []uint64{7, 0}}
	if work := describeUnsettledWork([]*status{sender, receiver}); work != "group 0 has undelivered messages for group 1" {
		t.Errorf("the work is %q, expected the undelivered chunk", work)
	}
	receiver.ReceivedChunks[0]++
	if work := describeUnsettledWork([]*status{sender, receiver}); work != "" {
		t.Errorf("the work is %q, expected none", work)
	}
}
