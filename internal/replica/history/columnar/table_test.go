package columnar

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const sampleUUID = "18f78e11-2173-2820-610a-21c03f5aeec7"

var (
	innerFormat = NewMessageFormat(FieldFormats{2: Payload, 3: Random, 4: Symbol})
	allFormats  = []Format{Text, Symbol, Random, Payload, innerFormat, NewMessageFormat(FieldFormats{1: innerFormat})}

	samples = []string{
		"", "0", "00", "007 of 9999999999999999999 or 18446744073709551616", "c-" + sampleUUID, sampleUUID + sampleUUID,
		strings.ToUpper(sampleUUID), "0123456789abcdef/0123456789abcdef0", `{"price":186,"rate":-0.050}`,
		strings.Repeat("ab", maxTextBytes/2), strings.Repeat("1 ", maxTextBytes),
		// CBOR, including floats, an indefinite length, heads that are longer than necessary, and a long key.
		"\xd9\xe5\xa1\xa3dbase\x1a\x00\x01n\xa5gcarriericarrier-3\x01\x83\x38\x63\xf5\xfb\x00\x00\x00\x00\x00\x00\x00\x01",
		"\x82\x9f\x01\xff\x02", "\x83\x18\x01\x78\x01a\x1b\xff\xff\xff\xff\xff\xff\xff\xff", "\xbb\x80\x00\x00\x00\x00\x00\x00\x00\x01",
		"\xa1\x79\x01\x00" + strings.Repeat("k", 256) + "\x59\x01\x2c" + strings.Repeat("v", 300),
		// Protobuf, including a padded varint, a two-byte tag, a fixed32 and a two-byte length.
		"\x0a\x13\x0a\x03a-1\x12\x02\x81\x05\x1a\x02xy\x22\x01z\x28\xc8\x01\x19\x01\x02\x03\x04\x05\x06\x07\x08",
		"\x08\x80\x00\x10\x01", "\x08\x01\x82\x01\x01a", "\x0d\x01\x02\x03\x04", "\x1a\xac\x02" + strings.Repeat("r", 300),
		"\x08\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
	}
)

func parseWholeTable(t testing.TB, encoded []byte) *Table {
	t.Helper()
	table := &Table{}
	if remaining, err := table.Parse(encoded); err != nil || len(remaining) > 0 {
		t.Fatalf("Parse left %d bytes with error %v", len(remaining), err)
	}
	return table
}

// requireRoundTrip stores each value in every format, with its predecessor as a reference.
func requireRoundTrip(t *testing.T, encoder *Encoder, values [][]byte) {
	t.Helper()
	getReferences := func(index int) References { return References{nil, values[(index+len(values)-1)%len(values)]} }
	for index, value := range values {
		encoder.SetReferences(getReferences(index))
		for _, format := range allFormats {
			encoder.AddField(value, format)
		}
		encoder.EndRow()
	}
	table := parseWholeTable(t, encoder.AppendTable(nil))
	for index, expected := range slices.Backward(values) {
		row := Row{References: getReferences(index)}
		table.SeekRow(&row, index)
		for formatIndex := range allFormats {
			if actual := row.AppendField(nil); !bytes.Equal(actual, expected) {
				t.Fatalf("row %d in format %d is %q, expected %q", index, formatIndex, actual, expected)
			}
		}
	}
	testkit.RequireNoError(t, table.CheckReads())
}

func TestMutatedValuesRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var encoder Encoder
	for range 100 {
		values := make([][]byte, 1+random.IntN(1000))
		for index := range values {
			value := []byte(samples[random.IntN(len(samples))])
			for len(value) > 0 && random.IntN(2) == 0 {
				switch offset := random.IntN(len(value)); random.IntN(4) {
				case 0:
					value = value[:offset]
				case 1:
					value[offset] = byte(random.Uint32())
				default:
					value[offset] ^= 1 << random.IntN(8)
				}
			}
			values[index] = value
		}
		requireRoundTrip(t, &encoder, values)
	}
}

