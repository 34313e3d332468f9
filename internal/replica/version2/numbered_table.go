package version2

import "slices"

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
	encoded map[uint64][]byte
	// records lists the decoded records, and decoded indexes them by number. They supersede the encoded ones.
	records []P
	decoded map[uint64]P
}

func (t *numberedTable[T, P]) resetElements(count uint64) {
	t.encoded, t.decoded = make(map[uint64][]byte, count), map[uint64]P{}
}

func (t *numberedTable[T, P]) loadElement(key, value []byte) { t.encoded[decodeNumberKey(key)] = value }

// createRecord adds a record under a number that is not in use.
func (t *numberedTable[T, P]) createRecord(number uint64) P {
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
	encoded, exists := t.encoded[number]
	if !exists {
		return nil
	}
	record := t.createRecord(number)
	record.getHeader().stored = true
	record.decodeFields(encoded)
	return record
}

// flushRecords makes encoded exact. It is called between entries.
func (t *numberedTable[T, P]) flushRecords() {
	var buffer []byte
	for _, record := range t.records {
		if header := record.getHeader(); !header.deleted {
			buffer = record.appendEncoding(buffer[:0])
			t.encoded[header.Number] = slices.Clone(buffer)
		} else if header.stored {
			delete(t.encoded, header.Number)
		}
	}
	t.records = nil
	clear(t.decoded)
}

func (s *State) flushRecords() {
	s.transactions.flushRecords()
	s.participations.flushRecords()
	s.messages.flushRecords()
}
