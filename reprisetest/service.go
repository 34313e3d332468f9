package reprisetest

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/replytext"
	"github.com/gendry-freight/reprise/internal/format/retryafter"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
)

// MockService is like [MockEndpoint], for all declarations of the endpoint name. handler sees the method, the path, the
// query and the headers, as if the configured URL had the path "/". A status other than 2xx has the result of a
// [*reprise.StatusError]. A 4xx status other than 408 with Retry-After fails the test like 429.
func MockService(c *Cluster, name string, handler http.Handler) *Mock[*http.Request] {
	c.declareEndpoint(&enginepb.EndpointDeclaration{Name: name})
	return installService(c, name, handler)
}

// MockReadOnlyService is like [MockService], for an endpoint that has read_only = true in the topology.
func MockReadOnlyService(c *Cluster, name string, handler http.Handler) *Mock[*http.Request] {
	c.declareEndpoint(&enginepb.EndpointDeclaration{Name: name, ReadOnly: true, Idempotent: true})
	return installService(c, name, handler)
}

func installService(c *Cluster, name string, handler http.Handler) *Mock[*http.Request] {
	mock := &Mock[*http.Request]{}
	c.endpoints[name] = func(chosen mockRequest) (*programpb.Choice, time.Duration) {
		mock.Requests = append(mock.Requests, newHTTPRequest(chosen)) // Its body stays unread.
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, newHTTPRequest(chosen))
		if result := (platform.FetchResult{HTTPStatus: recorder.Code, RetryAfter: retryafter.ParseDelay(recorder.Result().Header)}); result.IsTemporaryRefusal() {
			c.failOnTemporaryRefusal(name, recorder.Code)
		}
		return convertResponse(chosen, recorder), mock.Latency
	}
	return mock
}

func newHTTPRequest(chosen mockRequest) *http.Request {
	request := httptest.NewRequest(chosen.GetMethod(), "/"+strings.TrimPrefix(chosen.Path, "/"), bytes.NewReader(bytes.Clone(chosen.Body)))
	request.Header.Set(signing.IdempotencyKeyHeader, chosen.idempotencyKey)
	if len(chosen.Body) > 0 {
		request.Header.Set("Content-Type", "application/json")
	}
	for name, value := range chosen.Headers.All() {
		request.Header.Set(name, value)
	}
	return request
}

func convertResponse(chosen mockRequest, recorder *httptest.ResponseRecorder) *programpb.Choice {
	status, headers, body := recorder.Code, recorder.Result().Header, recorder.Body.Bytes()
	choice := newSuccess(status, body)
	switch {
	case !httpstatus.IsSuccess(status):
		choice = convertFailure(&reprise.StatusError{StatusCode: status, Body: body})
	case chosen.decodesReply && !chosen.IsFinalReply(status, headers):
		return &programpb.Choice{Status: statusOutcomeUnknown, Detail: fmt.Sprint("no final reply: the status is ", status)}
	case chosen.decodesReply && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK:
		if text, err := replytext.DecodeText(body, headers.Get("Content-Type")); err != nil {
			choice.Value, choice.Detail = []byte(replytext.UndecodableBody), err.Error()
		} else {
			choice.Value = replytext.MarkInexactText(text)
		}
	}
	choice.Attributes = chosen.SelectHeaders(headers).ToAttributes()
	return choice
}
