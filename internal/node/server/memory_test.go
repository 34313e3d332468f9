package server_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// largeValue is a text of 60,000 bytes.
var largeValue = &reprisev1.Payload{Cbor: []byte("\x79\xea\x60" + strings.Repeat("x", 60_000))}

// largeValueBackend has largeValue as every result and map entry.
type largeValueBackend struct{ routing.Node }

func (largeValueBackend) GetNodeStatus(context.Context) (*reprisev1.NodeStatus, error) {
	return &reprisev1.NodeStatus{Serving: true}, nil
}

func (largeValueBackend) Lookup(_ context.Context, query *reprisev1.LookupRequest) (*reprisev1.LookupResponse, error) {
	response := &reprisev1.LookupResponse{}
	for _, id := range query.Ids {
		response.Transactions = append(response.Transactions, &reprisev1.Transaction{Id: id, Result: largeValue})
	}
	return response, nil
}

func (largeValueBackend) Read(_ context.Context, query *reprisev1.ReadRequest) (*reprisev1.ReadResponse, error) {
	return &reprisev1.ReadResponse{Values: slices.Repeat([]*reprisev1.ReadValue{{Value: largeValue}}, len(query.Keys))}, nil
}

func (b largeValueBackend) StreamOutcomes(ctx context.Context, _ *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error) error {
	response, _ := b.Lookup(ctx, &reprisev1.LookupRequest{Ids: make([]string, 130)})
	return send(&reprisev1.OutcomeBatch{Transactions: response.Transactions})
}

func newLargeValueHandler() http.Handler {
	cluster := &topology.Topology{ClusterID: "test", Groups: []topology.Group{{Nodes: make([]topology.Node, platform.GroupSize)}}}
	return server.New(server.Config{Topology: cluster, Backend: largeValueBackend{}}).Handler()
}

