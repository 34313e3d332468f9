package wal

import (
	"bytes"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// A device with physical sectors of 4 KiB can lose all of a sector that it is writing when the power fails.
func TestTornPageKeepsSyncedRecords(t *testing.T) {
	const segmentPath = testDirectory + "/0000000001.segment"
	// A log with an explicit SegmentBytes has the layout that earlier releases wrote.
	for _, firstSegmentBytes := range []int64{0, DefaultSegmentBytes} {
		for _, dataBytes := range []int{10, 700, 3900, 5000} {
			device, entries := simulation.NewDisk(1), makeEntries(1, 1, 4, dataBytes)
			log := openLog(t, device.Mount(), firstSegmentBytes)
			for index := range 3 {
				testkit.RequireNoError(t, log.Append(nil, entries[index:index+1], true))
			}
			if firstSegmentBytes != 0 {
				device.Crash()
				log = openLog(t, device.Mount(), 0)
			}
			before, err := disk.ReadFile(device.Mount(), segmentPath)
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, log.Append(nil, entries[3:], true))
			device.Crash()
			after, err := disk.ReadFile(device.Mount(), segmentPath)
			testkit.RequireNoError(t, err)
			before = padBuffer(before, int64(len(after)))
			for start := 0; start < len(after); start += pageBytes {
				if end := min(start+pageBytes, len(after)); !bytes.Equal(before[start:end], after[start:end]) {
					clear(after[start:end])
				}
			}
			testkit.RequireNoError(t, disk.WriteFileAtomically(device.Mount(), segmentPath, after))
			if lastIndex := openLog(t, device.Mount(), 0).GetLastIndex(); lastIndex < 3 {
				t.Errorf("firstSegmentBytes=%d, dataBytes=%d: %d of 3 synced entries remain", firstSegmentBytes, dataBytes, lastIndex)
			}
		}
	}
}
