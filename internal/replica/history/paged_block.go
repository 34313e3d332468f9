package history

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/history/columnar"
)

// pagedBlock is the blockReader for a block in the logs. Each method reads only the parts and rows that it needs.
type pagedBlock struct {
	pages    *pageReader
	sequence uint64
	// expiry hides what has expired, but shares a segment with what has not.
	expiry expiry
}

// locateDetails returns the items of partResults or partAudits.
func (b pagedBlock) locateDetails(p part, isNeeded bool) (itemRange, error) {
	if !isNeeded || b.sequence <= b.expiry.RetentionSequence {
		return itemRange{}, nil
	}
	return b.pages.locateItems(p, b.sequence)
}

// readHeader returns a header without the block's own hash.
func (b pagedBlock) readHeader() (header blockHeader, tombstones itemRange, err error) {
	tombstones, err = b.pages.locateItems(partTombstones, b.sequence)
	if err != nil {
		return header, tombstones, err
	}
	row := &tombstones.blockRow
	header.sequence, header.time = b.sequence, int64(row.ReadNumber())
	header.previousHash, header.detailsHash = row.ReadNumber(), row.ReadNumber()
	return header, tombstones, tombstones.checkReads()
}

func (b pagedBlock) readTime() (int64, error) {
	header, _, err := b.readHeader()
	return header.time, err
}

func (b pagedBlock) visitIDs(visit func(index int, id []byte) bool) error {
	tombstones, err := b.pages.locateItems(partTombstones, b.sequence)
	var row columnar.Row
	for index := range tombstones.getCount() {
		tombstones.seekItem(&row, index)
		if !visit(index, b.readField(&row)) {
			break
		}
	}
	return cmp.Or(err, tombstones.checkReads())
}

func (b pagedBlock) visitReceipts(visit func(*historypb.MessageReceipt)) error {
	receipts, err := b.pages.locateItems(partReceipts, b.sequence)
	var row columnar.Row
	var receipt historypb.MessageReceipt
	for index := range receipts.getCount() {
		receipts.seekItem(&row, index)
		receipt.Digest = b.readField(&row)
		receipt.ExpiryTime, receipt.ContentDigest = int64(row.ReadNumber()), row.ReadNumber()
		receipt.ShardNumber = 0
		if row.HasField() {
			receipt.ShardNumber = uint32(row.ReadNumber())
		}
		if b.sequence > b.expiry.RetentionSequence || receipt.ExpiryTime > b.expiry.ReceiptCutoff {
			visit(&receipt)
		}
	}
	return cmp.Or(err, receipts.checkReads())
}

// readField returns the next field of row, which is valid until the next call.
func (b pagedBlock) readField(row *columnar.Row) []byte {
	b.pages.fieldBuffer = row.AppendField(b.pages.fieldBuffer[:0])
	return b.pages.fieldBuffer
}

// outcomeRanges locates everything about a block's outcomes.
type outcomeRanges struct {
	header                      blockHeader
	tombstones, results, audits itemRange
}

func (b pagedBlock) locateOutcomes(includeAudit bool) (r outcomeRanges, err error) {
	r.header, r.tombstones, err = b.readHeader()
	if err == nil {
		r.results, err = b.locateDetails(partResults, true)
	}
	if err == nil {
		// An audit refers to its result, which retention may have deleted first.
		r.audits, err = b.locateDetails(partAudits, includeAudit && r.results.page != nil)
	}
	return r, err
}

func (r *outcomeRanges) checkReads() error {
	return cmp.Or(r.tombstones.checkReads(), r.results.checkReads(), r.audits.checkReads())
}

func (b pagedBlock) readTombstone(tombstones *itemRange, index int, outcome *historypb.Outcome) {
	var row columnar.Row
	tombstones.seekItem(&row, index)
	outcome.Id = string(b.readField(&row))
	outcome.ErrorCode = string(b.readField(&row))
	outcome.Timestamp = decodeTimestamp(row.ReadNumber(), tombstones.start+index)
	outcome.StartDigest, outcome.OriginTime, outcome.OriginGroup = 0, 0, 0
	if row.HasField() {
		outcome.StartDigest = row.ReadNumber()
	}
	if row.HasField() {
		outcome.OriginTime, outcome.OriginGroup = int64(row.ReadNumber()), uint32(row.ReadNumber())
	}
}

