package monitoring

import (
	"testing"
	"testing/synctest"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

func TestMonitorsThatStartTogetherHaveDifferentEpochs(t *testing.T) {
	// The clock stands still within synctest.Test.
	synctest.Test(t, func(t *testing.T) {
		getTopology := func() *reprisev1.Topology { return &reprisev1.Topology{} }
		if first, second := newClusterMonitor(getTopology, nil), newClusterMonitor(getTopology, nil); first.epoch == second.epoch {
			t.Errorf("both monitors have the epoch %d", first.epoch)
		}
	})
}
