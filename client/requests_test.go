package client

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

func TestResolutionThatHasEndedItsTransactionSucceeds(t *testing.T) {
	resolution := &reprisev1.Resolution{TransactionId: "c-1", Key: "key", Action: "send"}
	request := &reprisev1.ResolveRequestsRequest{CallId: 7, Resolutions: []*reprisev1.Resolution{resolution, resolution}}
	commands, _ := validation.ParseResolutions(request, "")
	record := wire.Encode(&programpb.Record{Choices: []*programpb.Choice{{}, {ResolutionId: commands[1].CallId}}})
	failures := []error{ErrNotFound, nil, ErrNotFound}
	acceptRecordedResolutions(request, failures, []int{0, 2}, func(string) ([]Transaction, error) {
		return []Transaction{{Audit: &reprisev1.Audit{Record: record}}}, nil
	})
	if failures[0] != ErrNotFound || failures[2] != nil {
		t.Errorf("the errors are %v, expected one only for the first resolution", failures)
	}
}
