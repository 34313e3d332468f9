package leader

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Apply runs the moves of shards; see package engine/handover. The leader does only what needs files: the source's reads its
// history, and the target's downloads executables.

const (
	// historyPageBytes of the history are read at a time.
	historyPageBytes = 512 << 10
	// The copy shares the log and a stream with the transactions. It waits while maxUnappliedPages are in the log, or
	// maxCopyOutboxBytes are unacknowledged.
	maxUnappliedPages  = 2
	maxCopyOutboxBytes = 3 << 20
)

type moveWork struct {
	// nextSequence precedes the first block that no proposed update of the HistoryCopy with copyNumber has.
	copyNumber, nextSequence uint64
	unappliedCount           int
	isReading                bool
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

// copyHistory begins to read the next page of the state's HistoryCopy, if one is due. A failed read is repeated by a later call.
func (l *Leader) copyHistory() {
	state, work := l.config.State, &l.moves
	c := state.GetHandover().GetHistoryCopy()
	if c == nil || l.isClosed || work.isReading || work.unappliedCount >= maxUnappliedPages || state.IsQuiesced() {
		return
	}
	if work.copyNumber != c.Number {
		work.copyNumber, work.nextSequence = c.Number, c.CopiedSequence
	}
	if work.nextSequence >= c.LastSequence {
		return
	}
	if state.GetStream(int(c.Target)).UnacknowledgedBytes >= maxCopyOutboxBytes {
		return
	}
	work.isReading = true
	selector, update := state.GetHistorySelector(), &enginepb.HandoverUpdate{CopyNumber: c.Number, PreviousSequence: work.nextSequence}
	maxBlockCount := c.LastSequence - work.nextSequence
	l.config.History.ReadBlocks(work.nextSequence, historyPageBytes, true, func(blocks []*historypb.Block, _ error) {
		blocks = blocks[:min(uint64(len(blocks)), maxBlockCount)]
		l.config.Stage.Submit(platform.QueueQuery, func() func() {
			copied := &historypb.Block{}
			for _, block := range blocks {
				selector.AppendCopies(copied, block)
			}
			update.CopiedSequence, update.Block = update.PreviousSequence+uint64(len(blocks)), wire.Encode(copied)
			return func() {
				work.isReading = false
				if len(blocks) > 0 {
					work.nextSequence = update.CopiedSequence
					l.proposeHandoverUpdate(update)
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
