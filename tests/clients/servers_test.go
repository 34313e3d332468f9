package clients

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster"
)

const servicePath = "/reprise.v1.RepriseService/"

// A proxy is a load balancer for HTTP/1.1 that terminates TLS, and sends each request to the next node, even a dead one.
// A prefix of the path selects a fault.
type proxy struct {
	*httptest.Server
	forwarder *httputil.ReverseProxy
	// isResponseLost, if not nil, is called after a Submit has been answered.
	isResponseLost func(body []byte) bool
	seenRequests   sync.Map
	overloaded     *overloadedCluster
}

func startProxy(t *testing.T, nodes *localcluster.Cluster, isResponseLost func(body []byte) bool) *proxy {
	var requestCount atomic.Int64
	addresses := nodes.GetClientAddresses()
	logger := log.New(io.Discard, "", 0)
	p := &proxy{isResponseLost: isResponseLost, forwarder: &httputil.ReverseProxy{
		Transport: nodes.GetHTTPClient().Transport, ErrorLog: logger,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "https", addresses[int(requestCount.Add(1))%len(addresses)]
		},
	}}
	p.overloaded = newOverloadedCluster(t)
	p.Server = httptest.NewUnstartedServer(p)
	p.Config.ErrorLog = logger
	p.StartTLS()
	t.Cleanup(p.Close)
	return p
}

func (p *proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	fault, method, _ := strings.Cut(request.URL.Path, servicePath)
	_, isRetry := p.seenRequests.LoadOrStore(request.URL.Path+string(body), true)
	request.URL.Path, request.Body = servicePath+method, io.NopCloser(bytes.NewReader(body))
	switch {
	case fault == "/limit-size" && len(body) > 8<<10:
		http.Error(writer, "<html>Request Entity Too Large</html>", http.StatusRequestEntityTooLarge)
	case fault == "/overload":
		p.overloaded.submitStarts(writer, body)
	case fault == "/refuse-retry" && isRetry:
		http.Error(writer, "the token has expired", http.StatusUnauthorized)
	case fault == "/retire-groups" && bytes.Contains(body, []byte(`"fails_if_retired":true`)):
		http.Error(writer, `{"code":"failed_precondition","details":[{"type":"reprise.v1.Error"}]}`, http.StatusBadRequest)
	case fault == "/break-stream" && method == "StreamOutcomes":
		const emptyBatch = `{"transactions":[],"cursor":1}`
		_, _ = fmt.Fprintf(writer, "\x00\x00\x00\x00%c%s\x00\x00\x00\x00\x01{", len(emptyBatch), emptyBatch) // The client reports a failure.
	case fault == "/slow-link":
		p.forwarder.ServeHTTP(slowWriter{writer}, request)
	case method == "Submit":
		p.forwardSubmit(writer, request, body, fault, isRetry)
	default:
		p.forwarder.ServeHTTP(writer, request)
	}
}

// slowWriter sends at most 20 kB per second.
type slowWriter struct{ http.ResponseWriter }

func (w slowWriter) Write(data []byte) (byteCount int, err error) {
	for chunk := range slices.Chunk(data, 1000) {
		time.Sleep(time.Duration(len(chunk)) * 50 * time.Microsecond)
		if _, err := w.ResponseWriter.Write(chunk); err != nil {
			return byteCount, err
		}
		w.ResponseWriter.(http.Flusher).Flush()
		byteCount += len(chunk)
	}
	return byteCount, nil
}

func (p *proxy) forwardSubmit(writer http.ResponseWriter, request *http.Request, body []byte, fault string, isRetry bool) {
	response := httptest.NewRecorder()
	p.forwarder.ServeHTTP(response, request)
	switch {
	case fault == "/refuse-retry":
		http.Error(writer, `{"code":"unavailable"}`, http.StatusServiceUnavailable)
	case fault == "/lose-response" && !isRetry:
		panic(http.ErrAbortHandler)
	case fault == "/withhold-response":
		<-request.Context().Done()
	case p.isResponseLost != nil && p.isResponseLost(body):
		p.CloseClientConnections()
	default:
		writer.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(writer) // The client reports a failure.
	}
}

// startServices serves the price feed and a bank. The bank withholds the reply to a transaction until POST /replies/ID.
// GET /keys/ID waits for the transaction's request, and returns its idempotency key.
func startServices(t *testing.T) (url string) {
	var channels sync.Map
	getChannel := func(path string) chan string {
		channel, _ := channels.LoadOrStore(path, make(chan string, 1))
		return channel.(chan string)
	}
	writeBody := func(writer http.ResponseWriter, request *http.Request, path string) {
		select {
		case body := <-getChannel(path):
			_, _ = io.WriteString(writer, body)
		case <-request.Context().Done():
		}
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /quote", func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, `{"price":100}`) })
	routes.HandleFunc("POST /payments", func(writer http.ResponseWriter, request *http.Request) {
		var id string
		body, _ := io.ReadAll(request.Body) // A truncated body is invalid JSON.
		if err := json.Unmarshal(body, &id); err != nil {
			t.Error(err)
		}
		getChannel("/keys/" + id) <- request.Header.Get("Idempotency-Key")
		writeBody(writer, request, "/replies/"+id)
	})
	routes.HandleFunc("GET /keys/", func(writer http.ResponseWriter, request *http.Request) { writeBody(writer, request, request.URL.Path) })
	routes.HandleFunc("POST /replies/", func(_ http.ResponseWriter, request *http.Request) { getChannel(request.URL.Path) <- "{}" })
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL
}
