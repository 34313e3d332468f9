package reprise

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// Endpoint is an external HTTP service that takes JSON or a [Form], and answers with JSON. The operator configures its
// URL, credentials, signature keys and idempotency under its name; a program sees none of them. Several declarations
// may share a name, such as one for each path of an API.
type Endpoint[Request, Reply any] struct {
	name string
	// timeout is zero without a limit.
	timeout time.Duration
	// requestID is empty unless WithRequestID has set it.
	requestID string
	// decodesReply is false for the reply type struct{}.
	decodesReply *bool
	// options is nil for a POST of JSON to the configured URL.
	options *requestOptions

	requestCodec payload.Codec[Request]
	replyCodec   execution.Codec[Reply]
}

// NewEndpoint declares an endpoint. Call it in the initializer of a package-level variable.
func NewEndpoint[Request, Reply any](name string) Endpoint[Request, Reply] {
	execution.DeclareName(execution.EndpointKind, name)
	endpoint := Endpoint[Request, Reply]{
		name: name, requestCodec: payload.NewCodec[Request](), replyCodec: execution.NewCodec[Reply](),
		decodesReply: new(!isEmptyStruct(reflect.TypeFor[Reply]())),
	}
	execution.DeclareReplyType(name, reflect.TypeFor[Reply](), endpoint.checkReply)
	execution.DeclareReplyType(name, reflect.TypeFor[Response[Reply]](), endpoint.checkResponse)
	if reflect.TypeFor[Request]() == reflect.TypeFor[Form]() {
		return endpoint.WithHeader("Content-Type", httprequest.FormContentType)
	}
	return endpoint
}

// GetName returns the name under which the operator configures the endpoint.
func (p Endpoint[Request, Reply]) GetName() string { return p.name }

// WithTimeout returns a handle to the same endpoint whose Fetch waits for at most timeout, for all attempts together.
// It then returns [ErrFetchFailed] if it is certain that no attempt has had an effect, [ErrInvalidSignature]
// if the only reply has no valid signature, and otherwise [ErrOutcomeUnknown].
func (p Endpoint[Request, Reply]) WithTimeout(timeout time.Duration) Endpoint[Request, Reply] {
	p.timeout = max(timeout, time.Nanosecond)
	return p
}

// WithRequestID returns a handle to the same endpoint whose idempotency keys derive from requestID, such as the ID of
// the message that causes the request. Use it if the order of messages decides which request a branch sends first:
// after a restore from a backup, that order can differ. Use it for retries after a timeout too: if that gave
// ErrFetchFailed, the next request with the same requestID keeps the key. A retry after a 4xx status gets a new key.
//
// By default, and for an empty requestID, a key derives from the branch instead. Either way it also derives from the
// transaction, the endpoint and the number of earlier such fetches, so no two processed requests share it.
func (p Endpoint[Request, Reply]) WithRequestID(requestID string) Endpoint[Request, Reply] {
	p.requestID = requestID
	return p
}

// Fetch sends request and waits for the reply, which is recorded: replays do not send it again.
// An abort does not undo the request. Unknown fields of the reply are ignored. The reply type struct{}
// accepts every body, and any other type needs a JSON value. A reply with the status 202 is the result only if it has
// every field of Reply that is no pointer and has neither omitempty nor omitzero. Otherwise it counts as lost.
//
// While the endpoint is not configured or not reachable, answers 401 or 429, or signs with an unknown key,
// Fetch waits; see [Endpoint.WithTimeout].
//
// Fetch returns [ErrOutcomeUnknown], [ErrInvalidSignature], [ErrFetchFailed] or [ErrUndecodableReply].
// Only [ErrFetchFailed] means that the request had no effect. If a request with effects gets no usable reply, Fetch
// waits for an operator instead, unless the program has used WithTimeout, [Tx.AllowAbort] or [Tx.StartOnAbort].
func (p Endpoint[Request, Reply]) Fetch(tx *Tx, request Request) (Reply, error) {
	return p.readReply(tx.execution, p.awaitChoice(tx.execution, &request, reflect.TypeFor[Reply]()))
}

