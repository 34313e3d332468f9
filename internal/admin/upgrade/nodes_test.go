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
		"majority":        {nodeStatuses{0: {second, first, failed, first, first}}, 1, false},
		"earlier attempt": {nodeStatuses{0: {first, first, stale, stale, stale}}, 0, false},
		"silent node":     {nodeStatuses{0: {first, first, nil, failed, failed}}, 0, false},
		"three hashes":    {nodeStatuses{0: {first, first, second, second, third}}, 0, true},
		"three failures":  {nodeStatuses{0: {failed, failed, failed, nil, first}}, 0, true},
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
			if latest := (nodeStatuses{0: {earlier, later, earlier}}).findLatestAttempt(); latest != later {
				t.Errorf("the latest of %v and %v is %v, expected the second", earlier, later, latest)
			}
		}
	}
}

func TestChunkInFlightIsUnsettledWork(t *testing.T) {
	sender := &status{SentChunks: []uint64{0, 8}, ReceivedChunks: []uint64{0, 3}}
	receiver := &status{SentChunks: []uint64{3, 0}, ReceivedChunks: []uint64{7, 0}}
	if work := (groupStatuses{sender, receiver}).describeUnsettledWork(); work != "group 0 has undelivered messages for group 1" {
		t.Errorf("the work is %q, expected the undelivered chunk", work)
	}
	receiver.ReceivedChunks[0]++
	if work := (groupStatuses{sender, receiver}).describeUnsettledWork(); work != "" {
		t.Errorf("the work is %q, expected none", work)
	}
}

func TestStreamsOfRemovedAndRetiredGroupsAreNoUnsettledWork(t *testing.T) {
	first := &status{SentChunks: []uint64{0, 8, 2}, ReceivedChunks: []uint64{0, 3, 1}, RemovedGroups: []uint32{1, 2}}
	removed := &status{SentChunks: []uint64{4, 0}, ReceivedChunks: []uint64{7, 0}}
	groups := groupStatuses{first, removed, nil}
	cluster := &Cluster{}
	if work := groups.describeUnsettledWork(); work != "" || cluster.raiseGroupCount(groups) {
		t.Errorf("the work is %q and groupCount is %d, expected no work and 3", work, cluster.groupCount)
	}
	if !cluster.raiseGroupCount(groups[:2]) {
		t.Error("raiseGroupCount returns false for 2 statuses with 3 streams, expected true")
	}
}
