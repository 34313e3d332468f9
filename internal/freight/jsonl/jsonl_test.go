package jsonl

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
)

func scanNumbers(text string) (numbers []int, err error) {
	parse := func(line []byte, number *int) (err error) {
		*number, err = strconv.Atoi(string(line))
		return err
	}
	err = Scan(strings.NewReader(text), parse, func(number *int) error {
		if *number < 0 {
			return errors.New("negative number")
		}
		numbers = append(numbers, *number)
		return nil
	})
	return numbers, err
}

func TestScanIgnoresByteOrderMarkCarriageReturnsAndBlankLines(t *testing.T) {
	numbers, err := scanNumbers("\xef\xbb\xbf1\r\n\r\n \t\n2\n3")
	if err != nil || !slices.Equal(numbers, []int{1, 2, 3}) {
		t.Errorf("got %v, %v", numbers, err)
	}
}

func TestScanKeepsOrderAndNamesFirstBadLine(t *testing.T) {
	const count = 500_000
	var text strings.Builder
	for number := range count {
		text.WriteString(strconv.Itoa(number) + "\n")
	}
	for suffix, expected := range map[string]string{
		"\nx\n-1\n":                         "line 500002: strconv",
		"-1\nx\n":                           "line 500001: negative number",
		strings.Repeat("1", MaxLineBytes+1): "line 500001: the line exceeds the limit",
	} {
		numbers, err := scanNumbers(text.String() + suffix)
		if err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("the error is %v; expected %q", err, expected)
		}
		if len(numbers) != count || !slices.IsSorted(numbers) {
			t.Errorf("got %d numbers; expected %d in order", len(numbers), count)
		}
	}
}

func TestConcurrentCallsWriteWholeLines(t *testing.T) {
	const partCount, partLength = 8, 40_000
	var output bytes.Buffer
	writer := NewWriter[int](&output)
	var parts sync.WaitGroup
	for part := range partCount {
		lines := make([]int, partLength)
		for index := range lines {
			lines[index] = part*partLength + index
		}
		parts.Go(func() { writer.WriteLines(lines) })
	}
	parts.Wait()
	err := writer.GetError()
	numbers, scanErr := scanNumbers(output.String())
	slices.Sort(numbers)
	if err != nil || scanErr != nil || len(slices.Compact(numbers)) != partCount*partLength {
		t.Errorf("got %d numbers, and the errors %v and %v", len(numbers), err, scanErr)
	}
}
