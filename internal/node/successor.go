package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// A node with a Config.Successor is the bridge to the next format version. It leaves the files of conversion.go, with
// its commit in successorCommitFile.
const successorCommitFile = "upgrade-commit-8"

const (
	upgradePollInterval = 25 * time.Millisecond
	// A node that is not sealed asks its peers once in idlePollCount intervals.
	idlePollCount     = 10
	peerStatusTimeout = 500 * time.Millisecond
)

// ErrUpgradeCommitted is returned by Run once the data directory belongs to Config.Successor, unless Config.PassListener is set.
var ErrUpgradeCommitted = errors.New("the upgrade is committed")

// conversion is this node's result for one attempt.
type conversion struct {
	attempt, hash uint64
	err           error
	// status is set while the conversion runs, because the state stage then answers nothing.
	status *replica.UpgradeStatus
}

type upgradeProgress struct {
	conversion atomic.Pointer[conversion]
	commit     atomic.Pointer[reprisev1.UpgradeCommit]
	pause      pauseGate
}

// followUpgrade converts each sealed state, and follows the decisions of group 0. It returns true once the commit is stored.
func (n *node) followUpgrade(ctx context.Context) (isCommitted bool) {
	n.upgrade.conversion.Store(readConversion(n.config.DataDirectory))
	for count := 0; contexttime.Sleep(ctx, upgradePollInterval); count++ {
		var peer *reprisev1.UpgradeStatus
		queryContext, cancel := context.WithTimeout(ctx, peerStatusTimeout)
		own, err := queryReplica(queryContext, n, (*replica.Replica).GetUpgradeStatus) // A stopped replica has the zero status.
		cancel()
		phase, attempt := own.Change.GetPhase(), own.Change.GetAttempt()
		if err == nil {
			n.upgrade.pause.setPaused(phase != engine.PhaseServing)
		}
		switch converted := n.upgrade.conversion.Load(); {
		case phase >= engine.PhaseSealed && own.IsCaughtUp && converted.attempt < attempt:
			n.convertSealedState(ctx, own)
		case phase == engine.PhaseServing && converted.attempt != 0 && converted.attempt <= attempt:
			n.upgrade.conversion.Store(&conversion{err: os.RemoveAll(n.getDataPath(conversionDirectory))})
		}
		if phase == engine.PhaseSealed || !own.HasLeader && count%idlePollCount == 0 {
			peer = n.askGroupZero(ctx)
		}
		commit := peer.GetCommit()
		if formatversion.GetConvertedVersion(commit.GetConvertedHashes()...) <= formatversion.Latest {
			commit = nil // The peer reports the upgrade to the present version.
		}
		if phase == engine.PhaseCommitted {
			commit = &reprisev1.UpgradeCommit{ClusterId: n.config.Topology.ClusterID, Attempt: attempt, ConvertedHashes: own.Change.ConvertedHashes}
		}
		switch {
		case commit.GetClusterId() == n.config.Topology.ClusterID:
			err := disk.WriteChecksummedFile(disk.OS{}, n.getDataPath(successorCommitFile), upgradeFileVersion, wire.Encode(commit))
			if err == nil {
				n.upgrade.commit.Store(commit)
				return true
			}
			n.config.Logger.Error("cannot store the commit of the upgrade", "error", err)
		case !own.IsElected:
		case phase == engine.PhaseSealed && peer.GetPhase() == reprisev1.UpgradePhase_UPGRADE_PHASE_SERVING && peer.GetAttempt() >= attempt:
			// The next interval repeats a call that fails.
			_, _ = n.advanceUpgrade(ctx, &enginepb.PhaseChange{Attempt: attempt})
		}
	}
	return false
}

func (n *node) getDataPath(name string) string { return filepath.Join(n.config.DataDirectory, name) }

// askGroupZero returns the status of a random node of that group, or nil.
func (n *node) askGroupZero(ctx context.Context) *reprisev1.UpgradeStatus {
	ctx, cancel := context.WithTimeout(ctx, peerStatusTimeout)
	defer cancel()
	client := routing.GetNodeClient(n.router, platform.NodeID{Slot: rand.IntN(platform.GroupSize)}, reprisev1connect.NewUpgradeServiceClient)
	status, _ := client.GetUpgradeStatus(ctx, &reprisev1.GetUpgradeStatusRequest{FormatVersion: formatversion.Latest})
	return status
}

func readConversion(dataDirectory string) *conversion {
	content, _, err := disk.ReadChecksummedFile(disk.OS{}, filepath.Join(dataDirectory, conversionFile), upgradeFileVersion)
	var header conversionHeader
	if _, decodeErr := binary.Decode(content, binary.LittleEndian, &header); err != nil || decodeErr != nil {
		return &conversion{}
	}
	return &conversion{attempt: header.Attempt, hash: header.StateHash}
}

