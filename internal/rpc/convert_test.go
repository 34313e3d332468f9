package rpc

import (
	"reflect"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
)

func TestErrorCodesEqualThoseOfTheAPI(t *testing.T) {
	apiCodes := map[request.Code]reprisev1.ErrorCode{
		0: 0, request.InvalidArgument: InvalidArgument, request.NotFound: NotFound, request.NotLeader: NotLeader,
		request.Unavailable: Unavailable, request.Overloaded: Overloaded, request.OutcomeUnknown: OutcomeUnknown,
		request.FailedPrecondition: FailedPrecondition, request.Internal: Internal, request.Conflict: Conflict,
		request.AlreadyUsed: AlreadyUsed, request.DataLoss: DataLoss, request.ArchiveUnavailable: ArchiveUnavailable,
		request.Unauthenticated: Unauthenticated, request.PermissionDenied: PermissionDenied,
	}
	if len(apiCodes) != len(reprisev1.ErrorCode_name) {
		t.Errorf("the API has %d codes, expected %d", len(reprisev1.ErrorCode_name), len(apiCodes))
	}
	for code, expected := range apiCodes {
		actual := DecodeError(&request.Error{Code: code, LeaderSlot: new(uint32(3))})
		if actual.Code != expected || actual.GetLeaderSlot() != 3 {
			t.Errorf("code %d becomes %v with slot %d, expected %v", code, actual.Code, actual.GetLeaderSlot(), expected)
		}
	}
}

func TestResultsKeepTheIndexesOfTheirWrites(t *testing.T) {
	writes := []request.Write{{Kind: request.Send}, {Kind: request.Start}, {Kind: request.Send}}
	expected := []request.WriteResult{
		{Duplicate: true}, {Duplicate: true, Expired: true}, {Error: request.NewError(request.Conflict, "differs")},
	}
	response := ToSubmitResponse(writes, expected)
	actual, err := FromSubmitResponse(writes, response)
	if err != nil || !reflect.DeepEqual(actual, expected) || !response.Starts[0].Expired {
		t.Errorf("got %+v and %v from {%v}, expected %+v", actual, err, response, expected)
	}
	response.Sends = response.Sends[:1]
	_, err = FromSubmitResponse(writes, response)
	if DecodeError(err).GetCode() != Internal {
		t.Errorf("a response without the last result gives %v, expected INTERNAL", err)
	}
}

func TestRefusalKeepsItsScopeAndRetryDelay(t *testing.T) {
	refusal := request.NewOverloadError(request.ScopeDestination, 1500*time.Millisecond-time.Microsecond, "congested")
	refusal.DestinationGroup = 2
	encoded := EncodeError(ToAPIError(refusal))
	if actual := encoded.Meta().Get("Retry-After"); actual != "2" {
		t.Errorf("Retry-After is %q, expected 2", actual)
	}
	if actual := DecodeError(encoded).GetScope(); actual != reprisev1.OverloadScope_OVERLOAD_SCOPE_DESTINATION {
		t.Errorf("the scope is %v, expected the destination", actual)
	}
	expected := *refusal
	expected.RetryAfter = 1500 * time.Millisecond
	if actual := *FromAPIError(DecodeError(encoded)); actual != expected {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
}