func (b pagedBlock) readOutcome(ranges *outcomeRanges, index int, outcome *historypb.Outcome) {
	b.readTombstone(&ranges.tombstones, index, outcome)
	if index < ranges.results.getCount() {
		var row columnar.Row
		ranges.results.seekItem(&row, index)
		outcome.Result = append([]byte(nil), b.readField(&row)...)
		outcome.ErrorMessage = string(b.readField(&row))
		outcome.ReleasePending = row.ReadNumber() != 0
		if row.HasField() {
			outcome.SideEffects = append([]byte(nil), b.readField(&row)...)
		}
		if row.HasField() {
			outcome.Annotations = slices.Clone(b.readField(&row))
		}
	}
}

func (b pagedBlock) readAudit(ranges *outcomeRanges, index int, outcome *historypb.Outcome) []byte {
	row := columnar.Row{References: columnar.References{aliasBytes(outcome.Id), outcome.Result}}
	ranges.audits.seekItem(&row, index)
	return slices.Clone(b.readField(&row))
}

func (b pagedBlock) readEntries(indexes []int, includeAudit bool, store func(index int, entry Entry)) error {
	ranges, err := b.locateOutcomes(includeAudit)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		entry := Entry{Outcome: &historypb.Outcome{}, Time: ranges.header.time}
		b.readOutcome(&ranges, index, entry.Outcome)
		if index < ranges.audits.getCount() {
			entry.Audit = &historypb.Audit{}
			if err := entry.Audit.UnmarshalVTUnsafe(b.readAudit(&ranges, index, entry.Outcome)); err != nil {
				return newDecodeError(b.sequence, err)
			}
		}
		store(index, entry)
	}
	return ranges.checkReads()
}

func (b pagedBlock) copyBlock(includeAudit bool) (*historypb.Block, error) {
	ranges, err := b.locateOutcomes(includeAudit)
	if err != nil {
		return nil, err
	}
	header, outcomes := ranges.header, make([]historypb.Outcome, ranges.tombstones.getCount())
	block := &historypb.Block{
		Sequence: b.sequence, Time: header.time, PreviousHash: header.previousHash, DetailsHash: header.detailsHash,
	}
	for index := range outcomes {
		b.readOutcome(&ranges, index, &outcomes[index])
		if outcomes[index].OriginTime == 0 {
			block.Outcomes = append(block.Outcomes, &outcomes[index])
		} else {
			block.Copies = append(block.Copies, &outcomes[index])
		}
		if index < ranges.audits.getCount() {
			block.Audits = append(block.Audits, b.readAudit(&ranges, index, &outcomes[index]))
		}
	}
	err = b.visitReceipts(func(receipt *historypb.MessageReceipt) {
		block.Messages = append(block.Messages, &historypb.MessageReceipt{
			Digest: slices.Clone(receipt.Digest), ExpiryTime: receipt.ExpiryTime, ContentDigest: receipt.ContentDigest, ShardNumber: receipt.ShardNumber,
		})
	})
	return block, cmp.Or(err, ranges.checkReads())
}

// verifyBlock loads the pages of all parts, which verifies their checksums.
func (b pagedBlock) verifyBlock() (header blockHeader, readBytes int, err error) {
	startBytes := b.pages.readBytes
	ranges, err := b.locateOutcomes(true)
	if err == nil {
		_, err = b.pages.locateItems(partReceipts, b.sequence)
	}
	if err != nil {
		return header, 0, err
	}
	var outcome historypb.Outcome
	var outcomesHash uint64
	for index := range ranges.tombstones.getCount() {
		b.readTombstone(&ranges.tombstones, index, &outcome)
		outcomesHash = historyhash.HashOutcome(outcomesHash, &outcome)
	}
	ranges.header.setHash(outcomesHash)
	return ranges.header, b.pages.readBytes - startBytes, ranges.checkReads()
}
