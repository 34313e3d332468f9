package endtoend

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestResumedLeaderAddsNoCommitsToAnIdleCluster(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{})
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	address := h.cluster.GetClientAddresses()[h.cluster.GetRunningFollowers(leader)[0].Slot]
	h.waitForClusterStatus(address, "every node has reported", isClusterHealthy)
	for index := range 20 {
		if index == 10 {
			h.requireNoError(h.cluster.Pause(leader))
		}
		h.depositFunds(fmt.Sprint(index), 1)
	}
	idle := h.waitForClusterStatus(address, "another node leads", func(status *reprisev1.ClusterStatus) bool {
		return status.Health == reprisev1.Health_HEALTH_DEGRADED
	})
	h.requireNoError(h.cluster.Resume(leader))
	resumed := h.waitForClusterStatus(address, "the paused node has caught up", isClusterHealthy)
	if increase := resumed.Activity.CommitCount - idle.Activity.CommitCount; increase != 0 {
		t.Fatalf("the idle cluster reports %d further commits, expected 0", increase)
	}
}

func TestConsoleShowsNoFiguresForAnUnreachableGroup(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 2})
	for group := range 2 {
		h.startTransaction(h.findName("sleeper", group), "sleep", struct{}{})
	}
	baseURL := h.cluster.GetBaseURL(platform.NodeID{})
	runAction(b, chromedp.Navigate(baseURL))
	b.waitForTexts(".totals .card", "Open transactions2", "Commits per second0")

	for slot := range platform.GroupSize {
		h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1, Slot: slot}))
	}
	b.waitForTexts(".totals .card", "Open transactions≥ 1", "Held transactions≥ 0", "Commits per second≥ 0")
	b.waitForTexts(".legend", "Commits ≥ 0")
	// The columns are the state hash, term, highest lag, open transactions, commits and latency.
	b.waitForTexts("tr:has(.slot.bad)", "––––––")
	b.checkLayout("unreachable-group")
	b.openLink("#/group?number=1")
	b.waitForTexts(".totals .card", "Open transactions–", "Held transactions–", "Commits per second–")
	b.waitForTexts("h2", "term – · commit index –")
	b.requireCleanLog(baseURL)
}
