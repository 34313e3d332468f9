package workerpool

import (
	"bytes"
	"log/slog"
	"strings"
	"time"
)

const (
	// maxLineBytes is the length to which a line of output is truncated.
	maxLineBytes = 1 << 10
	// At most maxLinesPerWindow lines of one worker are logged in each logWindow.
	maxLinesPerWindow = 50
	logWindow         = 10 * time.Second
)

// outputMonitor receives a worker's standard output and error. It logs a bounded part, and keeps what
// explains an exit. Its fields may be read once the process has exited.
type outputMonitor struct {
	logger *slog.Logger
	// firstBytes is the start of the output.
	firstBytes []byte
	crash      crashReport

	line            []byte
	windowStart     time.Time
	windowLineCount int
}

func (m *outputMonitor) Write(data []byte) (int, error) {
	m.firstBytes = appendTruncated(m.firstBytes, data)
	for part := range bytes.Lines(data) {
		m.line = appendTruncated(m.line, part)
		if part[len(part)-1] == '\n' {
			m.flushLine()
		}
	}
	return len(data), nil
}

func appendTruncated(buffer, data []byte) []byte {
	return append(buffer, data[:min(len(data), maxLineBytes-len(buffer))]...)
}

func (m *outputMonitor) flushLine() {
	line := strings.ToValidUTF8(string(bytes.TrimSpace(m.line)), "?")
	m.line = m.line[:0]
	if line == "" {
		return
	}
	m.crash.addLine(line)
	if now := time.Now(); now.Sub(m.windowStart) >= logWindow {
		m.windowStart, m.windowLineCount = now, 0
	}
	m.windowLineCount++
	if m.windowLineCount <= maxLinesPerWindow {
		m.logger.Info("worker output", "line", line)
	} else if m.windowLineCount == maxLinesPerWindow+1 {
		m.logger.Info("further worker output is dropped", "max_lines", maxLinesPerWindow, "window", logWindow)
	}
}
