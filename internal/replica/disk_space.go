package replica

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
)

// SetDiskSpace records a measurement of the file system of Config.Directory. Without one, the free space limits nothing.
func (r *Replica) SetDiskSpace(sizeBytes, availableBytes int64) {
	usage := r.getUsage()
	r.diskSpace = &peerpb.DiskSpace{SizeBytes: sizeBytes, AvailableBytes: availableBytes, UnwrittenBytes: int64(usage.RecordBytes - usage.DiskBytes)}
	maxLogBytes := 0
	if r.checkDiskSpace() != nil {
		maxLogBytes = max(1, admission.GetDiskMargin(r.diskSpace)/2)
	}
	if maxLogBytes != r.maxLogBytes {
		r.maxLogBytes = maxLogBytes
		r.consensus.LimitLog(int64(maxLogBytes))
	}
}

func (r *Replica) getUsage() engine.Usage {
	if r.machine.state == nil {
		return engine.Usage{}
	}
	return r.machine.state.GetUsage()
}

func (r *Replica) checkDiskSpace() error { return admission.CheckDiskSpace(r.diskSpace, r.getUsage()) }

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
	slices.SortStableFunc(spaces, func(a, b *peerpb.DiskSpace) int {
		return cmp.Compare(admission.GetSpareDiskBytes(b, engine.Usage{}), admission.GetSpareDiskBytes(a, engine.Usage{}))
	})
	return spaces[min(len(spaces), platform.Majority)-1]
}
