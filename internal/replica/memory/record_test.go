package memory

import (
	"bufio"
	"errors"
	"io"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
)

func TestEveryFlippedBitOfRecordIsDetected(t *testing.T) {
	var table Table
	key := []byte("key")
	table.Put(key, []byte("value"))
	record := table.findRecord(key).record
	slot := record[:len(record)+checksumBytes]
	getValue := func() (err error) {
		defer func() { err, _ = recover().(error) }()
		table.Get(key)
		return nil
	}
	for bit := range 8 * len(slot) {
		slot[bit/8] ^= 1 << (bit % 8)
		getError, dumpError := getValue(), table.FreezeContent().Dump(bufio.NewWriter(io.Discard))
		if !errors.Is(getError, platform.ErrDamagedMemory) || !errors.Is(dumpError, platform.ErrDamagedMemory) {
			t.Errorf("bit %d: Get fails with %v and Dump with %v, expected ErrDamagedMemory", bit, getError, dumpError)
		}
		slot[bit/8] ^= 1 << (bit % 8)
	}
}