func FuzzRoundTrip(f *testing.F) {
	for index, sample := range samples {
		f.Add([]byte(sample), []byte(samples[(index+1)%len(samples)]))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		requireRoundTrip(t, &Encoder{}, [][]byte{first, second, first, first, nil})
	})
}

func TestColumnsHaveTheExpectedSize(t *testing.T) {
	const rowCount = 1000
	random := rand.New(rand.NewPCG(1, 2))
	for name, test := range map[string]struct {
		getValue      func(index uint64) uint64
		maxBitsPerRow float64
	}{
		"constant":  {func(uint64) uint64 { return math.MaxUint64 }, 0.5},
		"offset":    {func(uint64) uint64 { return 1<<60 + random.Uint64N(1000) }, 10.5},
		"multiples": {func(uint64) uint64 { return 3 + 1024*random.Uint64N(16) }, 4.5},
		"runs":      {func(index uint64) uint64 { return index / 100 * 1_000_003 }, 2},
		"outliers":  {func(index uint64) uint64 { return random.Uint64N(8) + index%100/99<<50 }, 5},
		"random":    {func(uint64) uint64 { return random.Uint64() }, 64.5},
	} {
		var encoder Encoder
		values := make([]uint64, rowCount)
		for index := range values {
			values[index] = test.getValue(uint64(index))
			encoder.AddNumber(values[index])
			encoder.AddNumber(values[index]) // A copy takes no space.
			encoder.EndRow()
		}
		encoded := encoder.AppendTable(nil)
		if actual := 8 * float64(len(encoded)) / rowCount; actual > test.maxBitsPerRow {
			t.Errorf("%s: a row has %.1f bits, expected at most %.1f", name, actual, test.maxBitsPerRow)
		}
		table := parseWholeTable(t, encoded)
		for index, expected := range values {
			var row Row
			table.SeekRow(&row, index)
			if first, second := row.ReadNumber(), row.ReadNumber(); first != expected || second != expected {
				t.Fatalf("%s: row %d has %d and %d, expected %d", name, index, first, second, expected)
			}
		}
	}
}

func TestWrongReadIsReported(t *testing.T) {
	var encoder Encoder
	encoder.AddNumber(1)
	encoder.EndRow()
	encoded := encoder.AppendTable(nil)
	for name, readRow := range map[string]func(*Table, *Row){
		"row index":   func(table *Table, row *Row) { table.SeekRow(row, 1) },
		"field type":  func(_ *Table, row *Row) { row.AppendField(nil) },
		"field count": func(_ *Table, row *Row) { _, _ = row.ReadNumber(), row.ReadNumber() },
	} {
		table, row := parseWholeTable(t, encoded), &Row{}
		table.SeekRow(row, 0)
		readRow(table, row)
		if err := table.CheckReads(); err != ErrMalformed {
			t.Errorf("with a wrong %s the error is %v, expected ErrMalformed", name, err)
		}
	}
}

// FuzzParse reads a table with arbitrary metadata and data.
func FuzzParse(f *testing.F) {
	var encoder Encoder
	for _, format := range allFormats {
		for index := range 200 {
			encoder.AddNumber(uint64(index / 50))
			encoder.AddField(fmt.Appendf(nil, "%s %d", samples[index%4*5%len(samples)], index*index), format)
			encoder.EndRow()
		}
		encoded := &byteReader{remaining: encoder.AppendTable(nil)}
		metadata, err := s2.Decode(nil, encoded.readBytes(encoded.readCount(math.MaxInt)))
		testkit.RequireNoError(f, err)
		f.Add(metadata, encoded.remaining)
	}
	f.Fuzz(func(_ *testing.T, metadata, data []byte) {
		compressed := s2.Encode(nil, metadata)
		var table Table
		_, _ = table.Parse(slices.Concat(binary.AppendUvarint(nil, uint64(len(compressed))), compressed, data))
		for index := range min(table.GetRowCount(), 200) {
			var row Row
			table.SeekRow(&row, index)
			_, _ = row.ReadNumber(), row.AppendField(nil)
		}
	})
}
