package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv/pebblekv"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/topology"
)

// What a bridge leaves in a data directory. Its commit fixes these names and formats.
const (
	// conversionDirectory is the argument of ConvertState.
	conversionDirectory = "upgrade.tmp"
	// conversionFile has a conversionHeader, and then the position of the converted state as a snapshot.Manifest.
	conversionFile = conversionDirectory + "/converted"
	// commitFile has a reprisev1.UpgradeCommit. It stays, so that a node which was down can learn of the commit.
	commitFile         = "upgrade-commit-7"
	upgradeFileVersion = 1
)

const (
	convertedStateName  = "state"
	bridgeProbeInterval = 200 * time.Millisecond
	bridgeExitTimeout   = 5 * time.Second
)

// conversionHeader is stored in little-endian order.
type conversionHeader struct{ Attempt, StateHash uint64 }

// EarlierFormatError means that the data directory, or the cluster that it has to join, has FormatVersion and needs the bridge.
type EarlierFormatError struct{ FormatVersion uint32 }

func (e EarlierFormatError) Error() string {
	return fmt.Sprintf("the data has the earlier format version %d", e.FormatVersion)
}

// ConvertState stores the state of the exportfile rows in directory, and returns its tagged hash. It fails if a node could not
// start with topologyPath, which the bridge checks less strictly.
func ConvertState(ctx context.Context, rows *os.File, group int, topologyPath, directory string) (stateHash uint64, err error) {
	cluster, err := topology.Load(topologyPath)
	if err == nil {
		err = topology.CheckSecrets(cluster.Endpoints)
	}
	if err != nil {
		return 0, err
	}
	// The cluster is paused meanwhile, and the state grows as fast as in a node that loads it.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go getHeapRange().prefaultPages(ctx)
	go tuneGarbageCollector(ctx)
	enlargePipe(rows)
	stateHash, err = replica.ImportState(replica.Config{
		ClusterID: cluster.ClusterID,
		Self:      platform.NodeID{Group: group}, GroupCount: cluster.GetInitialGroupCount(), FileSystem: disk.OS{}, Engine: pebblekv.NewEngine(nil), Directory: directory,
	}, exportfile.BindSource(rows), filepath.Join(directory, convertedStateName), true)
	return formatversion.TagConvertedHash(stateHash, formatversion.Latest), err
}

// readUpgradeCommit returns nil if dataDirectory has no intact commit of the upgrade to the present format version. The bridge
// then asks the cluster again.
func readUpgradeCommit(dataDirectory string) *reprisev1.UpgradeCommit {
	commit := &reprisev1.UpgradeCommit{}
	content, _, err := disk.ReadChecksummedFile(disk.OS{}, filepath.Join(dataDirectory, commitFile), upgradeFileVersion)
	if err != nil || commit.UnmarshalVT(content) != nil {
		return nil
	}
	return commit
}

// NeedsBridge reports whether dataDirectory has a replica that only a bridge can open. It changes nothing.
func NeedsBridge(dataDirectory string) bool {
	return consensus.FindEarlierFormat(disk.OS{}, dataDirectory) != 0 && readUpgradeCommit(dataDirectory) == nil
}

// completeUpgrade activates the converted state of a locked data directory whose upgrade is committed. Without the state
// that a majority has converted, the replica is rebuilt from its peers.
func completeUpgrade(config Config) (err error) {
	directory, commit := config.DataDirectory, readUpgradeCommit(config.DataDirectory)
	if version := consensus.FindEarlierFormat(disk.OS{}, directory); version != 0 {
		if commit == nil {
			return EarlierFormatError{version}
		}
		position, err := readConvertedPosition(config, commit)
		if err == nil && position != nil && consensus.IsMember(disk.OS{}, directory, config.Topology.ClusterID, config.Self) {
			config.Logger.Info("activating the converted state", "index", position.Index)
			err = consensus.ActivateConvertedState(disk.OS{}, directory, filepath.Join(directory, conversionDirectory, convertedStateName), position)
		} else if err == nil {
			cause := errors.New("the cluster was upgraded without this node")
			config.Logger.Warn("rebuilding the replica from its peers", "cause", cause)
			err = consensus.MarkCorrupt(disk.OS{}, directory, cause)
		}
		if err != nil {
			return fmt.Errorf("complete the upgrade of %s: %w", directory, err)
		}
	}
	if commit == nil || formatversion.GetConvertedVersion(readConversion(directory).hash) > formatversion.Latest {
		return nil
	}
	return os.RemoveAll(filepath.Join(directory, conversionDirectory))
}

// readConvertedPosition returns nil unless this node has converted the state of commit.
func readConvertedPosition(config Config, commit *reprisev1.UpgradeCommit) (*snapshot.Manifest, error) {
	content, _, err := disk.ReadChecksummedFile(disk.OS{}, filepath.Join(config.DataDirectory, conversionFile), upgradeFileVersion)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, platform.ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var header conversionHeader
	headerBytes, err := binary.Decode(content, binary.LittleEndian, &header)
	group := config.Self.Group
	if err != nil || group >= len(commit.ConvertedHashes) || header != (conversionHeader{commit.Attempt, commit.ConvertedHashes[group]}) {
		return nil, err
	}
	position := &snapshot.Manifest{}
	return position, position.UnmarshalVT(content[headerBytes:])
}

// watchForBridge returns an EarlierFormatError if this node has no replica, and its group has not been upgraded.
func (n *node) watchForBridge(ctx context.Context) error {
	config := n.config
	for count := 1; n.getActiveFormatVersion() == 0; count++ {
		peer := platform.NodeID{Group: config.Self.Group, Slot: (config.Self.Slot + count) % platform.GroupSize}
		callContext, cancel := context.WithTimeout(ctx, time.Second)
		version, _ := routing.GetNodeClient(n.router, peer, reprisev1connect.NewUpgradeServiceClient).GetNodeVersion(callContext, &reprisev1.GetNodeVersionRequest{})
		cancel()
		if active := version.GetActiveFormatVersion(); active != 0 && active < formatversion.Latest {
			return EarlierFormatError{active}
		}
		if !contexttime.Sleep(ctx, bridgeProbeInterval) {
			break
		}
	}
	return nil
}

// prepareForBridge follows the error of watchForBridge, once the replica has stopped.
func prepareForBridge(config Config, cause EarlierFormatError) error {
	if consensus.IsMember(disk.OS{}, config.DataDirectory, config.Topology.ClusterID, config.Self) {
		return errAddressesOutdated // The other peers have added this node meanwhile, so it only restarts.
	}
	if err := consensus.MarkEarlierFormat(disk.OS{}, config.DataDirectory, cause.FormatVersion); err != nil {
		return err
	}
	return cause
}
