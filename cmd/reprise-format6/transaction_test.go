package main

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestValueFilesAsUsersSaveThem(t *testing.T) {
	for _, content := range []string{"\"é\"", "\ufeff\"é\"", "\xff\xfe\"\x00\xe9\x00\"\x00", "\xfe\xff\x00\"\x00\xe9\x00\""} {
		text, err := readValueFile(strings.NewReader(content), "-")
		testkit.RequireNoError(t, err)
		if string(text) != `"é"` {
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

func TestUnknownOutcomeOfARandomMessageIDIsNotRetryable(t *testing.T) {
	failure, _ := explainMessageError(client.ErrOutcomeUnknown, "random", true).(commandFailure)
	if failure.exitStatus != 1 || !strings.Contains(failure.Error(), `--id "random"`) {
		t.Errorf("the failure is %#v, expected the exit status 1 and the ID", failure)
	}
	for cause, hasRandomID := range map[error]bool{client.ErrOutcomeUnknown: false, client.ErrUnavailable: true} {
		err := explainMessageError(cause, "id", hasRandomID)
		if err != cause {
			t.Errorf("with hasRandomID=%t the error is %#v, expected the retryable %v", hasRandomID, err, cause)
		}
	}
}

func TestCSVKeyIsNotAFormula(t *testing.T) {
	for key, expected := range map[string]string{
		"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@a": "'@a", "\t=1": "'\t=1", "'a": "''a", "a=1": "a=1", "": "",
	} {
		var output strings.Builder
		export := &valueExport{format: formatCSV, rows: csv.NewWriter(&output)}
		export.writeRow("points", key, "5", 7)
		export.rows.Flush()
		if row, _ := csv.NewReader(strings.NewReader(output.String())).Read(); !slices.Equal(row, []string{"points", expected, "5", "7"}) {
			t.Errorf("the row of key %q is %q, expected the key %q", key, row, expected)
		}
	}
}
