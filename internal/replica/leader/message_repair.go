package leader

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// repairTimersPerSlice bounds the work of one query, and the messages of one entry.
const repairTimersPerSlice = 1024

// messageRepairer logs the times at which the stored messages of format version 2 were accepted. Only the history has
// them, which Apply does not read. One slice is in flight at a time, and a new leader starts again.
type messageRepairer struct {
	state     *stateview.Summary
	link      stateLink
	history   historyReader
	proposals *proposalQueue

	cursor memory.Item
	isBusy bool
}

func (r *messageRepairer) handleTick() {
	if r.isBusy || !r.state.NeedsMessageRepair {
		return
	}
	r.isBusy = true
	cursor, link, store := r.cursor, r.link, r.history
	link.postToState(func(copier *stateview.Copier) {
		slice := copier.GetState().ListConvertedMessages(cursor, repairTimersPerSlice)
		store.Lookup(nil, slice.Digests, 0, func(_ []bool, receipts []history.Receipt, err error) {
			link.postToScheduling(func() {
				r.isBusy = false
				if err == nil {
					r.proposeRepair(&slice, receipts)
				}
			})
		})
	})
}

func (r *messageRepairer) proposeRepair(slice *engine.ConvertedMessages, receipts []history.Receipt) {
	repair := &enginepb.MessageRepair{IsComplete: slice.IsComplete}
	for i, receipt := range receipts {
		// A program's message has no receipt, but may share its ID with that of a client.
		if receipt.AcceptTime != 0 && receipt.ExpiryTime == slice.ExpiryTimes[i] {
			repair.Sequences = append(repair.Sequences, slice.Sequences[i])
			repair.AcceptTimes = append(repair.AcceptTimes, receipt.AcceptTime)
		}
	}
	r.cursor = slice.Next
	if byteCount := repair.SizeVT(); byteCount > 0 {
		r.isBusy = true
		r.proposals.reserveEntryWithCallback(byteCount, func(bool) { r.isBusy = false }).MessageRepair = repair
	}
}
