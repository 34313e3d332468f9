package validation

import (
	"cmp"
	"encoding/hex"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// MaxResolutionBytes and MaxResolutionCount limit the size and the items of one call, which share a log entry.
const (
	MaxResolutionBytes = 512 << 10
	MaxResolutionCount = 500
)

var resolutionActions = map[string]enginepb.ResolutionAction{
	"reply": enginepb.ResolutionAction_RESOLUTION_ACTION_REPLY, "failed": enginepb.ResolutionAction_RESOLUTION_ACTION_FAIL,
	"unknown": enginepb.ResolutionAction_RESOLUTION_ACTION_UNKNOWN, "send": enginepb.ResolutionAction_RESOLUTION_ACTION_SEND,
}

// ParseResolution checks resolution, and converts it to a log command without an operator and a call ID.
func ParseResolution(resolution *reprisev1.Resolution) (*enginepb.FetchResolution, *reprisev1.Error) {
	action, status, reply := resolution.Action, int(resolution.HttpStatus), resolution.Reply
	if action == "reply" && httpstatus.IsFinalRefusal(status) {
		action = "failed"
	} else if action == "reply" {
		status = cmp.Or(status, http.StatusOK)
	}
	err := cmp.Or(checkRequiredText("transaction", resolution.TransactionId, limits.MaxIDBytes),
		checkRequiredText("key", resolution.Key, limits.MaxIDBytes), checkCount("reply", len(reply), "bytes", limits.MaxPayloadBytes),
		checkAttempt(resolution.Attempt), checkReplyHeaders(resolution.Headers))
	switch {
	case err != nil:
		return nil, err
	case resolutionActions[action] == 0:
		return nil, NewError("action", "%q is not reply, failed, unknown or send", payload.Abbreviate(action))
	case action != "reply" && action != "failed" && (status != 0 || len(reply) > 0):
		return nil, NewError("action", "%s takes neither a reply nor a status", action)
	case status == 0 && len(resolution.Headers) > 0:
		return nil, NewError("headers", "they need a reply or a status")
	case action == "reply" && !httpstatus.IsSuccess(status):
		return nil, NewError("status", "%d is neither 2xx nor a final 4xx", status)
	case action == "failed" && (status != 0 || len(reply) > 0) && !httpstatus.IsFinalRefusal(status):
		return nil, NewError("status", "%d is not a final 4xx, which a failure with a status or a reply needs", status)
	case action == "reply" && len(reply) > 0 && !resolution.IsVerbatim && !jsontext.Value(reply).IsValid():
		return nil, NewError("reply", "it is not JSON in UTF-8 with unique member names")
	}
	return &enginepb.FetchResolution{
		TransactionId: resolution.TransactionId, IdempotencyKey: resolution.Key, Attempt: strings.ToLower(resolution.Attempt), Action: resolutionActions[action],
		Reply: reply, HttpStatus: uint32(status), Headers: httprequest.NewHeaders(resolution.Headers),
	}, nil
}

func checkAttempt(attempt string) *reprisev1.Error {
	const digitCount = 16
	if _, err := hex.DecodeString(attempt); attempt != "" && (err != nil || len(attempt) != digitCount) {
		return NewError("attempt", "%q is not %d hexadecimal digits", payload.Abbreviate(attempt), digitCount)
	}
	return nil
}

func checkReplyHeaders(headers map[string]string) *reprisev1.Error {
	const maxHeaderCount = 100
	byteCount := 0
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		if err := httprequest.CheckRecordedHeader(name, headers[name]); err != nil {
			return NewError("headers", "%v", err)
		}
		byteCount += len(name) + len(headers[name])
	}
	return cmp.Or(checkCount("headers", len(headers), "items", maxHeaderCount), checkCount("headers", byteCount, "bytes", httprequest.MaxHeadBytes))
}

// ParseResolutions is ParseResolution for a whole call.
func ParseResolutions(request *reprisev1.ResolveRequestsRequest, operator string) (commands []*enginepb.FetchResolution, _ *reprisev1.Error) {
	if request.CallId == 0 {
		return nil, NewError("call_id", "must not be zero")
	}
	byteCount := 0
	for _, resolution := range request.Resolutions {
		command, err := ParseResolution(resolution)
		if err != nil {
			return nil, err
		}
		command.CallId, command.Operator = deriveResolutionID(request.CallId, command), operator
		commands, byteCount = append(commands, command), byteCount+resolution.SizeVT()
	}
	return commands, cmp.Or(checkCount("resolutions", len(commands), "items", MaxResolutionCount),
		checkCount("resolutions", byteCount, "bytes", MaxResolutionBytes))
}

// deriveResolutionID returns the ID under which the log and the record have command, a result of ParseResolution. Equal
// answers to a named attempt have one ID in all calls.
func deriveResolutionID(callID uint64, command *enginepb.FetchResolution) uint64 {
	if command.Attempt != "" {
		callID = 0
	}
	return max(1, xxh3.HashSeed(wire.Encode(command), callID))
}
