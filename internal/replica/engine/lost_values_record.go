package engine

import (
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The misread variants of one record are bounded in number and in total size.
const (
	maxVariantCount = 4096
	maxVariantBytes = 8 << 20
)

// valueRead is a granted LOCK or an answered READ, with its offsets in the record.
type valueRead struct {
	start, end int
	choice     *programpb.Choice
	// values has the recorded value, then nil, then any older ones. selectedIndex selects one of them.
	values        [][]byte
	selectedIndex int
}

func listValueReads(record []byte) (reads []valueRead) {
	reader := wire.NewReader(record)
	for reader.Next() {
		choice := &programpb.Choice{}
		if reader.Tag != recordChoicesField*wire.TagStride+wire.BytesTag || choice.UnmarshalVTUnsafe(reader.Bytes) != nil {
			continue
		}
		isRead := choice.Kind == operationLock || choice.Kind == operationRead
		if isRead && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK {
			reads = append(reads, valueRead{start: reader.Start, end: reader.End, choice: choice})
		}
	}
	return reads
}

// visitMisreadRecords yields the variants of record in which map values are absent or older. Each is valid until the
// next. includesUnknown also varies the values whose write the tracker has not seen.
func (l *lostValueTracker) visitMisreadRecords(record []byte, includesUnknown bool) iter.Seq[[]byte] {
	var reads []valueRead
	// order has the indexes of reads, of which the first varies fastest: the latest values that are known as suspect.
	var order, unknownOrder []int
	for _, read := range listValueReads(record) {
		if len(read.choice.Value) == 0 {
			continue
		}
		olderValues, isKnown := l.olderValues[xxh3.Hash(read.choice.Value)]
		if isKnown {
			order = append(order, len(reads))
		} else if includesUnknown && len(read.choice.Value) >= minLostValueBytes {
			unknownOrder = append(unknownOrder, len(reads))
		} else {
			continue
		}
		read.values = [][]byte{read.choice.Value, nil}
		for _, value := range olderValues {
			if len(value) > 0 {
				read.values = append(read.values, value)
			}
		}
		reads = append(reads, read)
	}
	order = append(unknownOrder, order...)
	slices.Reverse(order)
	return func(yield func([]byte) bool) {
		var variant []byte
		for range min(maxVariantCount, maxVariantBytes/max(1, len(record))) {
			if !selectNextVariant(reads, order) {
				return
			}
			variant = appendVariant(variant[:0], record, reads)
			if !yield(variant) {
				return
			}
		}
	}
}

// selectNextVariant returns false after the last variant.
func selectNextVariant(reads []valueRead, order []int) bool {
	for _, index := range order {
		read := &reads[index]
		read.selectedIndex = (read.selectedIndex + 1) % len(read.values)
		if read.selectedIndex != 0 {
			return true
		}
	}
	return false
}

func appendVariant(buffer, record []byte, reads []valueRead) []byte {
	offset := 0
	for i := range reads {
		if read := &reads[i]; read.selectedIndex != 0 {
			read.choice.Value = read.values[read.selectedIndex]
			buffer, offset = AppendChoice(append(buffer, record[offset:read.start]...), read.choice), read.end
		}
	}
	return append(buffer, record[offset:]...)
}
