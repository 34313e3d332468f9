package compatibility

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

var (
	pauseTransactionCount = flag.Int("pause-transactions", 0, "measure an upgrade with `COUNT` suspended transactions per group")
	pauseGroupCount       = flag.Int("pause-groups", 1, "the `COUNT` of groups in that measurement")
	pauseRate             = flag.Int("pause-rate", 625, "the contracts that each of its groups settles per second")
)

// TestMeasureUpgradePause reports the longest call, and fails if any call does. Like a freight contract, each suspended
// transaction has a reservation on one of a third as many accounts, and waits for a message. A Go client replaces contracts
// at a fixed rate, and each node has a JSON client that never retries.
func TestMeasureUpgradePause(t *testing.T) {
	if *pauseTransactionCount == 0 {
		t.Skip("-pause-transactions is not set")
	}
	installed, w := installPresentRelease(t), &workspace{T: t, ctx: t.Context(), directory: t.ArtifactDir()}
	w.requireNoError(os.Symlink(installed.present, w.getPath("reprise")))
	w.requireNoError(previousrelease.Version6.Build(w.ctx, w.getPath("previous"), "cmd/reprise", "-ldflags=-s"))
	w.requireNoError(previousrelease.Version6.Build(w.ctx, w.getPath(scriptName), "tests/compatibility/testdata/script", "-ldflags=-s -X main.programName="+scriptName))
	w.linkNodeExecutable(w.getPath("previous"))
	c := &scriptCluster{
		runningCluster: w.startNodes(localcluster.Config{Binary: w.getPath(nodeLinkName), Directory: w.getPath(clusterName), GroupCount: *pauseGroupCount}),
		recording:      &recording{FormatVersion: 6}, commits: &commitLog{timestamps: map[string]int64{}},
	}
	c.deployBuild(scriptName)
	contractCount := *pauseTransactionCount * *pauseGroupCount
	c.startScripts("deposit", contractCount/3+1, func(index int) string { return fmt.Sprintf("add account-%d 1000", index) })
	getContract := func(index int) string {
		return fmt.Sprintf("transfer account-%d carrier-%d 1; select channel:contract-%d", index%contractCount/3, index%1000, index)
	}
	c.startScripts("contract", contractCount, getContract)
	nodeIDs := c.nodes.GetTopology().ListNodeIDs()
	c.replaceExecutable(installed.present, nodeIDs, len(nodeIDs))

	var isStopping atomic.Bool
	var calls errgroup.Group
	var goCalls, jsonCalls callTimer
	calls.Go(func() error {
		startTime, interval := time.Now(), time.Second/time.Duration(*pauseRate**pauseGroupCount)
		for index := 0; !isStopping.Load(); index++ {
			time.Sleep(time.Until(startTime.Add(time.Duration(index) * interval)))
			calls.Go(func() error {
				return c.replaceContract(&goCalls, index, contractCount+index, getContract(contractCount+index))
			})
		}
		return nil
	})
	for _, id := range nodeIDs {
		calls.Go(func() (err error) {
			for index := 0; err == nil && !isStopping.Load(); index++ {
				err = jsonCalls.measureCall(func() error { return c.startWithoutRetry(id, fmt.Sprint("probe-", id, "-", index)) })
				time.Sleep(100 * time.Millisecond)
			}
			return err
		})
	}
	time.Sleep(5 * time.Second)
	t.Logf("before the upgrade, the longest call took %v in Go and %v in JSON", goCalls.takeLongestDuration(), jsonCalls.takeLongestDuration())
	output, err := c.newCommand(append(slices.Clone(upgradeArguments), c.getAddressFlag())...).CombinedOutput()
	t.Logf("%s", output)
	time.Sleep(3 * time.Second)
	isStopping.Store(true)
	err = errors.Join(err, calls.Wait())
	t.Logf("with %d suspended transactions per group, the longest call took %v in Go and %v in JSON",
		*pauseTransactionCount, goCalls.takeLongestDuration(), jsonCalls.takeLongestDuration())
	c.requireNoError(err)
}

type callTimer struct {
	mutex           sync.Mutex
	longestDuration time.Duration
}

func (t *callTimer) measureCall(call func() error) error {
	startTime := time.Now()
	err := call()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.longestDuration = max(t.longestDuration, time.Since(startTime))
	return err
}

func (t *callTimer) takeLongestDuration() (duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	duration, t.longestDuration = t.longestDuration, 0
	return duration.Round(10 * time.Millisecond)
}

// replaceContract measures the start of a contract, and the time from the proof of another to its commit.
func (c *scriptCluster) replaceContract(timer *callTimer, oldIndex, newIndex int, script string) error {
	var calls errgroup.Group
	calls.Go(func() error {
		return timer.measureCall(func() error {
			_, err := c.client.Start(c.ctx, client.StartRequest{ID: fmt.Sprint("contract-", newIndex), Program: scriptName, Input: script})
			return err
		})
	})
	calls.Go(func() error {
		return timer.measureCall(func() error {
			id := fmt.Sprint("contract-", oldIndex)
			_, err := c.client.Send(c.ctx, client.Message{ID: id, Name: "orders", Key: []string{id}, Payload: "proof"})
			if err == nil {
				_, err = c.waitForOutcome(id, "proof")
			}
			return err
		})
	})
	return calls.Wait()
}

func (c *scriptCluster) startWithoutRetry(node platform.NodeID, id string) error {
	body := fmt.Sprintf(`{"id":%q,"program":%q,"input":"add probes 1"}`, id, scriptName)
	response, err := c.nodes.GetHTTPClient().Post(c.nodes.GetBaseURL(node)+reprisev1connect.RepriseServiceStartProcedure, "application/json", strings.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("the start of %q has the answer %d %s and the error %v", id, response.StatusCode, text, err)
	}
	return nil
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
