package reprisetest_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

type receipt struct{ Number int }

var (
	apiWithoutBody = reprise.NewEndpoint[struct{}, string]("api")
	apiWithJSON    = reprise.NewEndpoint[int, string]("api")
	apiWithForm    = reprise.NewEndpoint[reprise.Form, string]("api")
	apiWithJob     = reprise.NewEndpoint[int, *receipt]("api")
)

func echoRequest(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	fmt.Fprintf(writer, `"%s %s %s %s %s"`, request.Method, request.RequestURI, request.Header["Content-Type"], request.Header["X-Trace"], body)
}

func fetchWith[Request any](endpoint reprise.Endpoint[Request, string], request Request) func(*reprise.Tx, order) (string, error) {
	return func(tx *reprise.Tx, _ order) (string, error) { return endpoint.Fetch(tx, request) }
}

func TestServiceGetsTheChosenRequest(t *testing.T) {
	payments := apiWithoutBody.WithPath("payments").WithHeader("X-Trace", "1")
	for expected, program := range map[string]func(*reprise.Tx, order) (string, error){
		"GET /payments/a%2Fb%3F%20%C3%B6?q=a%26b%3Dc&q=%23 [] [2] ": fetchWith(
			payments.WithMethod("get").WithQuery("q", "a&b=c").WithPath("a/b? ö").WithQuery("q", "#").WithHeader("x-trace", "2"), struct{}{}),
		"DELETE /payments/7/ [] [1] ":                                      fetchWith(payments.WithMethod("DELETE").WithPath("7").WithTrailingSlash(), struct{}{}),
		"POST /payments [application/json] [1] {}":                         fetchWith(payments, struct{}{}),
		"PATCH / [application/json] [] 7":                                  fetchWith(apiWithJSON.WithMethod("PATCH"), 7),
		"POST / [application/x-www-form-urlencoded] [] a=1&a=2&to=b+%26+c": fetchWith(apiWithForm, reprise.Form{"to": {"b & c"}, "a": {"1", "2"}}),
	} {
		c := newCluster(t, program)
		reprisetest.MockService(c, "api", http.HandlerFunc(echoRequest))
		c.Start("x", "p", nil).RequireCommit(expected)
	}
}

func TestInvalidRequestAbortsUnsent(t *testing.T) {
	for expected, endpoint := range map[string]reprise.Endpoint[int, string]{
		`segment ".."`: apiWithJSON.WithPath("..", "admin"), `segment ""`: apiWithJSON.WithPath("payments", ""),
		"control character": apiWithJSON.WithHeader("X-Trace", "a\n\nb"), "not a header name": apiWithJSON.WithHeader("a: b", "c"),
		"is reserved": apiWithJSON.WithHeader("Idempotency-Key", "a"), "holds a credential": apiWithJSON.WithHeader("Authorization", "a"),
		"the method": apiWithJSON.WithMethod("TRACE"), "GET has no body": apiWithJSON.WithMethod("GET"),
	} {
		requireText(t, newCluster(t, fetchWith(endpoint, 1)).Start("x", "p", nil).RequireAbort("invalid_argument"), expected)
	}
}

func TestTypedMockDecodesAForm(t *testing.T) {
	c := newCluster(t, fetchWith(apiWithForm, reprise.Form{"to": {"a&b"}}))
	reprisetest.MockEndpoint(c, apiWithForm, func(form reprise.Form) (string, error) { return form["to"][0], nil })
	c.Start("x", "p", nil).RequireCommit("a&b")
}

func startJobRequest(t *testing.T, status int, body string, headerNames ...string) *reprisetest.Transaction {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (string, error) {
		response, err := apiWithJob.FetchResponse(tx, 1, headerNames...)
		return fmt.Sprint(response.StatusCode, response.Headers, response.Body, errors.Is(err, reprise.ErrFetchFailed)), nil
	})
	reprisetest.MockService(c, "api", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header()["Location"], writer.Header()["Link"] = []string{"/jobs/1"}, []string{"a", "b"}
		writer.WriteHeader(status)
		fmt.Fprint(writer, body)
	}))
	return c.Start("x", "p", nil)
}

func TestResponseHasTheStatusAndTheSelectedHeaders(t *testing.T) {
	startJobRequest(t, 201, `{"number":7}`, "LINK", "ETag").RequireCommit("201 map[LINK:a, b] &{7} false")
	startJobRequest(t, 204, "").RequireCommit("204 map[] <nil> false")
	startJobRequest(t, 409, "duplicate", "Location").RequireCommit("409 map[Location:/jobs/1] <nil> true")
	startJobRequest(t, 202, `{"job":1}`, "Location").RequireCommit("202 map[Location:/jobs/1] <nil> false")
}

func TestJobWhoseLocationIsNotReadWaitsForAnOperator(t *testing.T) {
	transaction := startJobRequest(t, 202, `{"job":1}`, "Link")
	transaction.ListUnresolvedRequests()[0].ResolveResponse(reprise.Response[any]{StatusCode: 201, Headers: map[string]string{"link": "c"}, Body: receipt{8}})
	transaction.RequireCommit("201 map[Link:c] &{8} false")
}

func TestRefusalWithRetryAfterReachesNoProgram(t *testing.T) {
	startRefusedRequest := func(t testing.TB, retryAfter string) *reprisetest.Transaction {
		c := newCluster(t, func(tx *reprise.Tx, _ order) (bool, error) {
			_, err := apiWithJSON.Fetch(tx, 1)
			return errors.Is(err, reprise.ErrFetchFailed), nil
		})
		reprisetest.MockService(c, "api", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", retryAfter)
			writer.WriteHeader(http.StatusForbidden)
		}))
		return c.Start("x", "p", nil)
	}
	requireFailure(t, func(t testing.TB) { startRefusedRequest(t, "5") }, "temporary refusal with the status 403")
	startRefusedRequest(t, "malformed").RequireCommit(true)
}

func TestServiceRepliesFollowTheRulesOfText(t *testing.T) {
	for _, reply := range []struct{ charset, body, expected string }{
		{"utf-8", "\uFEFF\"Müller\"", "Müller"}, {"iso-8859-1", "\"M\xfcller\"", "Müller"},
		{"utf-8", "\"M\xfcller\"", ""}, {"utf-8", `"\ud800"`, ""}, {"utf-8", "M\xfcller", ""},
	} {
		c := newCluster(t, fetchWith(apiWithJSON, 1))
		reprisetest.MockService(c, "api", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json; charset="+reply.charset)
			fmt.Fprint(writer, reply.body)
		}))
		if transaction := c.Start("x", "p", nil); reply.expected != "" {
			transaction.RequireCommit(reply.expected)
		} else if !transaction.IsOpen() || len(transaction.ListUnresolvedRequests()) != 1 {
			t.Errorf("the request with the reply %q is not held", reply.body)
		}
	}
}

func TestMigrationWithoutAllowAbortWaitsForAReply(t *testing.T) {
	c := newCluster(t, func(tx *reprise.Tx, _ order) (string, error) {
		tx.AllowAbort()
		return apiWithJSON.Fetch(tx, 1)
	})
	reprisetest.MockService(c, "api", http.HandlerFunc(echoRequest)).Latency = time.Minute
	transaction := c.Start("x", "p", nil)
	c.Deploy(reprise.NewProgram("p", fetchWith(apiWithJSON, 1)))
	requireText(t, transaction.TryMigrate(), "does not call AllowAbort")
}
