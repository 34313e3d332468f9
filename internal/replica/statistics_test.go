package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
)

func TestAbortCodesAreBounded(t *testing.T) {
	s, codes := NewStatistics(), []string{"\xff", strings.Repeat("x", maxProgramCodeBytes+1)}
	for index := range maxProgramCodeCount + 10 {
		codes = append(codes, fmt.Sprint("code_", index))
	}
	s.recordOwnEntry(&entryEvents{abortCodes: append(codes, abortcode.Panic, "code_0")}, 0)
	counts := s.GetCounts().AbortCounts
	actual := []uint64{uint64(len(counts)), counts[otherAbortCode], counts[abortcode.Panic], counts["code_0"]}
	if expected := []uint64{uint64(len(abortcode.BuiltIn)) + 1 + maxProgramCodeCount, 12, 1, 2}; !slices.Equal(actual, expected) {
		t.Errorf("the number of codes and the counts of other, panic and code_0 are %v, expected %v", actual, expected)
	}
}
