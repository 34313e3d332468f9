package history

import (
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/history/columnar"
	"github.com/gendry-freight/reprise/internal/replica/history/hashindex"
	"github.com/gendry-freight/reprise/internal/replica/history/pagelog"
)

// maxPageItemCount ends a page after the block that reaches it. A larger page spreads its shapes over more items, but a
// query reads and verifies the whole page for one item.
const maxPageItemCount = 1536

// pageBuilder converts blocks to pages and index entries.
type pageBuilder struct {
	// pages and entries are the output. They are valid until clearOutput.
	pages   [][partCount]pagelog.Page
	entries []hashindex.Entry
	data    []byte

	// The following fields belong to the unfinished page.
	blocks, items [partCount]columnar.Encoder
	page          pagelog.Page
	// sequence belongs to the current block, and references has one element per outcome of it.
	sequence   uint64
	references []columnar.References
}

func (b *pageBuilder) clearOutput() {
	b.pages, b.entries, b.data = b.pages[:0], b.entries[:0], b.data[:0]
}

// addBlock adds a block with a higher sequence than the previous one. After an error, the builder must be discarded.
func (b *pageBuilder) addBlock(sequence uint64, encoded []byte) (blockHeader, error) {
	itemCount := max(b.items[partTombstones].GetRowCount(), b.items[partReceipts].GetRowCount())
	if sequence != b.page.Last+1 || itemCount >= maxPageItemCount {
		b.finishPage()
	}
	b.sequence = sequence
	visitor := blockVisitor{visitOutcome: b.addOutcome, visitReceipt: b.addReceipt, visitAudit: b.addAudit}
	header, err := parseBlock(sequence, encoded, visitor)
	if err != nil {
		return header, err
	}
	clear(b.references)
	b.references = b.references[:0]
	for p := range partCount {
		row := &b.blocks[p]
		row.AddNumber(uint64(b.items[p].GetRowCount()))
		if p == partTombstones {
			row.AddNumber(uint64(header.time))
			row.AddNumber(header.previousHash)
			row.AddNumber(header.detailsHash)
		}
		row.EndRow()
	}
	if b.page.First == 0 {
		b.page.First = sequence
	}
	b.page.Last, b.page.Time = sequence, header.time
	return header, nil
}

func (b *pageBuilder) addOutcome(_ int, outcome *historypb.Outcome) bool {
	id := aliasBytes(outcome.Id)
	b.entries = append(b.entries, newOutcomeEntry(b.sequence, outcome))
	b.references = append(b.references, columnar.References{id, outcome.Result})

	row := &b.items[partTombstones]
	row.AddField(id, columnar.Text)
	row.AddField(aliasBytes(outcome.ErrorCode), columnar.Text)
	row.AddNumber(encodeTimestamp(outcome.Timestamp, row.GetRowCount()))
	if outcome.StartDigest != 0 || outcome.OriginTime != 0 {
		row.AddNumber(outcome.StartDigest)
	}
	if outcome.OriginTime != 0 {
		row.AddNumber(uint64(outcome.OriginTime))
		row.AddNumber(uint64(outcome.OriginGroup))
	}
	row.EndRow()

	row = &b.items[partResults]
	row.AddField(outcome.Result, columnar.Payload)
	row.AddField(aliasBytes(outcome.ErrorMessage), columnar.Text)
	if outcome.ReleasePending {
		row.AddNumber(1)
	} else {
		row.AddNumber(0)
	}
	if len(outcome.SideEffects)+len(outcome.Annotations) > 0 {
		row.AddField(outcome.SideEffects, columnar.Random)
	}
	if len(outcome.Annotations) > 0 {
		row.AddField(outcome.Annotations, annotationsFormat)
	}
	row.EndRow()
	return true
}

func (b *pageBuilder) addReceipt(receipt *historypb.MessageReceipt) {
	b.entries = append(b.entries, newReceiptEntry(b.sequence, receipt))
	b.page.ExpiryTime = max(b.page.ExpiryTime, receipt.ExpiryTime)
	row := &b.items[partReceipts]
	row.AddField(receipt.Digest, columnar.Random)
	row.AddNumber(uint64(receipt.ExpiryTime))
	row.AddNumber(receipt.ContentDigest)
	if receipt.ShardNumber != 0 {
		row.AddNumber(uint64(receipt.ShardNumber))
	}
	row.EndRow()
}

func (b *pageBuilder) addAudit(index int, audit []byte) {
	row := &b.items[partAudits]
	if index < len(b.references) {
		row.SetReferences(b.references[index])
	}
	row.AddField(audit, auditFormat)
	row.EndRow()
}

// finishPage adds the blocks since the previous call, if there are any, to pages.
func (b *pageBuilder) finishPage() {
	if b.page.First == 0 {
		return
	}
	var pages [partCount]pagelog.Page
	for p := range partCount {
		start := len(b.data)
		b.data = b.items[p].AppendTable(b.blocks[p].AppendTable(b.data))
		pages[p] = b.page
		pages[p].Data = b.data[start:]
	}
	b.pages, b.page = append(b.pages, pages), pagelog.Page{}
}
