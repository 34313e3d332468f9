package endtoend

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

// callWithoutRetry is one call of a client like curl.
func (h *harness) callWithoutRetry(id platform.NodeID, method, body, expectedText string) error {
	request, err := http.NewRequestWithContext(h.ctx, http.MethodPost, h.cluster.GetBaseURL(id)+"/reprise.v1.RepriseService/"+method, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := h.cluster.GetHTTPClient().Do(request)
	if err != nil {
		return fmt.Errorf("%s %s at node %v: %w", method, body, id, err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK || !bytes.Contains(text, []byte(expectedText)) {
		return fmt.Errorf("%s %s at node %v has the answer %d %s and the error %v, expected %q", method, body, id, response.StatusCode, text, err, expectedText)
	}
	return nil
}

// The first pause outlasts the time for which a node otherwise repeats a call, and is aborted. The second ends with the commit.
func TestUpgradeDelaysCallsAndFailsNone(t *testing.T) {
	t.Parallel()
	h := startPreviousCluster(t, localcluster.Config{GroupCount: 2, Secure: true}, "orders")
	h.restartAllNodes()
	ids := h.cluster.GetTopology().ListNodeIDs()
	var isStopping atomic.Bool
	var callers errgroup.Group
	commitCounts := make([]atomic.Int64, len(ids))
	for index, id := range ids {
		callers.Go(func() (err error) {
			for ; err == nil && !isStopping.Load(); commitCounts[index].Add(1) {
				transactionID := fmt.Sprint(index, "-", commitCounts[index].Load())
				err = cmp.Or(
					h.callWithoutRetry(id, "Start", fmt.Sprintf(`{"id":%q,"program":"access","input":{"Key":%[1]q,"Length":3}}`, transactionID), ""),
					h.callWithoutRetry(id, "Wait", fmt.Sprintf(`{"id":%q,"timeout_ms":60000}`, transactionID), "committed"),
					h.callWithoutRetry(id, "Read", fmt.Sprintf(`{"keys":[{"map":"orders","key":%q}]}`, transactionID), "xxx"))
			}
			isStopping.Store(true)
			return err
		})
	}
	waitForCommits := func() {
		for index := range commitCounts {
			expectedCount := commitCounts[index].Load() + 3
			h.waitUntil("each node has answered", func() bool { return commitCounts[index].Load() >= expectedCount || isStopping.Load() })
		}
	}
	waitForCommits()
	h.killUpgradeAt("Converting")
	time.Sleep(6 * time.Second)
	h.runClusterCommand(true, "serves format version 6", "upgrade", "--abort")
	waitForCommits()
	h.runClusterCommand(true, "Format version 7 is active", "upgrade", "--to=7")
	waitForCommits()
	isStopping.Store(true)
	h.requireNoError(callers.Wait())
}
