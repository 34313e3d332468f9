package consensus

import (
	"errors"
	"path"
	"reflect"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

func TestInitializeRefusesReplicaData(t *testing.T) {
	c := newStoppedCluster(t, 1)
	c.wipeDisks(1)
	c.requireNoError(c.getMachine(1).GetFileSystem().MakeDirectories(testDirectory + "/history"))
	for _, slot := range []int{0, 1} {
		for _, clusterID := range []string{testClusterID, "other"} {
			if err := Initialize(c.getMachine(slot).GetFileSystem(), testDirectory, clusterID, getNodeID(slot)); !errors.Is(err, ErrNotEmpty) {
				t.Errorf("Initialize of slot %d for %q returned %v, expected ErrNotEmpty", slot, clusterID, err)
			}
		}
	}
	if err := Initialize(c.getMachine(0).GetFileSystem(), "/other", testClusterID, getNodeID(5)); err == nil {
		t.Error("Initialize accepted slot 5")
	}
}

func TestOpenLeavesUnusableDataUnchanged(t *testing.T) {
	for name, modify := range map[string]func(*Config) error{
		"other cluster": func(config *Config) error { config.ClusterID = "other"; return nil },
		"other slot":    func(config *Config) error { config.Self.Slot = 1; return nil },
		"other group":   func(config *Config) error { config.Self.Group = 1; return nil },
		"newer identity": func(config *Config) error {
			return disk.WriteChecksummedFile(config.FileSystem, path.Join(testDirectory, identityPath), identityVersion+1, nil)
		},
		"newer log": func(config *Config) error {
			return disk.WriteChecksummedFile(config.FileSystem, path.Join(testDirectory, logDirectory, "manifest"), 1000, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, noSnapshots)
			c.crashNodes(0)
			config := c.buildConfig(0)
			c.requireNoError(modify(&config))
			files := c.getMachine(0).GetDisk().ListFiles()
			if _, err := Open(config); !errors.Is(err, platform.ErrUnsupportedFormat) {
				t.Errorf("Open returned %v, expected ErrUnsupportedFormat", err)
			}
			if actual := c.getMachine(0).GetDisk().ListFiles(); !reflect.DeepEqual(actual, files) {
				t.Errorf("Open changed the files from %v to %v", files, actual)
			}
		})
	}
}

func TestQuarantineSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
		c := newCluster(t, uint64(operationCount), noSnapshots)
		c.crashNodes(0)
		fileSystem := c.getMachine(0).GetFileSystem()
		for _, name := range append([]string{"notes"}, applicationDirectories...) {
			c.requireNoError(disk.MakeDirectoriesDurably(fileSystem, path.Join(testDirectory, name)))
		}
		c.requireNoError(MarkCorrupt(fileSystem, testDirectory, errors.New("test")))
		c.getMachine(0).LosePowerAfter(operationCount)
		hasCrashed = c.tryStart(0) != nil
		c.crashNodes(0)
		c.startNodes(0)
		for _, name := range applicationDirectories {
			if c.hasFile(0, name) || !c.hasFile(0, path.Join(damagedDirectory, name)) {
				c.failTest("%s is not quarantined after a power loss at operation %d", name, operationCount)
			}
		}
		if c.getRaftID(0) != 0 || !c.hasFile(0, "notes") || !c.hasFile(0, path.Join(damagedDirectory, logDirectory)) {
			c.failTest("the directory is wrong after a power loss at operation %d", operationCount)
		}
	}
}

func TestMarkDiskCurrentRefusesEmptyDirectory(t *testing.T) {
	c := newStoppedCluster(t, 1)
	c.wipeDisks(0, 1)
	c.startNodes(1)
	c.crashNodes(1)
	for _, slot := range []int{0, 1} {
		if err := MarkDiskCurrent(c.buildConfig(slot)); err == nil {
			t.Errorf("MarkDiskCurrent accepted the empty directory of slot %d", slot)
		}
	}
}

func TestMarkerOfAnotherBootIsIgnored(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.crashNodes(0)
	config := c.buildConfig(0)
	for bootID, expected := range map[string]markerKind{config.BootID: markerCurrent, "another boot": markerAbsent} {
		config.BootID = bootID
		marker, err := readMarker(&config)
		c.requireNoError(err)
		if marker.stored.Kind != expected {
			t.Errorf("boot %q reads marker kind %d, expected %d", bootID, marker.stored.Kind, expected)
		}
	}
}

// A commit index that was lost with the power must not leave a node two configuration changes behind.
func TestOpenInfersCommitOfEarlierMembershipChange(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	followers := c.listFollowers()
	c.wipeDisks(followers[0])
	c.startNodes(followers[0])
	c.waitForConvergence()
	node := c.getProcess(followers[1]).node
	c.requireNoError(node.log.Append(hardState{term: node.hardState.term, vote: node.hardState.vote}.encodeHardState(), nil, true))
	c.startNodes(followers[1])
	// The log ends with the entries that add the learner, enter the joint configuration and leave it.
	if actual, expected := c.getStatus(followers[1]).CommitIndex, node.membership.index-1; actual != expected {
		t.Errorf("the commit index is %d, expected %d", actual, expected)
	}
}
