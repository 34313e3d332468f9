package compatibility

import (
	"flag"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

var pauseTransactionCount = flag.Int("pause-transactions", 0, "measure the upgrade of one group with `COUNT` suspended transactions")

// TestMeasureUpgradePause reports the longest interval between the commits of one client. Like a freight contract, each
// suspended transaction has a reservation on one of a third as many accounts, and waits for a message.
func TestMeasureUpgradePause(t *testing.T) {
	if *pauseTransactionCount == 0 {
		t.Skip("-pause-transactions is not set")
	}
	installed, w := installPresentRelease(t), &workspace{T: t, ctx: t.Context(), directory: t.TempDir()}
	w.requireNoError(os.Symlink(installed.present, w.getPath("reprise")))
	w.requireNoError(previousrelease.Version6.Build(w.ctx, w.getPath("previous"), "cmd/reprise", "-ldflags=-s"))
	w.requireNoError(previousrelease.Version6.Build(w.ctx, w.getPath(scriptName), "tests/compatibility/testdata/script", "-ldflags=-s -X main.programName="+scriptName))
	w.linkNodeExecutable(w.getPath("previous"))
	c := &scriptCluster{
		runningCluster: w.startNodes(localcluster.Config{Binary: w.getPath(nodeLinkName), Directory: w.getPath(clusterName), GroupCount: 1}),
		recording:      &recording{FormatVersion: 6}, commits: &commitLog{timestamps: map[string]int64{}},
	}
	c.deployBuild(scriptName)
	c.startScripts("deposit", *pauseTransactionCount/3+1, func(index int) string { return fmt.Sprintf("add account-%d 3", index) })
	c.startScripts("contract", *pauseTransactionCount, func(index int) string {
		return fmt.Sprintf("transfer account-%d carrier 1; select channel:contract-%d", index/3, index)
	})
	nodeIDs := c.nodes.GetTopology().ListNodeIDs()
	c.replaceExecutable(installed.present, nodeIDs, len(nodeIDs))

	var isUpgraded atomic.Bool
	var probes errgroup.Group
	var pause time.Duration
	probes.Go(func() (err error) {
		for index, isLast := 0, false; !isLast && err == nil; index++ {
			id, startTime := fmt.Sprint("probe-", index), time.Now()
			isLast = isUpgraded.Load()
			_, err = c.client.Start(c.ctx, client.StartRequest{ID: id, Program: scriptName, Input: "add probes 1"})
			if err == nil {
				_, err = c.waitForOutcome(id, "")
			}
			pause = max(pause, time.Since(startTime))
		}
		return err
	})
	c.upgradeFormat()
	isUpgraded.Store(true)
	c.requireNoError(probes.Wait())
	t.Logf("the pause with %d suspended transactions took %v", *pauseTransactionCount, pause.Round(100*time.Millisecond))

	lastID := fmt.Sprint("contract-", *pauseTransactionCount-1)
	_, err := c.client.Send(c.ctx, client.Message{ID: lastID, Name: "orders", Key: []string{lastID}, Payload: "proof"})
	c.requireNoError(err)
	_, err = c.waitForOutcome(lastID, "proof")
	c.requireNoError(err)
}

func (c *scriptCluster) startScripts(prefix string, count int, getScript func(index int) string) {
	var starts sync.WaitGroup
	for index := range count {
		starts.Add(1)
		request := client.StartRequest{ID: fmt.Sprint(prefix, "-", index), Program: scriptName, Input: getScript(index)}
		c.requireNoError(c.client.StartAsync(c.ctx, request, func(_ client.WriteResult, err error) {
			defer starts.Done()
			if err != nil {
				c.Errorf("start %q: %v", request.ID, err)
			}
		}))
	}
	starts.Wait()
}
