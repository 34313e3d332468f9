package schedules

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

// failStoredFiles makes the present files of node whose paths contain directory unreadable until they are written.
func failStoredFiles(node *simulator.Node, directory string) {
	unreadablePaths := map[string]bool{}
	for _, file := range node.GetDisk().ListFiles() {
		unreadablePaths[file.Path] = strings.Contains(file.Path, directory)
	}
	node.GetDisk().SetAccessCheck(func(operation, path string) error {
		if operation == "write" {
			delete(unreadablePaths, strings.TrimSuffix(path, ".tmp"))
		} else if operation == "read" && unreadablePaths[path] {
			return syscall.EIO
		}
		return nil
	})
}

func TestFollowerWithUnreadableFilesIsRebuilt(t *testing.T) {
	for _, directory := range []string{"/log/", "/snapshots/", "/history/", "/confirmed_state", "/executables/"} {
		runSchedule(t, strings.Trim(directory, "/"), rareSnapshots, func(s *scenario) {
			s.commitAfterSnapshots()
			faulty := s.listPeers(s.WaitForLeader(0))[0]
			faulty.AllowRebuild()
			failStoredFiles(faulty, directory)
			defer faulty.GetDisk().SetAccessCheck(nil)
			faulty.Crash()
			s.WaitUntil("the node is ready", func() bool {
				return faulty.GetReplica() != nil && faulty.GetReplica().GetReport().ReadinessError == nil
			})
		})
	}
}

func TestGroupOutlastsReadErrorsOfAllNodes(t *testing.T) {
	runSchedule(t, "", rareSnapshots, func(s *scenario) {
		accounts := s.commitAfterSnapshots()
		for _, node := range s.ListNodes() {
			failStoredFiles(node, "/log/")
			node.Crash()
		}
		s.World.RunFor(10 * time.Second)
		for _, node := range s.ListNodes() {
			s.WaitUntil("the node names the cause", func() bool { return hasAlarm(node, syscall.EIO.Error()) })
			s.require(!hasAlarm(node, "topology file"), "a node without a state has the alarms %q", node.GetStatus().Alarms)
		}
		for _, node := range s.ListNodes() {
			node.GetDisk().SetAccessCheck(nil)
		}
		s.requireBalances(accounts, 70, 30)
	})
}
