package endtoend

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const fetchProgramPath = "./testdata/fetches"

// scriptedService answers the requests of the program in fetchProgramPath.
type scriptedService struct {
	// scripts holds one handler per attempt, by transaction ID. The last one answers all further attempts.
	scripts map[string][]http.HandlerFunc

	mutex        sync.Mutex
	requestTimes map[string][]time.Time
}

func newScriptedService(scripts map[string][]http.HandlerFunc) *scriptedService {
	return &scriptedService{scripts: scripts, requestTimes: map[string][]time.Time{}}
}

func (s *scriptedService) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var id string
	body, _ := io.ReadAll(request.Body) // A truncated body does not decode.
	if json.Unmarshal(body, &id) != nil {
		panic(http.ErrAbortHandler)
	}
	s.mutex.Lock()
	handler := s.scripts[id][min(len(s.requestTimes[id]), len(s.scripts[id])-1)]
	s.requestTimes[id] = append(s.requestTimes[id], time.Now())
	s.mutex.Unlock()
	handler(response, request)
}

func (s *scriptedService) getRequestTimes(id string) []time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.requestTimes[id])
}

// newReply takes headers as pairs of name and value.
func newReply(status int, body string, headers ...string) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		for header := range slices.Chunk(headers, 2) {
			response.Header().Set(header[0], header[1])
		}
		response.WriteHeader(status)
		_, _ = io.WriteString(response, body)
	}
}

// newReplies returns a script with the given statuses. Each body is a quote with the price 7.
func newReplies(statuses ...int) (script []http.HandlerFunc) {
	for _, status := range statuses {
		script = append(script, newReply(status, `{"price":7}`))
	}
	return script
}

// withholdReply returns when the node has closed the connection.
func withholdReply(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func newFetchCall(id, endpoint string, timeout time.Duration) client.StartRequest {
	return client.StartRequest{ID: id, Program: "call", Input: map[string]any{"Endpoint": endpoint, "Timeout": timeout}}
}

func (c *programCluster) checkFetchResult(id, expected string) {
	c.Helper()
	transaction, err := c.client.Wait(c.ctx, id)
	testkit.RequireNoError(c, err)
	c.requireCode(transaction, "")
	var result string
	testkit.RequireNoError(c, transaction.Result.Decode(&result))
	if result != expected {
		c.Errorf("%s: the fetch returned %q, expected %q", id, result, expected)
	}
}

func (c *programCluster) waitForCondition(description string, condition func() bool) {
	c.Helper()
	for !condition() {
		if c.ctx.Err() != nil {
			c.Fatalf("timeout while waiting until %s", description)
		}
		time.Sleep(10 * time.Millisecond)
	}
}
