package reprise

import (
	"bytes"
	"fmt"

	"github.com/gendry-freight/reprise/internal/abortcode"
	"github.com/gendry-freight/reprise/internal/execution"
	"github.com/gendry-freight/reprise/internal/payload"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
)

// Endpoint is an external HTTP service with JSON bodies. The operator configures its URL, credentials,
// signature keys and idempotency under its name; a program sees none of them.
type Endpoint[Request, Reply any] struct {
	name string
}

// NewEndpoint declares an endpoint. Call it in the initializer of a package-level variable.
func NewEndpoint[Request, Reply any](name string) Endpoint[Request, Reply] {
	execution.Declare(execution.EndpointKind, name)
	return Endpoint[Request, Reply]{name: name}
}

// GetName returns the name under which the operator configures the endpoint.
func (p Endpoint[Request, Reply]) GetName() string { return p.name }

// Fetch sends request and waits for the reply, which is recorded: replays do not send it again.
// An abort does not undo the request. Unknown fields of the reply are ignored. While the operator has
// not configured the endpoint, Fetch sends nothing and waits, at most until the transaction's deadline.
//
// Fetch returns [ErrOutcomeUnknown], [ErrInvalidSignature], [ErrFetchFailed] or [ErrUndecodableReply].
func (p Endpoint[Request, Reply]) Fetch(tx *Tx, request Request) (Reply, error) {
	e := tx.execution
	body, err := payload.MarshalJSON(request)
	if err != nil {
		e.Require(Errorf(abortcode.InvalidArgument, "%s: cannot encode the request: %w", p.name, err))
	}
	e.Require(execution.CheckPayloadSize("request", body))
	choice := e.Await(&programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_FETCH, Endpoint: p.name, Body: body})

	var zero Reply
	if choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
		return zero, fmt.Errorf("%s: %w", p.name, convertFetchFailure(choice))
	}
	reply, err := execution.Decode[Reply](choice.Value, payload.UnmarshalJSON)
	if err != nil {
		return zero, fmt.Errorf("%s: %w: %w", p.name, ErrUndecodableReply, err)
	}
	return reply, nil
}

func convertFetchFailure(choice *programpb.Choice) error {
	err := ErrFetchFailed
	switch {
	case choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN:
		err = ErrOutcomeUnknown
	case choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_INVALID_SIGNATURE:
		err = ErrInvalidSignature
	case choice.Number != 0 && choice.Number/100 != 2:
		err = fmt.Errorf("%w: %w", err, &StatusError{StatusCode: int(choice.Number), Body: bytes.Clone(choice.Value)})
	}
	if choice.Detail != "" {
		return fmt.Errorf("%w: %s", err, choice.Detail)
	}
	return err
}
