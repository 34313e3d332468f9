package fetch

import (
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/platform"
)

// A refusal has no signature, so on a shared connection it may be a surplus reply that precedes the real one. HTTP/1.1
// answers in order. If one further request gets exactly one reply before the connection ends, none was surplus.

// probeTimeout bounds the delay of a refusal by a service that does not answer the probe.
const probeTimeout = time.Second

// attributeRefusals clears IsConnectionShared in the results of calls if it can show that they are in step. calls are
// the last ones on the connection, and begin with a refusal. The connection is unusable afterwards.
func (c *connection) attributeRefusals(calls []*inFlightRequest) {
	verifyReplies(calls)
	if c.socket == nil || slices.ContainsFunc(calls, mayHaveReplyOfPredecessor) || !c.exchangeProbe(calls[0].deadline) {
		return
	}
	for _, call := range calls {
		call.result.IsConnectionShared = false
	}
}

// mayHaveReplyOfPredecessor reports whether the verified result of call can be that of an earlier, processed request.
func mayHaveReplyOfPredecessor(call *inFlightRequest) bool {
	if call.result.Status != platform.FetchReplied {
		return call.result.Status != platform.FetchRevoked
	}
	return !httpstatus.IsSuccess(call.result.HTTPStatus) && !isRefusal(call.result.HTTPStatus)
}

func isRefusal(status int) bool {
	return httpstatus.IsFinalRefusal(status) || httpstatus.IsTemporaryRefusal(status)
}

// exchangeProbe reports whether the rest of the input is one reply, of a kind that no processed request gets.
func (c *connection) exchangeProbe(attemptDeadline time.Time) bool {
	err := c.socket.SetDeadline(time.Now().Add(min(probeTimeout, time.Until(attemptDeadline))))
	if err == nil {
		_, err = c.stream.Write(c.target.probeRequest)
	}
	if err != nil || c.readResponse() != nil || c.getSignature() != nil {
		return false
	}
	if status := c.response.StatusCode(); !httpstatus.IsSuccess(status) && !isRefusal(status) && status != http.StatusNotImplemented {
		return false
	}
	_, err = c.reader.Peek(1)
	return err == io.EOF
}