func (n *node) convertSealedState(ctx context.Context, status replica.UpgradeStatus) {
	attempt, startTime := status.Change.Attempt, time.Now()
	n.upgrade.conversion.Store(&conversion{attempt: attempt, status: &status})
	n.config.Logger.Info("converting the sealed state", "attempt", attempt, "open_transactions", status.OpenTransactionCount)
	hash, err := n.runConverter(ctx, attempt)
	if err != nil {
		n.config.Logger.Error("cannot convert the sealed state", "error", err)
	} else {
		n.config.Logger.Info("converted the sealed state", "hash", fmt.Sprintf("%016x", hash), "duration", time.Since(startTime))
	}
	n.upgrade.conversion.Store(&conversion{attempt: attempt, hash: hash, err: err})
}

// runConverter passes the rows of the sealed state to the successor, and returns the hash of the state that it has stored.
func (n *node) runConverter(ctx context.Context, attempt uint64) (hash uint64, err error) {
	directory := n.getDataPath(conversionDirectory)
	err = errors.Join(os.RemoveAll(n.getDataPath(conversionFile)), os.RemoveAll(directory), disk.MakeDirectoriesDurably(disk.OS{}, directory))
	if err != nil {
		return 0, err
	}
	var output, diagnostics bytes.Buffer
	converter := exec.CommandContext(ctx, n.config.Successor, "convert-state", directory,
		"--group", strconv.Itoa(n.config.Self.Group), "--topology", n.config.TopologyPath)
	converter.Stdout, converter.Stderr = &output, &diagnostics
	rows, err := converter.StdinPipe()
	if err != nil {
		return 0, err
	}
	var position *consensuspb.SnapshotManifest
	var exportErr error
	err = childprocess.Run(converter, func() {
		exportErr = exportfile.WriteBatches(rows, func(add func(*exportpb.Batch) error) (err error) {
			position, err = n.exportSealed(ctx, attempt, add)
			return err
		})
		exportErr = errors.Join(exportErr, rows.Close())
	})
	if err := errors.Join(exportErr, err); err != nil {
		return 0, fmt.Errorf("%w: %s", err, bytes.TrimSpace(diagnostics.Bytes()))
	}
	hash, err = strconv.ParseUint(strings.TrimSpace(output.String()), 16, 64)
	if err == nil {
		content := wire.Append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, attempt), hash), position)
		err = disk.WriteChecksummedFile(disk.OS{}, n.getDataPath(conversionFile), upgradeFileVersion, content)
	}
	if err != nil {
		return 0, err
	}
	return hash, nil
}

func (n *node) exportSealed(ctx context.Context, attempt uint64, add func(*exportpb.Batch) error) (*consensuspb.SnapshotManifest, error) {
	// add must not be in use after the return. The end of ctx kills the converter, which ends the export.
	return callReplica(context.WithoutCancel(ctx), n, notLeader, func(r *replica.Replica, done func(*consensuspb.SnapshotManifest, *reprisev1.Error)) {
		r.ExportSealed(attempt, add, func(position *consensuspb.SnapshotManifest, err error) {
			if err != nil {
				done(nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "export the state: %v", err))
			} else {
				done(proto.CloneOf(position), nil)
			}
		})
	})
}

func (n *node) advanceUpgrade(ctx context.Context, change *enginepb.PhaseChange) (replica.UpgradeStatus, error) {
	return callReplica(ctx, n, outcomeUnknown, func(r *replica.Replica, done func(replica.UpgradeStatus, *reprisev1.Error)) {
		r.AdvanceUpgrade(change, replicaapi.ConvertError(done))
	})
}

func (n *node) describeUpgrade(own replica.UpgradeStatus) *reprisev1.UpgradeStatus {
	status := &reprisev1.UpgradeStatus{
		MaxFormatVersion: formatversion.Latest, ActiveFormatVersion: n.getActiveFormatVersion(), HasSuccessor: true,
		Phase: reprisev1.UpgradePhase(own.Change.GetPhase()), Attempt: own.Change.GetAttempt(), Commit: cmp.Or(n.upgrade.commit.Load(), n.upgradeCommit),
		OpenTransactionCount: uint64(own.OpenTransactionCount), UnsettledWork: own.UnsettledWork, RemovedGroups: own.RemovedGroups,
	}
	for _, stream := range own.Streams {
		status.SentChunks, status.ReceivedChunks = append(status.SentChunks, stream.LastSent), append(status.ReceivedChunks, stream.LastReceived)
	}
	if converted := n.upgrade.conversion.Load(); converted != nil && converted.attempt == status.Attempt && own.Change.GetPhase() >= engine.PhaseSealed {
		status.ConvertedHash = converted.hash
		if converted.err != nil {
			status.Failure = converted.err.Error()
		}
	}
	return status
}
