package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testkit"
)

func TestValueFilesAsUsersSaveThem(t *testing.T) {
	for _, content := range []string{"\"é\"", "\ufeff\"é\"", "\xff\xfe\"\x00\xe9\x00\"\x00", "\xfe\xff\x00\"\x00\xe9\x00\""} {
		text, err := readValueFile(strings.NewReader(content), "-")
		if testkit.RequireNoError(t, err); string(text) != `"é"` {
			t.Errorf("%q is read as %q", content, text)
		}
	}
	if _, err := readValueFile(strings.NewReader(strings.Repeat(" ", maxValueFileBytes+1)), "-"); !strings.Contains(fmt.Sprint(err), "exceeds the limit") {
		t.Errorf("error = %v, expected the limit", err)
	}
}

func TestInvalidTransactionArgumentsAreNamedBeforeConnecting(t *testing.T) {
	for arguments, expected := range map[string]string{
		"tx list --status=stuck":                        `--status is "stuck", expected one of open, held, committed, aborted`,
		"tx list --older-than=2h --newer-than=1h":       "expected 0 <= older-than <= newer-than",
		"tx start settle":                               "usage: reprise tx start PROGRAM ID",
		"tx start settle c-1 --input=":                  "--input: malformed JSON at byte 0",
		"tx start settle c-1 --input-file=absent":       "--input-file absent: open absent: no such file",
		"tx start settle c-1 --input=1 --input-file=-":  "none of the others can be",
		"tx send proofs --attribute=a":                  `--attribute is "a", expected NAME=VALUE`,
		"tx send proofs --attribute=a=1 --attribute=a=": `--attribute defines "a" twice`,
		"tx read key":                 "[counter map] is required",
		"tx watch --cursor=1,x":       `--cursor is "1,x"`,
		"counter export --format=xml": `--format is "xml", expected jsonl or csv`,
		"counter export --output=.":   "is not a regular file",
	} {
		err := runCommand(t.Context(), append(strings.Fields(arguments), "--address="+reserveAddress(t))...)
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error = %v, expected %q", arguments, err, expected)
		}
	}
}
