package rpc

import (
	"errors"
	"net"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// Short names of the API's error codes.
const (
	InvalidArgument    = reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	NotFound           = reprisev1.ErrorCode_ERROR_CODE_NOT_FOUND
	NotLeader          = reprisev1.ErrorCode_ERROR_CODE_NOT_LEADER
	Unavailable        = reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE
	Overloaded         = reprisev1.ErrorCode_ERROR_CODE_OVERLOADED
	OutcomeUnknown     = reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	FailedPrecondition = reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION
	Unauthenticated    = reprisev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	PermissionDenied   = reprisev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	Conflict           = reprisev1.ErrorCode_ERROR_CODE_CONFLICT
	AlreadyUsed        = reprisev1.ErrorCode_ERROR_CODE_ALREADY_USED
	DataLoss           = reprisev1.ErrorCode_ERROR_CODE_DATA_LOSS
	ArchiveUnavailable = reprisev1.ErrorCode_ERROR_CODE_ARCHIVE_UNAVAILABLE
	Internal           = reprisev1.ErrorCode_ERROR_CODE_INTERNAL
)

var connectCodes = map[reprisev1.ErrorCode]connect.Code{
	InvalidArgument:    connect.CodeInvalidArgument,
	NotFound:           connect.CodeNotFound,
	NotLeader:          connect.CodeUnavailable,
	Unavailable:        connect.CodeUnavailable,
	Overloaded:         connect.CodeResourceExhausted,
	OutcomeUnknown:     connect.CodeUnknown,
	FailedPrecondition: connect.CodeFailedPrecondition,
	Unauthenticated:    connect.CodeUnauthenticated,
	PermissionDenied:   connect.CodePermissionDenied,
	Conflict:           connect.CodeAlreadyExists,
	AlreadyUsed:        connect.CodeAlreadyExists,
	DataLoss:           connect.CodeDataLoss,
	ArchiveUnavailable: connect.CodeDeadlineExceeded,
}

// IsRetryable reports whether repeating the request that failed with err can succeed.
func IsRetryable(err *reprisev1.Error) bool { return request.Code(err.GetCode()).IsRetryable() }

// IsRefusal reports whether err proves that the request had no effect.
func IsRefusal(err *reprisev1.Error) bool { return request.Code(err.GetCode()).IsRefusal() }

// EncodeError returns the Connect error that carries err as a detail. OVERLOADED also gets a Retry-After header.
func EncodeError(err *reprisev1.Error) *connect.Error {
	code, isKnown := connectCodes[err.Code]
	if !isKnown {
		code = connect.CodeInternal
	}
	err = proto.CloneOf(err)
	err.Message = strings.ToValidUTF8(err.Message, "\ufffd")
	encoded := connect.NewError(code, err)
	if detail, detailErr := connect.NewErrorDetail(err); detailErr == nil {
		encoded.AddDetail(detail)
	}
	if err.Code == Overloaded {
		retryAfterSeconds := max(1, (uint64(err.GetRetryAfterMs())+999)/1000)
		encoded.Meta().Set("Retry-After", strconv.FormatUint(retryAfterSeconds, 10))
	}
	return encoded
}

// DecodeError classifies the error of a call to a remote or local node, and returns nil for nil.
// The code is OUTCOME_UNKNOWN unless the node answered or provably never received the request.
func DecodeError(err error) *reprisev1.Error {
	if err == nil {
		return nil
	}
	// net/http returns the cause of a cancellation, which can be an error of any kind about another call.
	if connect.CodeOf(err) == connect.CodeCanceled {
		return newNoAnswerError(err)
	}
	if decoded, isDecoded := errors.AsType[*reprisev1.Error](err); isDecoded {
		return decoded
	}
	if local, isLocal := errors.AsType[*request.Error](err); isLocal {
		return ToAPIError(local)
	}
	if connectErr, isConnect := errors.AsType[*connect.Error](err); isConnect && connect.IsWireError(err) {
		return decodeWireError(connectErr)
	}
	// net/http repeats a POST on a new connection only if it wrote nothing to the previous one.
	if networkErr, isNetwork := errors.AsType[*net.OpError](err); isNetwork && networkErr.Op == "dial" {
		return reprisev1.NewError(Unavailable, "%v", networkErr)
	}
	return newNoAnswerError(err)
}

func newNoAnswerError(err error) *reprisev1.Error {
	return reprisev1.NewError(OutcomeUnknown, "no answer: %v", err)
}

func decodeWireError(err *connect.Error) *reprisev1.Error {
	for _, detail := range err.Details() {
		value, _ := detail.Value()
		if decoded, isDecoded := value.(*reprisev1.Error); isDecoded {
			return decoded
		}
	}
	code := OutcomeUnknown
	switch err.Code() {
	case connect.CodeInvalidArgument:
		code = InvalidArgument
	case connect.CodeUnauthenticated:
		code = Unauthenticated
	case connect.CodePermissionDenied:
		code = PermissionDenied
	}
	return reprisev1.NewError(code, "%s", err.Message())
}
