package memory

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
)

func dumpView(t *testing.T, view View) []byte {
	defer view.Release()
	var dump bytes.Buffer
	writer := bufio.NewWriter(&dump)
	if err := errors.Join(view.Dump(writer), writer.Flush()); err != nil {
		t.Fatal(err)
	}
	return dump.Bytes()
}

func TestFrozenCellTableIgnoresLaterWrites(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[uint64]string{}
	var table CellTable
	writeRandomly := func() {
		for range 5000 {
			key := random.Uint64N(1000) << 52
			content, cell := table.Take(key)
			if string(content) != expected[key] {
				t.Fatalf("key %#x has %q, expected %q", key, content, expected[key])
			}
			if random.IntN(3) == 0 {
				table.Delete(cell)
				delete(expected, key)
			} else {
				expected[key] = strings.Repeat(fmt.Sprint(random.IntN(10)), random.IntN(1<<random.IntN(17)))
				table.Return(key, table.Put(key, cell, []byte(expected[key])))
			}
			table.ReclaimRecords()
		}
	}
	writeRandomly()
	view, frozen, hash := table.FreezeContent(), maps.Clone(expected), table.GetHash()
	writeRandomly()
	var loaded CellTable
	if err := loaded.Load(bufio.NewReader(bytes.NewReader(dumpView(t, view)))); err != nil {
		t.Fatal(err)
	}
	scanned := map[uint64]string{}
	loaded.Scan(func(key uint64, content []byte) { scanned[key] = string(content) })
	if !maps.Equal(scanned, frozen) || loaded.GetHash() != hash {
		t.Errorf("%d cells with the hash %x were loaded, expected %d with %x", len(scanned), loaded.GetHash(),
			len(frozen), hash)
	}
}

func TestEveryFlippedBitOfACellIsDetected(t *testing.T) {
	const content = "content"
	for bit := range 8 * (cellHeaderBytes + len(content)) {
		var table CellTable
		cell := table.Put(7, Cell{}, []byte(content))
		table.Return(7, cell)
		dump := dumpView(t, table.FreezeContent())
		dump[1+bit/8] ^= 1 << (bit % 8)
		if new(CellTable).Load(bufio.NewReader(bytes.NewReader(dump))) == nil {
			t.Fatalf("Load accepts a cell whose bit %d is flipped", bit)
		}
		table.cells.getRecord(cell.handle)[bit/8] ^= 1 << (bit % 8)
		requireDamagePanic(t, func() { table.Get(7) })
	}
}

func TestSpareSlotsAreInNoScan(t *testing.T) {
	const cellCount = 5000
	var table CellTable
	for key := range uint64(cellCount) {
		table.Return(key, table.Put(key, Cell{}, make([]byte, key%100)))
	}
	for key := uint64(0); key < cellCount; key += 2 {
		_, cell := table.Take(key)
		table.Delete(cell)
	}
	scannedCount := 0
	table.Scan(func(uint64, []byte) { scannedCount++ })
	if scannedCount != cellCount/2 {
		t.Errorf("Scan visited %d cells, expected %d", scannedCount, cellCount/2)
	}
}
