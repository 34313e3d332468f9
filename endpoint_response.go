package reprise

import (
	"reflect"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// Response is the result of [Endpoint.FetchResponse]. A signature covers only its Body.
type Response[Reply any] struct {
	StatusCode int
	// Headers has those of the selected headers that the reply has, under the names that the program has passed.
	// The values of a repeated header are joined by ", ".
	Headers map[string]string
	Body    Reply
}

// FetchResponse is like [Endpoint.Fetch], but also returns the status, and the headers with headerNames, which are
// recorded. After a final 4xx status, it returns both together with the error.
//
// If Reply is a pointer, Body is nil for an empty body, and for a reply with the status 202 that lacks the result.
// A 202 with Location, Operation-Location or Retry-After counts as lost unless headerNames has one of these that it has.
func (p Endpoint[Request, Reply]) FetchResponse(tx *Tx, request Request, headerNames ...string) (response Response[Reply], err error) {
	p.selectHeaders(headerNames)
	choice := p.awaitChoice(tx.execution, &request, reflect.TypeFor[Response[Reply]]())
	response.StatusCode, response.Headers = int(choice.Number), map[string]string{}
	for _, attribute := range choice.Attributes {
		for _, name := range headerNames {
			if strings.EqualFold(name, attribute.Name) {
				response.Headers[name] = strings.Clone(attribute.Value)
			}
		}
	}
	if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK && p.hasNilBody(choice) {
		execution.RecordReading(tx.execution, execution.ReplyValue, p.name, choice.Value, response.Body, nil)
		return response, nil
	}
	response.Body, err = p.readReply(tx.execution, choice)
	return response, err
}

// hasNilBody reports whether the Response for a successful reply has no Body.
func (p *Endpoint[Request, Reply]) hasNilBody(choice *programpb.Choice) bool {
	return reflect.TypeFor[Reply]().Kind() == reflect.Pointer &&
		(len(choice.Value) == 0 || choice.Number == httpstatus.Accepted && p.checkReply(choice) != nil)
}

// checkResponse is checkReply for FetchResponse.
func (p Endpoint[Request, Reply]) checkResponse(choice *programpb.Choice) error {
	if p.hasNilBody(choice) {
		return nil
	}
	return p.checkReply(choice)
}
