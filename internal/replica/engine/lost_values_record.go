package engine

import (
	"iter"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

const (
	// The variants of one record are bounded in number and in total size.
	maxVariantCount = 4096
	maxVariantBytes = 8 << 20
	// maxSingleVariantBytes bounds the variants with one misread instead, which are the most probable.
	maxSingleVariantBytes = 256 << 20
)

// suspectChoice is a choice that a replica with a lost value may have recorded differently.
type suspectChoice struct {
	// start and end are offsets in the record.
	start, end int
	// alternatives has that replica's possible choices. The first is an absent value or a refused reservation.
	alternatives []*programpb.Choice
	// earlierValues has the values of further alternatives, which are less probable.
	earlierValues [][]byte
	// isRegrown is set for a value that has replaced one with a shorter length varint.
	isRegrown bool
}

func (c *suspectChoice) addAlternatives(values [][]byte) {
	for _, value := range values {
		if len(value) > 0 {
			alternative := proto.CloneOf(c.alternatives[0])
			alternative.Value = value
			c.alternatives = append(c.alternatives, alternative)
		}
	}
}

// decodeChoice returns an empty choice unless the present field of reader is a valid one.
func decodeChoice(reader *wire.Reader) *programpb.Choice {
	choice := &programpb.Choice{}
	if reader.Tag != recordChoicesField*wire.TagStride+wire.BytesTag || choice.UnmarshalVTUnsafe(reader.Bytes) != nil {
		choice.Reset()
	}
	return choice
}

// isValueRead reports whether choice is a granted LOCK or an answered READ.
func isValueRead(choice *programpb.Choice) bool {
	return (choice.Kind == operationLock || choice.Kind == operationRead) &&
		choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK
}

func listValueReads(record []byte) (reads []*programpb.Choice) {
	for reader := wire.NewReader(record); reader.Next(); {
		if choice := decodeChoice(&reader); isValueRead(choice) {
			reads = append(reads, choice)
		}
	}
	return reads
}

// visitSuspectChoices yields each read of a value that may have been lost, and each reservation among reservationIDs,
// with its start and end in record.
func (l *lostValueTracker) visitSuspectChoices(record []byte, reservationIDs []uint32) iter.Seq2[*programpb.Choice, [2]int] {
	return func(yield func(*programpb.Choice, [2]int) bool) {
		for reader := wire.NewReader(record); reader.Next(); {
			if len(reader.Bytes) < minLostValueBytes && len(reservationIDs) == 0 && !l.hasShortSuspects {
				continue
			}
			choice := decodeChoice(&reader)
			isSuspect := isValueRead(choice) && l.isSuspectValue(choice.Value) ||
				choice.Kind == operationReserve && slices.Contains(reservationIDs, choice.Operation)
			if isSuspect && !yield(choice, [2]int{reader.Start, reader.End}) {
				return
			}
		}
	}
}

func (l *lostValueTracker) hasSuspectChoice(record []byte, reservationIDs []uint32) bool {
	for range l.visitSuspectChoices(record, reservationIDs) {
		return true
	}
	return false
}

// listSuspectChoices returns the suspect choices of record at or after offset, in order.
func (l *lostValueTracker) listSuspectChoices(record []byte, offset int, reservationIDs []uint32) (list []suspectChoice) {
	for choice, bounds := range l.visitSuspectChoices(record[offset:], reservationIDs) {
		suspect := suspectChoice{start: offset + bounds[0], end: offset + bounds[1]}
		valueHash := xxh3.Hash(choice.Value)
		choice.Value = nil
		if choice.Kind == operationReserve {
			choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_INSUFFICIENT_FUNDS
		}
		suspect.alternatives = []*programpb.Choice{choice}
		suspect.addAlternatives(l.olderValues.byHash[valueHash])
		suspect.isRegrown, suspect.earlierValues = len(suspect.alternatives) > 1, l.earlierValues.byHash[valueHash]
		list = append(list, suspect)
	}
	return list
}

// variantSearch enumerates the variants of a record in which suspect choices are replaced by their alternatives.
type variantSearch struct {
	record  []byte
	choices []suspectChoice
	isMatch func(variant []byte) bool
	// selected has an alternative or nil per choice.
	selected       []*programpb.Choice
	remainingCount int
	isTruncated    bool
	variant        []byte
}

// findVariant returns the first variant of record that isMatch accepts, or nil, and whether it refuses a reservation.
// isTruncated means that there is none within the bounds, which searchCount searches share, but that more variants exist.
//
// It tries the absence of all values. It then tries 1, 2, ... misreads among the regrown values, and then among all.
// Last, it adds the earlierValues to the alternatives of choices, and repeats that search.
func findVariant(
	record []byte, choices []suspectChoice, searchCount int, isMatch func(variant []byte) bool,
) (variant []byte, hasRefusal, isTruncated bool) {
	if len(choices) == 0 {
		return nil, false, false
	}
	v := &variantSearch{record: record, choices: choices, isMatch: isMatch}
	var regrownIndexes, otherIndexes []int
	for index, choice := range choices {
		v.selected = append(v.selected, choice.alternatives[0])
		if choice.isRegrown {
			regrownIndexes = append(regrownIndexes, index)
		} else {
			otherIndexes = append(otherIndexes, index)
		}
	}
	isFound := v.testSelection() || v.searchChoices(regrownIndexes, searchCount) ||
		len(otherIndexes) > 0 && v.searchChoices(append(regrownIndexes, otherIndexes...), searchCount)
	isTruncated = v.isTruncated
	if !isFound && slices.ContainsFunc(choices, func(c suspectChoice) bool { return len(c.earlierValues) > 0 }) {
		for index := range choices {
			choices[index].addAlternatives(choices[index].earlierValues)
		}
		isFound = v.searchChoices(append(regrownIndexes, otherIndexes...), searchCount)
	}
	if !isFound {
		return nil, false, isTruncated
	}
	return v.variant, slices.ContainsFunc(v.selected, func(c *programpb.Choice) bool { return c.GetKind() == operationReserve }), false
}

// searchChoices replaces only the choices at indexes. It begins with all of them absent, and with all of them older.
func (v *variantSearch) searchChoices(indexes []int, searchCount int) (isFound bool) {
	if len(indexes) == 0 {
		return false
	}
	clear(v.selected)
	for alternativeIndex := range 2 {
		for _, index := range indexes {
			alternatives := v.choices[index].alternatives
			v.selected[index] = alternatives[min(alternativeIndex, len(alternatives)-1)]
		}
		if v.testSelection() {
			return true
		}
	}
	for count := 1; count <= len(indexes) && !isFound; count++ {
		clear(v.selected)
		switch count {
		case 1:
			v.remainingCount = maxSingleVariantBytes / len(v.record) / searchCount
		case 2:
			v.remainingCount = min(maxVariantCount, maxVariantBytes/len(v.record)) / searchCount
		}
		isFound = v.selectAlternatives(indexes, count)
		v.isTruncated = v.isTruncated || v.remainingCount <= 0
	}
	return isFound
}

// selectAlternatives tests each way to replace count more of the choices at indexes, and stops at the first match.
func (v *variantSearch) selectAlternatives(indexes []int, count int) (isFound bool) {
	if count == 0 {
		v.remainingCount--
		return v.testSelection()
	}
	for ; len(indexes) >= count && v.remainingCount > 0; indexes = indexes[1:] {
		for _, alternative := range v.choices[indexes[0]].alternatives {
			v.selected[indexes[0]] = alternative
			if v.selectAlternatives(indexes[1:], count-1) {
				return true
			}
		}
		v.selected[indexes[0]] = nil
	}
	return false
}

func (v *variantSearch) testSelection() bool {
	buffer, offset := v.variant[:0], 0
	for index, alternative := range v.selected {
		if choice := &v.choices[index]; alternative != nil {
			buffer, offset = AppendChoice(append(buffer, v.record[offset:choice.start]...), alternative), choice.end
		}
	}
	v.variant = append(buffer, v.record[offset:]...)
	return v.isMatch(v.variant)
}

// findRecordPrefix returns the length of the prefix of record that ends with a choice after offset and has the xxh3 hash
// expectedHash, or zero.
func findRecordPrefix(record []byte, offset int, expectedHash uint64) int {
	var hasher xxh3.Hasher
	_, _ = hasher.Write(record[:offset]) // It cannot fail.
	for reader := wire.NewReader(record[offset:]); reader.Next(); {
		_, _ = hasher.Write(record[offset+reader.Start : offset+reader.End])
		if hasher.Sum64() == expectedHash {
			return offset + reader.End
		}
	}
	return 0
}