// awaitChoice issues request. replyType selects the function that checks a new reply.
func (p *Endpoint[Request, Reply]) awaitChoice(e *execution.Execution, request *Request, replyType reflect.Type) *programpb.Choice {
	var storage [128]byte
	body, err := p.encodeRequest(storage[:], request, !e.IsNextOperationLogged())
	if err != nil {
		e.RequireNoError(Errorf(abortcode.InvalidArgument, "%s: cannot encode the request: %w", p.name, err))
	}
	e.RequireNoError(execution.CheckPayloadSize("request", body))
	operation := programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_FETCH, Endpoint: p.name, Body: body}
	operation.DecodesReply = p.decodesReply
	if p.timeout != 0 {
		operation.Timeout, err = execution.ConvertDuration("the fetch timeout", p.timeout)
		e.RequireNoError(err)
	}
	e.NoteReplyType(replyType)
	var legacyBody []byte
	if httprequest.IsPlain(body) {
		legacyBody = p.requestCodec.EncodeLegacyJSON(request)
	}
	return e.AwaitFetch(&operation, p.requestID, legacyBody)
}

func (p *Endpoint[Request, Reply]) readReply(e *execution.Execution, choice *programpb.Choice) (Reply, error) {
	var zero Reply
	if choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
		return zero, fmt.Errorf("%s: %w", p.name, convertFetchFailure(choice))
	}
	var reply Reply
	err := p.decodeReply(e.GetStringArena(), choice, &reply)
	execution.RecordReading(e, execution.ReplyValue, p.name, choice.Value, reply, err)
	if err != nil {
		e.NoteUndecodableReply(choice.Operation)
		return zero, fmt.Errorf("%s: %w: %w", p.name, ErrUndecodableReply, err)
	}
	return reply, nil
}

// checkReply returns an error if the program must not get a new reply as the result. A reply with the status 202 may
// describe a job instead, which would decode to zero values.
func (p Endpoint[Request, Reply]) checkReply(choice *programpb.Choice) error {
	err := p.decodeReply(new(payload.StringArena), choice, new(Reply))
	if err != nil || choice.Number != httpstatus.Accepted || !*p.decodesReply {
		return err
	}
	if !choice.ChecksUsedMembers {
		// Such a reply was recorded under the limits of a payload.
		if _, err := payload.FromJSON(choice.Value); err != nil {
			return err
		}
	}
	return p.replyCodec.CheckRequiredMembers(bytes.TrimPrefix(choice.Value, []byte(payload.InexactReplyPrefix)))
}

// decodeReply keeps the rules of worker protocol 1 for a reply that was recorded under it.
func (p *Endpoint[Request, Reply]) decodeReply(arena *payload.StringArena, choice *programpb.Choice, reply *Reply) error {
	body := choice.Value
	switch replyType := reflect.TypeFor[Reply](); {
	case !choice.StrictBody:
	case isEmptyStruct(replyType):
		body = nil
	case choice.Detail != "":
		return errors.New(strings.Clone(choice.Detail))
	case len(body) == 0:
		return errors.New("the body is empty; only the reply type struct{} accepts that")
	case string(bytes.TrimSpace(body)) == "null" && !slices.Contains(nullableKinds, replyType.Kind()):
		return fmt.Errorf("the body is null, which %v cannot represent", replyType.Kind())
	case choice.ChecksUsedMembers:
		body = bytes.TrimPrefix(body, []byte(payload.InexactReplyPrefix))
		if err := p.replyCodec.CheckReply(body); err != nil {
			return err
		}
	case choice.RefusesNullNumbers:
		if err := p.replyCodec.CheckLegacyReply(body); err != nil {
			return err
		}
	}
	return p.replyCodec.Decode(body, payload.JSONText, reply, arena)
}

func isEmptyStruct(t reflect.Type) bool { return t.Kind() == reflect.Struct && t.NumField() == 0 }

var nullableKinds = []reflect.Kind{reflect.Pointer, reflect.Interface, reflect.Map, reflect.Slice}

func convertFetchFailure(choice *programpb.Choice) error {
	err := ErrOutcomeUnknown
	switch choice.Status {
	case programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED:
		err = ErrFetchFailed
	case programpb.ChoiceStatus_CHOICE_STATUS_INVALID_SIGNATURE:
		err = ErrInvalidSignature
	}
	// Earlier releases recorded every status other than 2xx as a failure.
	status := int(choice.Number)
	if httpstatus.IsFinalRefusal(status) || (err == ErrFetchFailed && status != 0 && !httpstatus.IsSuccess(status)) {
		err = fmt.Errorf("%w: %w", err, &StatusError{StatusCode: status, Body: bytes.Clone(choice.Value)})
	}
	if choice.Detail != "" {
		return fmt.Errorf("%w: %s", err, choice.Detail)
	}
	return err
}
