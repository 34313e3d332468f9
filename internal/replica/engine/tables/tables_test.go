package tables

import (
	"bufio"
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// bytesRecord is a decodedRecord whose content is its cell's.
type bytesRecord struct {
	RecordHeader
	content []byte
}

func (r *bytesRecord) ClearFields() { r.content = nil }

func (r *bytesRecord) InitializeFields() {}

func (r *bytesRecord) DecodeCell(content []byte) { r.content = content }

func (r *bytesRecord) AppendCell(buffer []byte) []byte { return append(buffer, r.content...) }

func (r *bytesRecord) GetRowBytes() int { return len(r.content) }

func (r *bytesRecord) IsCold() bool { return len(r.content)%2 == 0 }

func (r *bytesRecord) AppendShards(shards []int) []int {
	return append(shards, len(r.content)%3, len(r.content)%2)
}

func TestRecordTableMatchesMapWithEvictionAndReloading(t *testing.T) {
	source, content := rand.NewChaCha8([32]byte{1}), make([]byte, 80<<10)
	_, _ = source.Read(content)
	random, boundaries := rand.New(source), []int{0, 128, 1024, 4096, MaxColdCellBytes, 64 << 10}
	table, model := &RecordTable[bytesRecord, *bytesRecord]{}, map[uint64][]byte{}
	useRecord := func(number uint64) {
		record := table.FindRecord(number)
		if expected, exists := model[number]; exists != (record != nil) || exists && !bytes.Equal(record.content, expected) {
			t.Fatalf("record %d differs from the model, which has exists=%t and %d bytes", number, exists, len(expected))
		}
		value := content[random.IntN(1000):][:max(0, boundaries[random.IntN(len(boundaries))]+2-random.IntN(24))]
		switch action := random.IntN(5); {
		case action == 0:
		case record == nil:
			table.RecreateRecord(number).content, model[number] = value, value
		case action == 1:
			table.DeleteRecord(record)
			delete(model, number)
		case action == 2:
			value = record.content[len(record.content)/2:]
			fallthrough
		default:
			table.ModifyRecord(number).content, model[number] = value, bytes.Clone(value)
		}
	}
	var entryTime int64
	for entryIndex := range 3000 {
		table.ReuseRecords()
		for range random.IntN(5) {
			firstNumber := 1 + random.Uint64N(100)
			for range random.IntN(5) {
				useRecord(firstNumber + random.Uint64N(2))
			}
			table.EndCommand()
			if random.IntN(2) == 0 {
				table.ReuseRecords()
			}
		}
		entryTime += random.Int64N(100_000)
		table.EndEntry(entryTime)
		if entryIndex%100 != 99 {
			continue
		}
		table.FlushRecords()
		scanned := map[uint64][]byte{}
		table.ScanRecords(func(record *bytesRecord) { scanned[record.Number] = record.content })
		if !maps.EqualFunc(scanned, model, bytes.Equal) || table.Cells.GetCount() != len(model) {
			t.Fatalf("entry %d: the %d cells differ from the %d expected ones", entryIndex, table.Cells.GetCount(), len(model))
		}
		for shard := range 3 {
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(number uint64) bool {
				return len(model[number])%3 != shard && len(model[number])%2 != shard
			})
			if actual := table.ListNumbers(shard); !slices.Equal(actual, expected) {
				t.Fatalf("entry %d: shard %d has the records %v, expected %v", entryIndex, shard, actual, expected)
			}
		}
		if random.IntN(3) == 0 {
			var dump bytes.Buffer
			writer := bufio.NewWriter(&dump)
			testkit.RequireNoError(t, table.Cells.FreezeContent().Dump(writer))
			testkit.RequireNoError(t, writer.Flush())
			table = &RecordTable[bytesRecord, *bytesRecord]{}
			testkit.RequireNoError(t, table.Load(bufio.NewReader(&dump)))
			table.BuildIndexes(Indexer[*bytesRecord]{Add: func(*bytesRecord) {}})
		}
	}
}

func TestArenaElementsAreZeroAndDistinct(t *testing.T) {
	const maxRetainedCount = maxArenaBlocks * arenaBlockLength
	var elements Arena[int]
	for _, count := range []int{arenaBlockLength, arenaBlockLength + 1, 1, maxRetainedCount, maxRetainedCount + 1, 2} {
		pointers := make([]*int, count)
		for index := range pointers {
			pointers[index] = elements.AllocateElement()
			*pointers[index] += index + 1
		}
		for index, pointer := range pointers {
			if *pointer != index+1 {
				t.Fatalf("element %d of %d is %d, expected %d", index, count, *pointer, index+1)
			}
		}
		elements.ReleaseElements()
	}
}
