package schedules

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/rowstore"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

// rowsOnDisk is rareSnapshots in which no replica keeps a row in memory.
var rowsOnDisk = simulator.Options{Settings: topology.Settings{SnapshotLogBytes: 32 << 10, StateCacheBytes: 1}, SegmentBytes: 8 << 10}

// document is large enough that a restart does not read it.
var document = strings.Repeat("manifest ", 500)

// findDocument returns the first segment under directory that contains document, and the offset in it, or -1.
func findDocument(node *simulator.Node, directory string) (path string, offset int) {
	for _, file := range node.GetDisk().ListFiles() {
		if strings.HasSuffix(file.Path, rowstore.Extension) && strings.Contains(file.Path, directory) {
			content, _ := disk.ReadFile(node.GetDisk().Mount(), file.Path)
			if offset := bytes.Index(content, []byte(document)); offset >= 0 {
				return file.Path, offset
			}
		}
	}
	return "", -1
}

// startOnDisk returns a transaction with document in its input, which waits for the key "resume".
func (s *scenario) startOnDisk() string {
	id := s.startSuspended(0, script.Instruction{Kind: script.KindNow, Destination: document}, newReceive("resume"))
	for _, node := range s.ListNodes() {
		s.WaitUntil("the transaction is in a segment", func() bool {
			_, offset := findDocument(node, "/data/rows/")
			return offset >= 0
		})
	}
	return id
}

func (s *scenario) requireResumption(id string) {
	s.Send(newMessage(script.JobsChannel, "resume", "awaited"))
	s.requireOutcome(id, committed)
}

func TestDamagedRowChangesNoOutcome(t *testing.T) {
	for variant := range 8 {
		isLeader, isInSnapshot, awaitsScrub := variant&1 != 0, variant&2 != 0, variant&4 != 0
		runSchedule(t, fmt.Sprintf("isLeader=%t isInSnapshot=%t awaitsScrub=%t", isLeader, isInSnapshot, awaitsScrub), rowsOnDisk, func(s *scenario) {
			id, node := s.startOnDisk(), s.WaitForLeader(0)
			if !isLeader {
				node = s.listPeers(node)[0]
			}
			// Without AllowRebuild, a rebuild fails the run.
			if isInSnapshot {
				s.writeSnapshots(s.ListNodes()...)
				node.AllowRebuild()
			}
			path, offset := findDocument(node, "/data/rows/")
			err := node.GetDisk().FlipByte(path, int64(offset))
			s.require(err == nil, "FlipByte has failed: %v", err)
			if awaitsScrub {
				s.WaitUntil("the scrub restarts the replica", func() bool { return node.GetStartCount() > 1 })
			}
			s.requireResumption(id)
			lastIndex := s.Checker.GetLastIndex(0)
			s.WaitUntil("the replica has restarted and caught up", func() bool {
				return node.GetStartCount() > 1 && node.GetStatus().AppliedIndex >= lastIndex && s.CountLostDisks(0) == 0
			})
		})
	}
}

func TestRowsOnDiskSurviveAPowerLossAndReachAnEmptyReplica(t *testing.T) {
	runSchedule(t, "", rowsOnDisk, func(s *scenario) {
		id, buffered := s.startOnDisk(), newMessage(script.JobsChannel, "later", "buffered")
		buffered.Payload = simulator.NewPayload(document)
		s.WaitForResult(s.Send(buffered))
		s.writeSnapshots(s.ListNodes()...)
		s.writeSnapshots(s.ListNodes()...)
		for _, node := range s.ListNodes() {
			_, offset := findDocument(node, "/snapshots/")
			s.require(offset >= 0, "the snapshot of node %v has no segment with the document", node.ID)
			node.LosePower()
		}
		s.commitTransactions(0, 1)
		s.listPeers(s.WaitForLeader(0))[0].WipeDisk()
		s.WaitUntil("the empty replica has caught up", func() bool { return s.CountLostDisks(0) == 0 })
		s.requireResumption(id)
		receipts := s.requireReport(s.startScript(0, newReceive("later"))).Receipts
		s.require(len(receipts) == 1 && receipts[0].ID == buffered.Id, "the receipts are %v, expected only %q", receipts, buffered.Id)
	})
}

func TestSnapshotLinksRowsBelowTheCacheSize(t *testing.T) {
	options := rowsOnDisk
	options.Settings.StateCacheBytes = 4 * len(document)
	runSchedule(t, "", options, func(s *scenario) {
		id, node := s.startSuspended(0, script.Instruction{Kind: script.KindNow, Destination: document}, newReceive("resume")), s.ListNodes()[0]
		_, offset := findDocument(node, "/data/rows/")
		s.require(offset < 0, "the document is in a segment before the snapshot")
		s.writeSnapshots(node)
		_, offset = findDocument(node, "/snapshots/")
		s.require(offset >= 0, "the snapshot has no segment with the document")
		node.LosePower()
		s.requireResumption(id)
	})
}

// Each replica has another state_cache_bytes, so one operationCount interrupts spills, compactions, removals and snapshots.
func TestPowerLossAtAnyDiskOperationLosesNoRow(t *testing.T) {
	const transactionCount = 12
	for operationCount := 0; operationCount < 200; operationCount += 1 + operationCount/4 {
		runSchedule(t, fmt.Sprint("operationCount=", operationCount), frequentSnapshots, func(s *scenario) {
			var ids []string
			startTransaction := func() {
				padding := script.Instruction{Kind: script.KindNow, Destination: newIncompressibleText(700)}
				ids = append(ids, s.startScript(0, padding, newReceive(fmt.Sprint("key", len(ids)))))
			}
			resumeTransaction := func(index int) {
				s.Send(newMessage(script.JobsChannel, fmt.Sprint("key", index), fmt.Sprint("message", index)))
				s.requireOutcome(ids[index], committed)
			}
			for range transactionCount {
				startTransaction()
			}
			s.writeSnapshots(s.ListNodes()...)
			for _, node := range s.ListNodes() {
				node.LosePowerAfter(operationCount)
			}
			resumedCount := 0
			for ; slices.ContainsFunc(s.ListNodes(), func(node *simulator.Node) bool { return node.GetStartCount() == 1 }); resumedCount++ {
				startTransaction()
				resumeTransaction(resumedCount)
			}
			// The second power loss is simultaneous, and shows what the recovery from the first has left unsynced.
			for _, node := range s.ListNodes() {
				node.LosePower()
			}
			for index := resumedCount; index < len(ids); index++ {
				resumeTransaction(index)
			}
		})
	}
}
