package endtoend

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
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
