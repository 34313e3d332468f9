package node

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/diskusage"
)

const diskSampleInterval = 200 * time.Millisecond

// measureDiskSpace returns zeros if the file system of the data directory cannot be examined.
func (c *Config) measureDiskSpace() (sizeBytes, availableBytes int64) {
	if c.InjectedDiskBytes > 0 {
		return c.InjectedDiskBytes, max(0, c.InjectedDiskBytes-diskusage.MeasureDirectory(c.DataDirectory))
	}
	sizeBytes, availableBytes, _ = diskusage.MeasureFileSystem(c.DataDirectory)
	return sizeBytes, availableBytes
}

// reportDiskSpace tells the replica how full its disk is.
func (n *node) reportDiskSpace(ctx context.Context) {
	ticker := time.NewTicker(diskSampleInterval)
	defer ticker.Stop()
	for {
		sizeBytes, availableBytes := n.config.measureDiskSpace()
		if current := n.instance.Load(); current != nil && sizeBytes > 0 {
			current.loop.Post(func() { current.replica.SetDiskSpace(sizeBytes, availableBytes) })
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
