package simulator

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// firstRebuiltVersion is the lowest version of the programs that reports the SDK's worker protocol in a cluster with
// Options.HasProtocol1Programs.
const firstRebuiltVersion = 4

func (c *Cluster) getManifest(version int) *programpb.Manifest {
	manifest := c.runtimes.getRuntime(version).GetManifest()
	if c.options.HasProtocol1Programs || hasLargeMargins(c.options.Seed) {
		manifest.Deadlines = nil // Executables of earlier SDKs have a default deadline.
	}
	if c.options.HasProtocol1Programs && version < firstRebuiltVersion {
		manifest = proto.CloneOf(manifest)
		manifest.ProtocolVersion = 1
	}
	return manifest
}

// drawRejection decides whether to send a message that receivers reject, which needs worker protocol 2.
func (w *workload) drawRejection(probability float64) bool {
	return !w.options.HasProtocol1Programs && w.drawChance(probability)
}

// scheduleRebuild may migrate to an executable of the SDK's worker protocol within duration.
func (w *workload) scheduleRebuild(duration time.Duration) {
	if w.options.HasProtocol1Programs && w.drawChance(0.5) {
		w.Schedule(w.drawDuration(0, duration), func() {
			w.deployVersion(firstRebuiltVersion, func(group int) { w.Migrate(group, firstRebuiltVersion, false) })
		})
	}
}
