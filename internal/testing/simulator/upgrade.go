package simulator

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/replica"
)

// firstRebuiltVersion is the lowest version of the programs that reports the SDK's worker protocol in a cluster with
// an Options.InitialFormatVersion. The lower ones report protocol 1, the only one that format version 2 stages.
const firstRebuiltVersion = 4

func (c *Cluster) getManifest(version int) *programpb.Manifest {
	manifest := c.runtimes.getRuntime(version).GetManifest()
	if c.options.InitialFormatVersion != 0 && version < firstRebuiltVersion {
		manifest = proto.CloneOf(manifest)
		manifest.ProtocolVersion = 1
	}
	return manifest
}

// RaiseFormatVersion starts to raise one group to the latest format version. done may be nil.
func (c *Cluster) RaiseFormatVersion(group int, done func(activeVersion uint32)) {
	raise := func(r *replica.Replica, reply func(uint32, *reprisev1.Error)) {
		r.Upgrades.RaiseFormatVersion(formatversion.Latest, replicaapi.ConvertError(reply))
	}
	callUntilSuccess(c, func() *Node { return c.drawTarget(group) }, requestTimeout, raise, done)
}

// scheduleUpgrade raises each group at its own time within duration, and then may migrate to a rebuilt executable.
func (w *workload) scheduleUpgrade(duration time.Duration) {
	remainingCount := len(w.groups)
	finishGroup := func(uint32) {
		remainingCount--
		if remainingCount == 0 && w.drawChance(0.5) {
			w.deployVersion(firstRebuiltVersion, func(group int) { w.Migrate(group, firstRebuiltVersion, false) })
		}
	}
	for group := range w.groups {
		w.Schedule(w.drawDuration(0, duration), func() { w.RaiseFormatVersion(group, finishGroup) })
	}
}
