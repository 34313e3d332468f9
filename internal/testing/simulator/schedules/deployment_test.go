package schedules

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// Version 2 cannot replay the records of version 1, and the later versions can.
const incompatibleVersion, compatibleVersion = 2, 3

func (s *scenario) findDeployment(version int) *enginepb.Deployment {
	digest, _ := hex.DecodeString(simulator.GetDeploymentID(version))
	state := s.Checker.GetState(0)
	return state.GetDeployment(state.FindDeployment(digest))
}

func (s *scenario) deployVersion(version int) {
	previous := s.findDeployment(version).GetActivation()
	s.Deploy(version)
	s.WaitUntil("the version is active", func() bool { return s.findDeployment(version).GetActivation() > previous })
}

func (s *scenario) changeDeployment(version int, action reprisev1.DeploymentAction) {
	isDone := false
	s.ChangeDeployment(0, version, action, func(*reprisev1.Deployment) { isDone = true })
	s.WaitUntil("the deployment has changed", func() bool { return isDone })
}

func (s *scenario) waitForMigration(migration *simulator.Migration) *simulator.Migration {
	s.WaitUntil("the migration is complete", func() bool { return migration.IsComplete })
	return migration
}

// startWaiters starts count transactions in group 0 that wait for publishNews.
func (s *scenario) startWaiters(count int) (ids []string) {
	for range count {
		ids = append(ids, s.startScript(0, script.Instruction{Kind: script.KindSelect, Sources: []script.Source{{IsTopic: true, Key: "key"}}}))
	}
	s.WaitUntil("all are open", func() bool { return s.Checker.GetState(0).GetUsage().OpenTransactionCount >= count })
	return ids
}

func (s *scenario) publishNews() {
	s.require(s.WaitForResult(s.Publish(newMessage(script.NewsTopic, "key", "news"))).Error == nil, "the publication is refused")
}

func (s *scenario) countExecutableCopies(version int) (copyCount int) {
	for _, node := range s.GetGroup(0) {
		for _, file := range node.GetDisk().ListFiles() {
			if strings.Contains(file.Path, simulator.GetDeploymentID(version)) {
				copyCount++
			}
		}
	}
	return copyCount
}

func TestLeaderDiesDuringMigration(t *testing.T) {
	const count = 1200 // More than one chunk.
	for _, isCommitted := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("chunk committed ", isCommitted), simulator.Options{}, func(s *scenario) {
			ids := s.startWaiters(count)
			s.deployVersion(compatibleVersion)
			dryRun := s.waitForMigration(s.Migrate(0, compatibleVersion, true))
			s.require(dryRun.MigratedCount == count && s.findDeployment(1).OpenTransactionCount == count, "the dry run reports %+v", dryRun)

			migration, hook := s.Migrate(0, compatibleVersion, false), &s.Hooks.OnProposal
			if isCommitted {
				hook = &s.Hooks.OnCommit
			}
			s.injectAtEntry(hook, 0, func(entry *enginepb.Entry) bool { return len(entry.Migrations) > 0 }, func(node *simulator.Node) { stopNodes(node) })
			s.require(len(s.waitForMigration(migration).Failures) == 0, "the migration reports %v", migration.Failures)
			s.require(s.findDeployment(1).OpenTransactionCount == 0, "version 1 still has open transactions")
			s.publishNews()
			for _, id := range ids {
				s.require(s.requireOutcome(id, committed).Audit.Deployment == simulator.GetDeploymentID(compatibleVersion), "%s ended on another deployment", id)
			}
		})
	}
}

func TestIncompatibleTransactionKeepsItsDeployment(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id := s.startWaiters(1)[0]
		s.deployVersion(incompatibleVersion)
		failures := s.waitForMigration(s.Migrate(0, incompatibleVersion, false)).Failures
		s.require(len(failures) == 1 && failures[0].TransactionId == id && strings.Contains(failures[0].Reason, "pending operation 0"), "the failures are %v", failures)
		s.publishNews()
		s.require(s.requireOutcome(id, committed).Audit.Deployment == simulator.GetDeploymentID(1), "%s ended on another deployment", id)
	})
}

func TestPauseSurvivesFailover(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		ids, expiring := s.startWaiters(1100), s.newName("expiring", 0)
		s.WaitForResult(s.Start(expiring, script.ProgramName, newScript(newReceive("never")), 2*time.Second))
		s.changeDeployment(1, deploy.Pause)
		s.publishNews()
		leader := s.WaitForLeader(0)
		stopNodes(leader)
		successor := s.waitForSuccessor(leader)
		s.requireOutcome(expiring, abortcode.Deadline)
		results := s.waitForResults(s.submitOnce(successor, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart("new", 0), newStart(ids[0], 0, newSelect(0, script.Source{IsTopic: true, Key: "key"}))}}))
		s.require(strings.Contains(results[0].Error.GetMessage(), "is paused") && results[1].Duplicate, "the starts have the results %v", results)
		s.require(!slices.ContainsFunc(ids, func(id string) bool { return !s.findOpen(0, id).IsRunnable() }), "a transaction has taken a step")

		// This leader dies after it has resumed only some transactions.
		s.ChangeDeployment(0, 1, deploy.Resume, nil)
		s.injectAtEntry(&s.Hooks.OnCommit, 0, func(entry *enginepb.Entry) bool { return len(entry.Steps) > 0 }, func(node *simulator.Node) { stopNodes(node) })
		for _, id := range ids {
			s.requireOutcome(id, committed)
		}
	})
}

func TestOldExecutablesAreRemovedOnEveryReplica(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id := s.startWaiters(1)[0]
		for version := 2; version <= simulator.LatestVersion; version++ {
			s.deployVersion(version)
		}
		s.WaitUntil("version 2 is deleted", func() bool { return s.findDeployment(2) == nil && s.countExecutableCopies(2) == 0 })
		s.require(s.countExecutableCopies(1) == 5 && s.countExecutableCopies(3) == 5, "a used or recent executable is deleted")

		// The leader dies when the removal commits, and deletes its file after its restart.
		s.Migrate(0, simulator.LatestVersion, false) // An outcome on version 1 would retain it.
		s.injectAtEntry(&s.Hooks.OnCommit, 0, func(entry *enginepb.Entry) bool { return len(entry.DeploymentChanges) > 0 }, func(node *simulator.Node) { node.Crash() })
		s.publishNews()
		s.requireOutcome(id, committed)
		s.WaitUntil("version 1 is deleted", func() bool { return s.findDeployment(1) == nil && s.countExecutableCopies(1) == 0 })
		s.changeDeployment(4, deploy.Remove)
		s.WaitUntil("version 4 is deleted", func() bool { return s.countExecutableCopies(4) == 0 })

		// Every replica applies the old removal again after the restart, and must keep the new file.
		s.deployVersion(1)
		s.waitUntilCurrent(s.GetGroup(0)...)
		for _, node := range s.GetGroup(0) {
			node.Crash()
		}
		s.commitTransactions(0, 1)
		s.waitUntilCurrent(s.GetGroup(0)...)
		follower := s.listPeers(s.WaitForLeader(0))[0]
		follower.WipeDisk()
		s.commitTransactions(0, 1)
		s.waitUntilCurrent(s.GetGroup(0)...)
		s.World.RunFor(time.Second)
		s.require(s.countExecutableCopies(1) == 5 && s.countExecutableCopies(2) == 0, "versions 1 and 2 have %d and %d copies", s.countExecutableCopies(1), s.countExecutableCopies(2))
	})
}
