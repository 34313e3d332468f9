package endtoend

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// requireMovedOrReported accepts a transaction on the first release only if report has it, or its parent.
func (c stageCluster) requireMovedOrReported(report client.MigrationReport, id, parentID string) {
	c.Helper()
	found, err := c.client.LookupWithAudit(c.ctx, id)
	c.requireNoError(err)
	isReported := func(failure *reprisev1.MigrationFailure) bool {
		return failure.TransactionId == id || failure.TransactionId == parentID
	}
	if found[0].Deployment != c.second.id && !slices.ContainsFunc(report.Failures, isReported) {
		c.Errorf("%s is on the deployment %s, and not among the %d failures of the migration", id, found[0].Deployment, report.FailedCount)
	}
}

func TestMigrationMovesOrReportsStagesAndFollowUps(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 1)
	pollerIDs, parentIDs := listIDsInGroup("poller", 0, 4), listIDsInGroup("parent", 0, 100)
	var starts []client.StartRequest
	for _, id := range parentIDs {
		starts = append(starts, client.StartRequest{ID: id, Program: "reserve-berth"})
	}
	c.programs.startAll(starts...)
	for _, id := range pollerIDs {
		c.startTransaction(id, "poll", nil)
	}
	c.requireCommand(true, "", "deploy", c.second.path)

	var terminations sync.WaitGroup
	for offset := range 10 {
		terminations.Go(func() {
			for _, id := range parentIDs[10*offset:][:10] {
				if _, err := c.client.Terminate(c.ctx, id); err != nil {
					t.Errorf("Terminate of %s fails: %v", id, err)
				}
			}
		})
	}
	report, err := c.client.Migrate(c.ctx, c.second.id, client.MigrateOptions{MaxFailures: 1000})
	terminations.Wait()
	c.requireNoError(err)
	for _, id := range pollerIDs {
		c.requireMovedOrReported(report, id, id)
	}
	for _, id := range parentIDs {
		c.requireMovedOrReported(report, c.requireOutcome(id, abortcode.Terminated).FollowUpID, id)
	}

	c.requireCommand(true, "", "deployment", "pause", c.first.id)
	c.requireCommand(true, "Not migrated: 0", "deployment", "migrate", c.second.id)
	for _, id := range pollerIDs {
		c.requireMovedOrReported(client.MigrationReport{}, id, id)
	}
}

func TestMovedParentKeepsTheFallbackOfItsMigration(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 1)
	ids := listIDsInGroup("order", 0, 16)
	c.requireCommand(true, "", "deploy", selectProgram(t, c.first, "child-1").path)
	for _, id := range ids {
		c.startTransaction(id, "order", nil)
	}
	c.requireCommand(true, "", "deploy", selectProgram(t, c.first, "child-2").path)
	c.requireCommand(true, "Not migrated: 0", "deploy", c.second.path, "--migrate")
	c.requireCommand(true, "", "deploy", selectProgram(t, c.first, "child-3").path)
	_, err := c.cluster.Resize(c.ctx, 2)
	c.requireNoError(err)
	// A resize prefers empty shards, so it may have moved none of the transactions.
	movedIDs := ids[:len(ids)/2]
	for _, id := range movedIDs {
		c.runClusterCommand(true, "", "move", fmt.Sprint(keyspace.GetTransactionShard(id)), "1")
	}
	for _, id := range ids {
		c.sendProof(id, "proof")
		if group := c.requireOutcome(id, "").Group; group != 1 && slices.Contains(movedIDs, id) {
			t.Errorf("%s has ended in group %d, expected 1", id, group)
		}
		c.requireResult(id+"/credit", `"seven"`)
	}
}

// The transaction and the message date from day 0. The second stage begins on day 8, and the third receives on day 10.
func TestLaterStageGetsAMessageThatPrecededTheFirst(t *testing.T) {
	t.Parallel()
	backdatedNode, postdatedNode, directory := buildBackdatedNode(t), filepath.Join(t.TempDir(), "reprise"), t.TempDir()
	content, err := os.ReadFile(backdatedNode)
	testkit.RequireNoError(t, err)
	// This replaces the offset of backdatingFlag, and saves a build.
	testkit.RequireNoError(t, os.WriteFile(postdatedNode, bytes.ReplaceAll(content, []byte("-192h"), []byte("+048h")), 0o700))
	openCluster := func(nodeExecutable string) stageCluster {
		h, programs := startConfiguredCluster(t, localcluster.Config{GroupCount: 1, Binary: nodeExecutable, Directory: directory})
		return stageCluster{harness: h, programs: programs}
	}

	c := openCluster(backdatedNode)
	c.requireCommand(true, "", "deploy", buildTestProgram(t, "stages", "").path)
	c.startTransaction("shipment", "clear-customs", nil)
	c.sendProof("customs", "clearance")
	c.cluster.Stop()

	c = openCluster(getNodeExecutable())
	c.sendProof("shipment", "first")
	c.waitForState("shipment", "has continued", func(found client.Transaction) bool { return found.Stage == 2 })
	c.cluster.Stop()

	c = openCluster(postdatedNode)
	c.sendProof("shipment", "second")
	c.requireResult("shipment", "true")
}

// startOrders starts transactions in group 0 that stay open.
func (c stageCluster) startOrders(count int) (ids []string) {
	var starts []client.StartRequest
	ids = listIDsInGroup("order", 0, count)
	for _, id := range ids {
		starts = append(starts, client.StartRequest{ID: id, Program: "order"})
	}
	c.programs.startAll(starts...)
	return ids
}

// The scan of the deadlines of the orders needs several chunks, between which the chain moves on.
func TestMigrationAmongManyTransactionsMovesOrReportsAChainOfFollowUps(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 1)
	c.startTransaction("attempt", "retry", nil)
	c.requireCommand(true, "", "deploy", c.second.path)
	c.startOrders(4200)
	c.requireNoUnreportedRetry(client.MigrateOptions{OnProgress: func(client.MigrationReport) { time.Sleep(100 * time.Millisecond) }})
}

func TestMigrationFindsATransactionThatMovesBetweenItsChunks(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 2)
	c.startOrders(1100)
	id := listIDsInGroup("last", 0, 1)[0]
	c.startTransaction(id, "order", nil)
	c.requireCommand(true, "", "deploy", c.second.path)
	moveShard := sync.OnceFunc(func() {
		c.runClusterCommand(true, "Group 1 has", "move", fmt.Sprint(keyspace.GetTransactionShard(id)), "1")
	})
	report, err := c.client.Migrate(c.ctx, c.second.id, client.MigrateOptions{OnProgress: func(report client.MigrationReport) {
		if report.MigratedCount > 0 {
			moveShard()
		}
	}})
	c.requireNoError(err)
	c.requireMovedOrReported(client.MigrationReport{}, id, id)
	if report.MigratedCount != 1101 || report.FailedCount != 0 {
		t.Errorf("the migration has moved %d transactions and failed for %d, expected 1101 and 0", report.MigratedCount, report.FailedCount)
	}
}

func TestFallbackOfAChildCannotBeRemovedWhileItsParentIsOpen(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 2)
	fallback := selectProgram(t, c.first, "child-1")
	c.requireCommand(true, "", "deploy", fallback.path)
	c.startTransaction("order", "order", nil)
	c.requireCommand(true, "", "deploy", selectProgram(t, c.first, "child-2").path)
	c.requireCommand(false, "may start children on it", "deployment", "remove", fallback.id)
	c.sendProof("order", "proof")
	c.requireOutcome("order", "")
	c.requireResult("order/credit", "7")
	c.requireCommand(true, "Removed", "deployment", "remove", fallback.id)
}
