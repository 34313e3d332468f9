package leader

import "github.com/gendry-freight/reprise/internal/format/pb/peerpb"

// ReleaseClaims permits the requests whose claims are in the entries up to index.
func (l *Leader) ReleaseClaims(index uint64) {
	l.postToDispatcher(func(d *dispatcher) { d.fetches.ReleaseClaims(index) })
}

// ReleaseAborts permits the reports of the aborts up to the number abortCount.
func (l *Leader) ReleaseAborts(abortCount int64) {
	l.postToDispatcher(func(d *dispatcher) { d.archiveEpochs.SetArchivedAbortCount(abortCount) })
}

// AwaitArchiveEpoch is proposals.ArchiveEpochs.AwaitEnd.
func (l *Leader) AwaitArchiveEpoch() {
	l.postToDispatcher(func(d *dispatcher) { d.archiveEpochs.AwaitEnd() })
}

func (d *dispatcher) endDueArchiveEpoch() {
	d.archiveEpochs.AdvanceAborts(d.state.FirstUnarchivedAbortNumber, d.state.AbortCount, d.state.Configuration != nil && !d.state.HasArchive())
	if d.state.HasArchive() {
		d.archiveEpochs.EndDueEpoch()
	}
}

func (d *dispatcher) publishArchiveEpoch(epoch uint64, isNew bool) {
	d.peers.SetArchiveEpoch(epoch)
	for group := range d.state.Streams {
		if isNew && group != d.self.Group {
			d.peers.SendToScheduler(group, &peerpb.Frame{})
		}
	}
}