func newCall(method, contentType, body string) *http.Request {
	request := httptest.NewRequest(http.MethodPost, "http://localhost/reprise.v1.RepriseService/"+method, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/"+contentType)
	return request
}

func encodeProto(message interface{ MarshalVT() ([]byte, error) }) string {
	data, _ := message.MarshalVT()
	return string(data)
}

func TestOversizedLookupResponseIsRefused(t *testing.T) {
	response := httptest.NewRecorder()
	query := &reprisev1.LookupRequest{Ids: slices.Repeat([]string{"a"}, 600)}
	newLargeValueHandler().ServeHTTP(response, newCall("Lookup", "proto", encodeProto(query)))
	requireJSONError(t, response.Body.String(), "invalid_argument", "exceed the limit of 33554432 bytes")
}

func TestRouterSplitsOversizedLookup(t *testing.T) {
	node := httptest.NewServer(newLargeValueHandler())
	defer node.Close()
	router := routing.New(routing.Config{Transport: rpc.NewTransport(rpc.Credentials{}), Topology: &reprisev1.Topology{
		ClusterId: "test", Groups: []*reprisev1.GroupAddresses{{Addresses: []string{node.Listener.Addr().String()}}},
	}})
	query := &reprisev1.LookupRequest{}
	for index := range 601 {
		query.Ids = append(query.Ids, fmt.Sprint(index))
	}
	response, err := router.Lookup(t.Context(), query)
	testkit.RequireNoError(t, err)
	for index, id := range query.Ids {
		if actual := response.Transactions[index].GetId(); actual != id {
			t.Fatalf("transaction %d has the ID %q", index, actual)
		}
	}
}

// stalledWriter reports the start of a response's body, and then blocks until ctx ends.
type stalledWriter struct {
	*httptest.ResponseRecorder
	ctx      context.Context
	prefixes chan string
}

func (w stalledWriter) Write(data []byte) (int, error) {
	const envelopeBytes = 5
	if len(data) <= envelopeBytes {
		return len(data), nil
	}
	select {
	case w.prefixes <- string(data):
	case <-w.ctx.Done():
	}
	<-w.ctx.Done()
	return 0, io.ErrClosedPipe
}

func TestUnreadResponsesAreBounded(t *testing.T) {
	read := &reprisev1.ReadRequest{Keys: slices.Repeat([]*reprisev1.ReadKey{{Map: "m", Key: "k"}}, 130)}
	for _, test := range []struct{ method, contentType, body string }{
		{"Read", "proto", encodeProto(read)},
		{"Lookup", "proto", encodeProto(&reprisev1.LookupRequest{Ids: slices.Repeat([]string{"a"}, 130)})},
		{"StreamOutcomes", "connect+proto", string(binary.BigEndian.AppendUint32([]byte{0}, 0))},
	} {
		checkBound := func(t *testing.T) {
			var calls sync.WaitGroup
			t.Cleanup(func() {
				calls.Wait()
				time.Sleep(time.Minute) // The watchdog of the router ends.
			})
			handler, prefixes := newLargeValueHandler(), make(chan string)
			const maxResponseCount = 40
			for index := range maxResponseCount {
				calls.Go(func() {
					handler.ServeHTTP(stalledWriter{httptest.NewRecorder(), t.Context(), prefixes}, newCall(test.method, test.contentType, test.body))
				})
				if strings.Contains(<-prefixes, "resource_exhausted") {
					if index == 0 {
						t.Error("the first request was refused")
					}
					return
				}
			}
			t.Errorf("the node holds %d unread responses of 7.8 MB", maxResponseCount)
		}
		// With a real clock, a slow machine would evict the first responses instead of refusing the last.
		t.Run(test.method, func(t *testing.T) { synctest.Test(t, checkBound) })
	}
}

func TestOversizedValuesAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	start := `{"id":"a","program":"p","input":[1.0` + strings.Repeat(",0", 1<<20) + `]}`
	message := &reprisev1.MessageRequest{Id: "m", Name: "n", Key: make([]string, 1<<20)}
	for _, test := range []struct{ method, contentType, body string }{
		{"Start", "json", start},
		{"Submit", "json", `{"starts":[` + start + `]}`},
		{"Send", "proto", encodeProto(message)},
		{"Submit", "proto", encodeProto(&reprisev1.SubmitRequest{Sends: []*reprisev1.MessageRequest{message}})},
	} {
		handler, response := newLargeValueHandler(), httptest.NewRecorder()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		handler.ServeHTTP(response, newCall(test.method, test.contentType, test.body))
		runtime.ReadMemStats(&after)
		allocatedBytes := int(after.TotalAlloc - before.TotalAlloc)
		if allocatedBytes > 20*len(test.body) || !strings.Contains(response.Body.String(), "invalid_argument") {
			t.Errorf("%s as %s: %d bytes allocated %d, and got %.200s", test.method, test.contentType, len(test.body), allocatedBytes, response.Body)
		}
	}
}

func TestUndecodableJSONWriteFailsAlone(t *testing.T) {
	group := servertest.NewCluster(t, servertest.Config{GroupCount: 1}).Groups[0]
	for index, value := range []string{
		strings.Repeat("[", 33) + strings.Repeat("]", 33), "1e999", strings.Repeat("9", 1001), `"\ud800"`, `{"a":1,"a":2}`,
	} {
		_, body := postJSON(t, group.Nodes[0], "Submit", fmt.Sprintf(`{
			"sends":[{"id":"m%[1]d","name":"n"},{"id":"invalid","name":"n","payload":%[2]s}],
			"starts":[{"id":"invalid","program":"settle","input":%[2]s},{"id":"c%[1]d","program":"settle"}]}`, index, value))
		var response struct {
			Starts, Sends []struct{ Error struct{ Code string } }
		}
		testkit.RequireNoError(t, json.Unmarshal([]byte(body), &response))
		var codes []string
		for _, result := range append(response.Starts, response.Sends...) {
			codes = append(codes, result.Error.Code)
		}
		if !slices.Equal(codes, []string{"invalid_argument", "", "", "invalid_argument"}) ||
			group.GetStart(fmt.Sprint("c", index)) == nil || group.GetMessage(fmt.Sprint("m", index)) == nil {
			t.Errorf("the value %.20s got %.400s", value, body)
		}
	}
	if group.GetStart("invalid") != nil || group.GetMessage("invalid") != nil {
		t.Error("an undecodable write was applied")
	}
}
