package endtoend

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestConsoleRecoversFromFailedLookups(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 2})
	runAction(b, chromedp.Navigate(h.cluster.GetBaseURL(platform.NodeID{})))
	b.waitForTexts(".totals .card", "Open transactions0")

	id := h.findName("late", 0)
	b.openLink("#/transaction?id=" + id + "%20")
	b.waitForTexts("main", "No transaction has this ID")
	h.startTransaction(id, "sleep", struct{}{})
	b.waitForTexts("main", "sleep")

	for slot := range platform.GroupSize {
		h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1, Slot: slot}))
	}
	b.openLink("#/deployments")
	b.waitForTexts("main", "those of group 0 only", "1 active")
}
