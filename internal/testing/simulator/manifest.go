package simulator

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

func (c *Cluster) getManifest(version int) *programpb.Manifest {
	manifest := c.runtimes.getRuntime(version).GetManifest()
	if c.options.HasDefaultDeadlines || hasLargeMargins(c.options.Seed) {
		manifest.Deadlines = nil
	}
	return manifest
}
