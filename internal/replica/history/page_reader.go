package history

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/history/columnar"
	"github.com/gendry-freight/reprise/internal/replica/history/pagelog"
)

// pageReader holds the latest page of each part that a job has read. It is confined to one queue.
type pageReader struct {
	pages [partCount]loadedPage
	// droppedSequence is the last block of which retention may have deleted a part.
	droppedSequence *atomic.Uint64
	// readBytes is the total size of the pages that were read.
	readBytes int
	// fieldBuffer holds the latest field that was decoded.
	fieldBuffer []byte
}

type loadedPage struct {
	source *pagelog.Reader
	// last is 0 unless blocks and items are valid.
	first, last   uint64
	blocks, items columnar.Table
}

// itemRange locates a block's items in one part. Its page is nil if that part has expired.
type itemRange struct {
	page       *loadedPage
	start, end int
	// blockRow is positioned behind the item count.
	blockRow columnar.Row
}

func newPageReader(logs *partLogs, droppedSequence *atomic.Uint64) *pageReader {
	r := &pageReader{droppedSequence: droppedSequence}
	for p, log := range logs {
		r.pages[p].source = pagelog.NewReader(log)
	}
	return r
}

// forgetPages ends a job. No page is used by a later job, because its checksum is verified only when it is read.
func (r *pageReader) forgetPages() {
	for p := range r.pages {
		page := &r.pages[p]
		page.last = 0
		page.blocks.Clear()
		page.items.Clear()
		page.source.ReleasePage()
	}
}

// locateItems invalidates the earlier results for the same part, unless they are in the same page.
func (r *pageReader) locateItems(p part, sequence uint64) (itemRange, error) {
	page := &r.pages[p]
	if sequence < page.first || sequence > page.last {
		stored, err := page.source.ReadPage(sequence)
		page.last = 0
		if errors.Is(err, pagelog.ErrNotFound) {
			if p != partTombstones && sequence <= r.droppedSequence.Load() {
				return itemRange{}, nil
			}
			err = fmt.Errorf("%w: the %s of history block %d are missing", platform.ErrCorrupt, partNames[p], sequence)
		}
		if err == nil {
			err = page.parseTables(stored)
		}
		if err != nil {
			return itemRange{}, err
		}
		r.readBytes += len(stored.Data)
	}
	located := itemRange{page: page}
	if sequence > page.first {
		page.blocks.SeekRow(&located.blockRow, int(sequence-page.first-1))
		located.start = int(located.blockRow.ReadNumber())
	}
	page.blocks.SeekRow(&located.blockRow, int(sequence-page.first))
	located.end = int(located.blockRow.ReadNumber())
	if located.start < 0 || located.end < located.start || located.end > page.items.GetRowCount() {
		return itemRange{}, newDecodeError(sequence, columnar.ErrMalformed)
	}
	return located, located.checkReads()
}

func (p *loadedPage) parseTables(stored pagelog.Page) error {
	remaining, err := p.blocks.Parse(stored.Data)
	if err == nil {
		_, err = p.items.Parse(remaining)
	}
	if err != nil {
		return newDecodeError(stored.First, err)
	}
	p.first, p.last = stored.First, stored.Last
	return nil
}

func (r *itemRange) getCount() int { return r.end - r.start }

// seekItem positions row at the block's item with the given index.
func (r *itemRange) seekItem(row *columnar.Row, index int) { r.page.items.SeekRow(row, r.start+index) }

// checkReads must follow the reads of rows, before their values leave the job.
func (r *itemRange) checkReads() error {
	if r.page == nil {
		return nil
	}
	if err := cmp.Or(r.page.blocks.CheckReads(), r.page.items.CheckReads()); err != nil {
		return newDecodeError(r.page.first, err)
	}
	return nil
}
