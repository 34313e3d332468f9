package leader

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Apply runs the moves of shards; see package engine/handover. The leader does only what is not in the state: the source's
// reads its history, the target's downloads executables, and each counts its requests in flight after groups were added.

const (
	// historyPageBytes of the history are read at a time. One block can exceed an entry, so a page is split at updateTargetBytes.
	historyPageBytes  = 512 << 10
	updateTargetBytes = 2 << 20
	// The copy shares the log and a stream with the transactions. It waits while maxUnappliedPages are in the log, or
	// maxCopyOutboxBytes are unacknowledged.
	maxUnappliedPages  = 2
	maxCopyOutboxBytes = 3 << 20
)

type moveWork struct {
	// nextSequence precedes the first block that has not been read for the HistoryCopy with copyNumber.
	copyNumber, nextSequence uint64
	// unproposed has the remaining updates of the last page.
	unproposed                  []*enginepb.HandoverUpdate
	unappliedCount              int
	isReading, isCheckingShares bool
}

func (l *Leader) proposeHandoverUpdate(update *enginepb.HandoverUpdate) {
	l.moves.unappliedCount++
	callDispatcher(l, func(d *dispatcher, answer func(bool)) {
		entry := d.proposals.ReserveEntryWithCallback(update.SizeVT(), answer)
		entry.HandoverUpdates = append(entry.HandoverUpdates, update)
	}, func(bool) {
		l.moves.unappliedCount--
		l.copyHistory()
	})
}

// copyHistory proposes the next updates of the state's HistoryCopy, or begins to read its next page, if that is due.
func (l *Leader) copyHistory() {
	state, work := l.config.State, &l.moves
	c := state.GetHandover().GetHistoryCopy()
	if c == nil {
		work.unproposed = nil
	}
	if c == nil || l.isClosed || work.isReading || state.IsQuiesced() || state.RefusesShards(int(c.Target)) {
		return
	}
	if work.copyNumber != c.Number {
		work.copyNumber, work.nextSequence, work.unproposed = c.Number, c.CopiedSequence, nil
	}
	for work.unappliedCount < maxUnappliedPages && state.GetStream(int(c.Target)).UnacknowledgedBytes < maxCopyOutboxBytes {
		if len(work.unproposed) == 0 {
			l.readHistoryPage(c)
			return
		}
		update := work.unproposed[0]
		work.unproposed = slices.Delete(work.unproposed, 0, 1)
		l.proposeHandoverUpdate(update)
	}
}

// readHistoryPage fills moveWork.unproposed, unless all blocks of c have been read. A failed read is repeated by a later call.
func (l *Leader) readHistoryPage(c *enginepb.HistoryCopy) {
	work := &l.moves
	if work.nextSequence >= c.LastSequence {
		return
	}
	work.isReading = true
	selector, copyNumber, previousSequence := l.config.State.GetHistorySelector(), c.Number, work.nextSequence
	maxBlockCount := c.LastSequence - previousSequence
	l.config.History.ReadBlocks(previousSequence, historyPageBytes, true, func(blocks []*historypb.Block, _ error) {
		blocks = blocks[:min(uint64(len(blocks)), maxBlockCount)]
		l.config.Stage.Submit(platform.QueueQuery, func() func() {
			updates := selector.NewUpdates(copyNumber, previousSequence, blocks, updateTargetBytes)
			return func() {
				work.isReading = false
				if len(blocks) > 0 {
					work.nextSequence, work.unproposed = previousSequence+uint64(len(blocks)), updates
					l.copyHistory()
				}
			}
		})
	})
}

// copyRequiredDeployments logs that a majority stores the executables for which this group has refused a move, once it does.
func (l *Leader) copyRequiredDeployments() {
	handover := l.config.State.GetHandover()
	isMissing := func(digest []byte) bool { return !l.config.EnsureDeployment(digest, int(handover.DeploymentSource)) }
	if len(handover.GetRequiredDigests()) > 0 && l.moves.unappliedCount == 0 && !slices.ContainsFunc(handover.RequiredDigests, isMissing) {
		l.proposeHandoverUpdate(proto.CloneOf(&enginepb.HandoverUpdate{StoredDigests: handover.RequiredDigests}))
	}
}

// reportRequestShares logs that the requests in flight are within this group's shares, once they are, after groups were added.
func (l *Leader) reportRequestShares() {
	work := &l.moves
	if !l.config.State.GetHandover().GetMayExceedShares() || work.isCheckingShares || work.unappliedCount > 0 {
		return
	}
	work.isCheckingShares = true
	callDispatcher(l, func(d *dispatcher, answer func(groupCount int)) {
		if d.fetches.IsWithinShares() {
			answer(d.state.ShardMap.GetGroupCount())
		} else {
			answer(0)
		}
	}, func(groupCount int) {
		work.isCheckingShares = false
		if groupCount > 0 {
			l.proposeHandoverUpdate(&enginepb.HandoverUpdate{ShareGroupCount: uint32(groupCount)})
		}
	})
}
