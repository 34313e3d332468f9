package endtoend

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The groups report their open transactions at different times, so all can report none while a chain moves among them.
func TestChainOfChildrenKeepsItsDeployment(t *testing.T) {
	t.Parallel()
	const groupCount, maxPauseCount = 3, 4
	first, second := buildTestProgram(t, "chain", "1"), buildTestProgram(t, "chain", "2")
	c := startProgramCluster(t, first.path, localcluster.Config{GroupCount: groupCount})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	h.startTransaction("installment-1", "installment", map[string]any{"version": "1", "index": 1, "last_index": 10_000, "sleep_ms": 50})
	content, err := os.ReadFile(second.path)
	h.requireNoError(err)
	path := filepath.Join(t.TempDir(), "chain")
	// Each appended byte gives another deployment ID.
	for range 5 {
		content = append(content, 0)
		h.requireNoError(os.WriteFile(path, content, 0o700))
		h.requireCommand(true, "Deployment", "deploy", path)
	}
	var violation error
	for pauseCount, index := 0, 1; pauseCount < maxPauseCount && violation == nil; pauseCount++ {
		leader, err := h.cluster.FindLeader(h.ctx, pauseCount%groupCount)
		h.requireNoError(err)
		h.requireNoError(h.cluster.Pause(leader))
		time.Sleep(3 * time.Second)
		h.requireNoError(h.cluster.Resume(leader))
		ctx, cancel := context.WithTimeout(h.ctx, 500*time.Millisecond)
		for ; violation == nil; index++ {
			transaction, err := h.client.Wait(ctx, fmt.Sprint("installment-", index))
			if err != nil || transaction.ErrorCode == "" && transaction.Timestamp == 0 {
				break
			}
			if transaction.ErrorCode != "" {
				violation = fmt.Errorf("transaction %d of the chain has aborted: %s", index, transaction.ErrorMessage)
			}
		}
		cancel()
	}
	testkit.RequireNoError(t, violation)
}
