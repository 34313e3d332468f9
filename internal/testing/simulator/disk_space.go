package simulator

import "time"

// FirstDiskSpaceSeed is the first of the seeds whose groups are at times near their disks' reserve. They also move shards.
const FirstDiskSpaceSeed = 2 * FirstMoveSeed

// varyDiskSpace lets the nodes of each group measure an ample, a scarce or no free space in turns, and an ample one after duration.
func (c *Cluster) varyDiskSpace(duration time.Duration) {
	const sizeBytes, margin, changeCount = 1 << 30, 1 << 30 / 10, 8
	for _, nodes := range c.groups {
		setSpace := func(availableBytes int64) {
			for _, node := range nodes {
				node.Post(0, func() { node.GetReplica().SetDiskSpace(sizeBytes, availableBytes) })
			}
		}
		for range changeCount {
			availableBytes := drawElement[int64](c.random, 0, margin*3/4, margin+c.random.Int64N(256<<10), margin*5/2, sizeBytes, sizeBytes)
			c.Schedule(c.drawDuration(0, duration), func() { setSpace(availableBytes) })
		}
		c.Schedule(duration+time.Millisecond, func() { setSpace(sizeBytes) })
	}
}
