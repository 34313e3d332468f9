// Package jsonl reads and writes large JSON Lines files on several goroutines.
package jsonl

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
)

const (
	// MaxLineBytes limits the length of one line.
	MaxLineBytes = 16 << 20
	chunkBytes   = 128 << 10
	// maxParallelism limits the chunks that are parsed at once.
	maxParallelism = 16
)

var byteOrderMark = []byte("\xef\xbb\xbf")

// chunk is a sequence of whole lines. Its parser fills the fields below done, then closes done.
type chunk[T any] struct {
	text            []byte
	firstLineNumber int
	done            chan struct{}
	records         []T
	lineNumbers     []int
	err             error
}

// Scan calls parse concurrently for each line that is not blank, and consume for the results in line
// order. It returns the first error with its line number. Neither function may retain its arguments.
func Scan[T any](reader io.Reader, parse func(line []byte, record *T) error, consume func(record *T) error) error {
	pool := sync.Pool{New: func() any { return new(chunk[T]) }}
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(make([]byte, chunkBytes), MaxLineBytes)
	scanner.Split(splitChunk)
	var pending []*chunk[T]
	consumeOldest := func() error {
		oldest := pending[0]
		pending = pending[1:]
		<-oldest.done
		defer pool.Put(oldest)
		for index := range oldest.records {
			if err := consume(&oldest.records[index]); err != nil {
				return fmt.Errorf("line %d: %w", oldest.lineNumbers[index], err)
			}
		}
		return oldest.err
	}

	lineNumber := 1
	for scanner.Scan() {
		next := pool.Get().(*chunk[T])
		next.text = append(next.text[:0], scanner.Bytes()...)
		next.firstLineNumber, next.done = lineNumber, make(chan struct{})
		lineNumber += bytes.Count(next.text, []byte{'\n'})
		go next.parseLines(parse)
		pending = append(pending, next)
		if len(pending) > getParallelism() {
			if err := consumeOldest(); err != nil {
				return err
			}
		}
	}
	for len(pending) > 0 {
		if err := consumeOldest(); err != nil {
			return err
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d: the line exceeds the limit of %d bytes", lineNumber, MaxLineBytes)
	}
	return scanner.Err()
}

func getParallelism() int { return min(runtime.GOMAXPROCS(0), maxParallelism) }

// splitChunk is a bufio.SplitFunc that returns all the complete lines in data.
func splitChunk(data []byte, atEOF bool) (advance int, token []byte, err error) {
	end := bytes.LastIndexByte(data, '\n') + 1
	if atEOF {
		end = len(data)
	}
	if end == 0 {
		return 0, nil, nil
	}
	return end, data[:end], nil
}

func (c *chunk[T]) parseLines(parse func(line []byte, record *T) error) {
	defer close(c.done)
	c.records, c.lineNumbers, c.err = c.records[:0], c.lineNumbers[:0], nil
	lineNumber := c.firstLineNumber - 1
	for line := range bytes.Lines(c.text) {
		lineNumber++
		line = bytes.TrimSpace(bytes.TrimPrefix(line, byteOrderMark))
		if len(line) == 0 {
			continue
		}
		var record T
		c.records = append(c.records, record)
		last := len(c.records) - 1
		if err := parse(line, &c.records[last]); err != nil {
			c.records, c.err = c.records[:last], fmt.Errorf("line %d: %w", lineNumber, err)
			return
		}
		c.lineNumbers = append(c.lineNumbers, lineNumber)
	}
}
