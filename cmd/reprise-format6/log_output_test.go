package main

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestBlockedLogDropsWholeLinesAndReportsThem(t *testing.T) {
	const lineBytes, lineCount = 1024, 2 * maxQueuedLogBytes / 1024
	reader, output := io.Pipe()
	droppedCount := 0
	writer := &queuedWriter{output: output, reportLoss: func(count int) { droppedCount += count }}
	for range lineCount {
		fmt.Fprintln(writer, strings.Repeat("x", lineBytes-1))
	}
	go func() {
		writer.waitUntilDrained(testkit.Timeout)
		output.Close()
	}()
	written, err := io.ReadAll(reader)
	testkit.RequireNoError(t, err)
	if droppedCount == 0 || len(written) != (lineCount-droppedCount)*lineBytes {
		t.Errorf("%d bytes were written and %d lines dropped, of %d lines", len(written), droppedCount, lineCount)
	}
}
