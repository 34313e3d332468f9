package endtoend

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

func TestDeposedLeaderServesNoLaterPageOfAList(t *testing.T) {
	t.Parallel()
	h := startInspectedCluster(t, localcluster.Config{})
	h.programs.startAll(newSleepers("open-", 2)...)
	const filter = `"filter":{"statuses":["open"]},"page_size":1`
	first, err := h.client.ListTransactions(h.ctx, &reprisev1.ListTransactionsRequest{
		Filter: &reprisev1.TransactionFilter{Statuses: []reprisev1.TransactionState{reprisev1.TransactionState_TRANSACTION_STATE_OPEN}}, PageSize: 1,
	})
	h.requireNoError(err)
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	otherSlots := slices.Delete([]int{0, 1, 2, 3, 4}, leader.Slot, leader.Slot+1)
	h.requireNoError(h.cluster.Partition(0, [][]int{{leader.Slot}, otherSlots}))
	h.requireNoError(h.cluster.Pause(leader))
	for _, id := range []string{"open-0", "open-1"} {
		_, err = h.client.Cancel(h.ctx, id)
		h.requireNoError(err)
	}

	var calls sync.WaitGroup
	for range 32 {
		calls.Go(func() {
			_, page := h.callWithToken(leader, "", "/reprise.v1.InspectionService/ListTransactions", fmt.Sprintf(`{%s,"cursor":%q}`, filter, first.Cursor))
			if strings.Contains(page, `"id":"open-`) || strings.Contains(page, "invalid_argument") {
				t.Errorf("after both cancellations, the second page is %s", page)
			}
		})
	}
	time.Sleep(100 * time.Millisecond) // The requests then wait in the socket, and precede the node's check of its quorum.
	h.requireNoError(h.cluster.Resume(leader))
	calls.Wait()
}

func TestTimestampOfAnExportCannotOverflowTheClock(t *testing.T) {
	t.Parallel()
	const path = "/reprise.v1.GroupInspectionService/"
	h := startInspectedCluster(t, localcluster.Config{})
	h.waitUntil("a leader refuses the timestamp", func() bool {
		leader, err := h.cluster.FindLeader(h.ctx, 0)
		h.requireNoError(err)
		h.callWithToken(leader, "", path+"OpenExport", `{"id":1}`)
		status, answer := h.callWithToken(leader, "", path+"ReadExport", fmt.Sprintf(`{"id":1,"timestamp":%d}`, int64(math.MaxInt64)))
		if status == http.StatusOK {
			t.Fatalf("the largest timestamp is accepted with %s", answer)
		}
		return strings.Contains(answer, "ahead of the clocks")
	})
	h.depositFunds("account", 1)
	snapshot, err := h.client.Read(h.ctx, client.ReadKey{Counter: "points", Key: "account"})
	if err != nil || snapshot.Timestamp > time.Now().Add(time.Hour).UnixMicro() {
		t.Errorf("a read has the timestamp %d and the error %v, expected the present time", snapshot.Timestamp, err)
	}
}
