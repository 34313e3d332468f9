package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

// acceptTimeBounds narrows the rows of the messages of format version 2, which stored only their expiry. Unless the history had
// the rest, such a row has no accept time, and the default TTL if that was possible. Messages and transactions share one sequence,
// so every row with a lower number and a known time bounds the accept time.
type acceptTimeBounds struct {
	// The slices have one element per such message, in ascending order of sequence. An element of minTimes also bounds the later ones.
	sequences             []uint64
	expiryTimes, minTimes []int64
	// lastAcceptTime is the latest known one of the messages so far.
	lastAcceptTime int64
}

// addRows takes the batches in their order, which has the messages first.
func (b *acceptTimeBounds) addRows(batch *exportpb.Batch) {
	for _, row := range batch.Messages {
		switch {
		case row.IsCopy: // Its times are those of its owner.
		case row.AcceptTime == 0 && row.HasDefaultTtl:
			b.sequences, b.expiryTimes, b.minTimes = append(b.sequences, row.Sequence), append(b.expiryTimes, row.ExpiryTime), append(b.minTimes, b.lastAcceptTime)
		default:
			b.lastAcceptTime = max(b.lastAcceptTime, row.AcceptTime)
		}
	}
	for _, row := range batch.Transactions {
		if index, _ := slices.BinarySearch(b.sequences, row.Number); index < len(b.sequences) {
			b.minTimes[index] = max(b.minTimes[index], row.StartTime)
		}
	}
}

type explicitTTL struct {
	sequence      uint64
	minAcceptTime int64
}

// listExplicitTTLs returns the messages that expire too early for the default TTL.
func (b *acceptTimeBounds) listExplicitTTLs() (messages []explicitTTL) {
	var minTime int64
	for index, sequence := range b.sequences {
		minTime = max(minTime, b.minTimes[index])
		if b.expiryTimes[index] < minTime+limits.DefaultMessageTTL.Microseconds() {
			messages = append(messages, explicitTTL{sequence, minTime})
		}
	}
	return messages
}
