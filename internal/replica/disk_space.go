package replica

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// SetDiskSpace records a measurement of the file system of Config.Directory. Without one, the free space limits nothing.
func (r *Replica) SetDiskSpace(sizeBytes, availableBytes int64) {
	r.diskSpace = &peerpb.DiskSpace{
		SizeBytes: sizeBytes, AvailableBytes: availableBytes, SnapshotBytes: r.estimateSnapshotBytes(), StateBytes: new(int64(r.getUsage().RecordBytes)),
	}
	maxLogBytes := 0
	if r.checkDiskSpace() != nil {
		maxLogBytes = max(1, admission.GetDiskMargin(r.diskSpace)/2)
	}
	r.renewEarlyCompactions(maxLogBytes)
	if maxLogBytes != r.maxLogBytes {
		r.maxLogBytes = maxLogBytes
		r.consensus.LimitLog(int64(maxLogBytes))
	}
}

// renewEarlyCompactions keeps dead rows from taking the space that open transactions need in order to end. The latest snapshot links
// the files that a compaction has replaced, so a node that is short of space copies only about byteCount per snapshot. One that a
// follower downloads stays for longer, so the node also stops once one more file would take the room for the history of the state.
func (r *Replica) renewEarlyCompactions(byteCount int) {
	stateBytes := r.getUsage().RecordBytes
	switch manifest, _ := r.consensus.GetLatestSnapshot(); {
	case r.machine.cells == nil:
	case int(r.diskSpace.AvailableBytes-r.diskSpace.SnapshotBytes) < stateBytes+min(stateBytes, memory.DefaultFileBytes):
		r.machine.cells.EarlyCompactionBytes = 0
	case manifest.GetName() != r.compactedSnapshotName:
		r.machine.cells.EarlyCompactionBytes, r.compactedSnapshotName = byteCount, manifest.GetName()
	}
}

// estimateSnapshotBytes returns peerpb.DiskSpace.SnapshotBytes. A compaction can rewrite all counters and maps while the snapshot
// links their previous files, and a lagging replica downloads them beside its own. Two dumps of the memory coexist for a moment.
func (r *Replica) estimateSnapshotBytes() (byteCount int64) {
	manifest, _ := r.consensus.GetLatestSnapshot()
	var dumpBytes int64
	for _, file := range snapshot.RemoveSegments(manifest).Files {
		if strings.HasPrefix(file.Path, checkpointDirectoryName+"/") {
			byteCount += file.Size
		} else {
			dumpBytes += file.Size
		}
	}
	if r.machine.data != nil {
		byteCount += 2 * int64(r.machine.data.GetUnwrittenBytes())
	}
	usage := r.getUsage()
	memoryBytes := int64(usage.RecordBytes - usage.DiskBytes)
	return byteCount + max(memoryBytes, 2*memoryBytes-dumpBytes)
}

func (r *Replica) getUsage() engine.Usage {
	if r.machine.state == nil {
		return engine.Usage{}
	}
	return r.machine.state.GetUsage()
}

func (r *Replica) checkDiskSpace() error { return admission.CheckDiskSpace(r.diskSpace, r.getUsage()) }

func (r *Replica) checkExecutableSize(byteCount int) error {
	return admission.CheckExecutableSize(r.getMajorityDiskSpace(), r.getUsage(), byteCount)
}

// getMajorityDiskSpace returns the fullest disk of the best majority that is up, or nil. A fuller one only stops its own node.
func (r *Replica) getMajorityDiskSpace() *peerpb.DiskSpace {
	if r.diskSpace == nil {
		return nil
	}
	spaces := []*peerpb.DiskSpace{r.diskSpace}
	for _, status := range r.statuses.listStatuses() {
		if status.Voter && status.DiskSpace != nil {
			spaces = append(spaces, status.DiskSpace)
		}
	}
	usage := r.getUsage()
	slices.SortStableFunc(spaces, func(a, b *peerpb.DiskSpace) int {
		return cmp.Compare(admission.GetSpareDiskBytes(b, usage), admission.GetSpareDiskBytes(a, usage))
	})
	return spaces[min(len(spaces), platform.Majority)-1]
}
