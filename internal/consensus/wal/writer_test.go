package wal

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestOnlySmallMeanRecordsArePadded(t *testing.T) {
	for largeBytes, expectsPadding := range map[int]bool{20 << 10: true, 100 << 10: false} {
		log, isPadded := openLog(t, simulation.NewDisk(1).Mount(), 0), false
		for index := range uint64(100) {
			dataBytes := []int{100, largeBytes}[index%2]
			testkit.RequireNoError(t, log.Append(nil, makeEntries(index+1, 1, 1, dataBytes), true))
			isPadded = isPadded || index >= 50 && log.active.fileBytes > roundUpToPage(log.active.getEndBytes())
		}
		if isPadded != expectsPadding {
			t.Errorf("with alternating records of 100 and %d bytes, isPadded is %v", largeBytes, isPadded)
		}
	}
}
