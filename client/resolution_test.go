package client

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

func TestResolutionThatHasEndedItsTransactionSucceeds(t *testing.T) {
	commands, _ := validation.ParseResolutions(&reprisev1.ResolveRequestsRequest{CallId: 7, Resolutions: []*reprisev1.Resolution{
		{TransactionId: "c-1", Key: "first", Action: "send"}, {TransactionId: "c-1", Key: "second", Action: "send"},
	}}, "")
	record := wire.Encode(&programpb.Record{Choices: []*programpb.Choice{{}, {ResolutionId: commands[1].CallId}}})
	lookupAudit := func(string) ([]Transaction, error) {
		return []Transaction{{Audit: &reprisev1.Audit{Record: record}}}, nil
	}
	for index, expected := range []error{ErrNotFound, nil} {
		if err := reviewRefusal(ErrNotFound, commands[index], true, lookupAudit); err != expected {
			t.Errorf("resolution %d has the error %v, expected %v", index, err, expected)
		}
	}
	failLookup := func(string) ([]Transaction, error) { return nil, &Error{Code: ErrUnavailable} }
	for mayHaveApplied, expected := range map[bool]error{true: ErrOutcomeUnknown, false: ErrNotFound} {
		if err := reviewRefusal(ErrNotFound, commands[1], mayHaveApplied, failLookup); !errors.Is(err, expected) || errors.Is(err, ErrUnavailable) {
			t.Errorf("without the record and with mayHaveApplied %v, the error is %v, expected %v", mayHaveApplied, err, expected)
		}
	}
}

func TestRefusalDoesNotCoverAnUnansweredResolution(t *testing.T) {
	command := &enginepb.FetchResolution{TransactionId: "c-1", CallId: 7}
	lookupAudit := func(string) ([]Transaction, error) { return []Transaction{{}}, nil }
	refusal := &Error{Code: ErrFailedPrecondition}
	for mayHaveApplied, expected := range map[bool]error{true: ErrOutcomeUnknown, false: ErrFailedPrecondition} {
		err := reviewRefusal(refusal, command, mayHaveApplied, lookupAudit)
		if !errors.Is(err, expected) || errors.Is(err, ErrFailedPrecondition) == mayHaveApplied {
			t.Errorf("with mayHaveApplied %v, the error is %v, expected only %v", mayHaveApplied, err, expected)
		}
	}
}
