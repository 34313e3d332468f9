package main

import (
	"encoding/base64"
	"errors"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

func TestContinuedListReportsTheGroupsThatItsCursorOmits(t *testing.T) {
	continueList := func(unreachableGroups ...uint32) (string, error) {
		cursor := wire.Encode(&reprisev1.TransactionListCursor{
			Version: 1, FilterHash: xxh3.Hash(nil), Finished: true, UnreachableGroups: unreachableGroups,
			Positions: []*reprisev1.ScanPosition{{Complete: true}, {Complete: true}},
		})
		output, _, err := new(outcomeService).runCommand(t, "list", "--json", "--cursor", base64.RawURLEncoding.EncodeToString(cursor))
		return output, err
	}
	if output, err := continueList(); err != nil || !strings.Contains(output, `"unreachable_groups":[]`) {
		t.Errorf("the complete list printed %q with the error %v, expected no unreachable group", output, err)
	}
	output, err := continueList(1)
	failure, _ := errors.AsType[commandFailure](err)
	if failure.exitStatus != exitPartial || !strings.Contains(output, `"group":1}]`) {
		t.Errorf("the partial list printed %q with the error %v, expected group 1 and the exit status %d", output, err, exitPartial)
	}
}
