package endtoend

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestOneRequestStaysWithinTheLimits(t *testing.T) {
	t.Parallel()
	const maxOpenCount = 10
	h := startInspectedCluster(t, localcluster.Config{Settings: topology.Settings{MaxOpenTransactions: maxOpenCount}})
	var starts []string
	for index := range 50 * maxOpenCount {
		starts = append(starts, fmt.Sprintf(`{"id":"open-%d","program":"await","input":"key"}`, index))
	}
	h.callWithToken(platform.NodeID{}, "", servicePath+"Submit", `{"starts":[`+strings.Join(starts, ",")+`]}`)
	if openCount := len(h.programs.listAllPages(&reprisev1.ListTransactionsRequest{PageSize: 1000}, nil)); openCount == 0 || openCount > maxOpenCount {
		t.Errorf("one Submit has opened %d transactions, expected 1 to %d", openCount, maxOpenCount)
	}

	// This client writes its whole body before it reads.
	address := h.cluster.GetClientAddresses()[0]
	connection, err := net.Dial("tcp", address)
	h.requireNoError(err)
	defer connection.Close()
	body := strings.Repeat(" ", 32<<20)
	_, err = fmt.Fprintf(connection, "POST %sSubmit HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		servicePath, address, len(body), body)
	h.requireNoError(err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	h.requireNoError(err)
	answer, err := io.ReadAll(response.Body)
	h.requireNoError(err)
	h.requireTexts(string(answer), "exceed the limit")
}

// nginx uses HTTP/1.0 by default, in which only the length tells a truncated response from a complete one.
func TestProtobufResponseHasItsLength(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{})
	body, err := (&reprisev1.LookupRequest{Ids: slices.Repeat([]string{"unknown"}, 10_000)}).MarshalVT()
	h.requireNoError(err)
	response, err := h.cluster.GetHTTPClient().Post(h.cluster.GetBaseURL(platform.NodeID{})+servicePath+"Lookup", "application/proto", bytes.NewReader(body))
	h.requireNoError(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	h.requireNoError(err)
	if len(answer) < len(body) || response.ContentLength != int64(len(answer)) {
		t.Errorf("the response has %d bytes and the Content-Length %d, expected equal values above %d", len(answer), response.ContentLength, len(body))
	}
}
