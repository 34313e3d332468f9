package node

import "testing"

func TestPredictedGrowthFollowsAllocationUpToTheGoal(t *testing.T) {
	previous := heapSample{allocatedBytes: 1000}
	for allocatedBytes, expectedEnd := range map[uint64]uint64{1000: 100, 1010: 200, 2000: 500} {
		current := heapSample{allocatedBytes: allocatedBytes, mappedBytes: 150, usedBytes: 100, goalBytes: 500}
		if start, end := current.predictGrowth(previous); start != 150 || end != expectedEnd {
			t.Errorf("%+v gives the range [%d, %d), expected [150, %d)", current, start, end, expectedEnd)
		}
	}
}
