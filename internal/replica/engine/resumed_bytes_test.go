package engine

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

// measureResumedBytes runs c, and returns the largest size of the rows that one entry has resumed.
func (c *cluster) measureResumedBytes() (maxBytes int) {
	resumedCount := 0
	c.observeResult = func(result *Result) {
		resumedCount, maxBytes = resumedCount+len(result.Resumed), max(maxBytes, len(result.Resumed)*largeRowBytes)
	}
	c.runUntilIdle()
	if resumedCount != largeRowCount {
		c.Fatalf("%d transactions have resumed, expected %d", resumedCount, largeRowCount)
	}
	return maxBytes
}

func TestWakeUpOfLargeRowsContinuesInLaterEntries(t *testing.T) {
	c, address := newCluster(t, 1), keyspace.NewAddress(keyspace.Topic, "name", "key")
	c.startLargeRows(func(int) []byte { return address })
	c.sendMessage(address, "", 0)
	if byteCount := c.measureResumedBytes(); byteCount > maxEntryOutputBytes {
		t.Errorf("one entry has resumed %d bytes of rows, expected at most %d", byteCount, maxEntryOutputBytes)
	}
}

func TestChunkThatAnswersLargeRowsContinuesInLaterEntries(t *testing.T) {
	c := newCluster(t, 2)
	getAddress := func(index int) []byte { return keyspace.NewAddress(keyspace.Channel, "name", c.findKey(index, 1)) }
	c.startLargeRows(getAddress)
	for index := range largeRowCount {
		c.sendMessage(getAddress(index), "", 0)
	}
	if byteCount := c.measureResumedBytes(); byteCount > maxEntryOutputBytes {
		t.Errorf("one entry has resumed %d bytes of rows, expected at most %d", byteCount, maxEntryOutputBytes)
	}
}

func TestMessagesForLargeRowsContinueInLaterEntries(t *testing.T) {
	c, address := newCluster(t, 1), keyspace.NewAddress(keyspace.Channel, "name", "key")
	c.startLargeRows(func(int) []byte { return address })
	for range largeRowCount {
		c.sendMessage(address, "", 0)
	}
	if byteCount := c.measureResumedBytes(); byteCount > maxEntryOutputBytes {
		t.Errorf("one entry has resumed %d bytes of rows, expected at most %d", byteCount, maxEntryOutputBytes)
	}
}
