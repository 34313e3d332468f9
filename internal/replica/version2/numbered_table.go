package version2

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// maxDecodedRecordCount is the number of decoded records at which an entry ends with flushRecords.
const maxDecodedRecordCount = 1 << 14

// recordHeader is embedded in each record of a numberedTable.
type recordHeader struct {
	// Number is the record's key.
	Number uint64
	// stored is set if the table has an encoded version of the record.
	stored, deleted bool
}

func (h *recordHeader) getHeader() *recordHeader { return h }

type numberedRecord[T any] interface {
	*T
	// decodeFields fills a zero record, which then shares memory with encoded.
	decodeFields(encoded []byte)
	appendEncoding(buffer []byte) []byte
	getHeader() *recordHeader
}

// numberedTable is a table of records with numeric keys. A transaction passes through several entries in quick
// succession, so a record stays decoded until flushRecords, whose timing affects no result.
type numberedTable[T any, P numberedRecord[T]] struct {
	table memory.Table
	// records lists the decoded records, and decoded indexes them by number. They supersede those in table.
	records []P
	decoded map[uint64]P
}

func (t *numberedTable[T, P]) addPrefetch(number uint64) {
	var key numberKey
	t.table.AddPrefetch(key.encodeKey(number))
}

// getEncoded returns the table's version of a record, or nil.
func (t *numberedTable[T, P]) getEncoded(number uint64) []byte {
	var key numberKey
	encoded, _ := t.table.Get(key.encodeKey(number))
	return encoded
}

// createRecord adds a record under a number that is not in use.
func (t *numberedTable[T, P]) createRecord(number uint64) P {
	if t.decoded == nil {
		t.decoded = map[uint64]P{}
	}
	record := P(new(T))
	record.getHeader().Number = number
	t.decoded[number], t.records = record, append(t.records, record)
	return record
}

// findRecord returns the record, which the caller may modify, or nil.
func (t *numberedTable[T, P]) findRecord(number uint64) P {
	if record := t.decoded[number]; record != nil {
		if record.getHeader().deleted {
			return nil
		}
		return record
	}
	encoded := t.getEncoded(number)
	if encoded == nil {
		return nil
	}
	record := t.createRecord(number)
	record.getHeader().stored = true
	record.decodeFields(encoded)
	return record
}

// flushRecords makes table exact. It is called between entries.
func (t *numberedTable[T, P]) flushRecords() {
	var key numberKey
	var buffer []byte
	for batch := range slices.Chunk(t.records, prefetchBatchSize) {
		for _, record := range batch {
			t.addPrefetch(record.getHeader().Number)
		}
		t.table.Prefetch()
		for _, record := range batch {
			if header := record.getHeader(); !header.deleted {
				buffer = record.appendEncoding(buffer[:0])
				t.table.Put(key.encodeKey(header.Number), buffer)
			} else if header.stored {
				t.table.Delete(key.encodeKey(header.Number))
			}
		}
	}
	t.records = t.records[:0]
	clear(t.decoded)
}

func (s *State) flushRecords() {
	s.transactions.flushRecords()
	s.participations.flushRecords()
	s.messages.flushRecords()
	// Only now does no decoded record point into a replaced one.
	for _, table := range s.listTables() {
		table.ReclaimRecords()
	}
}
