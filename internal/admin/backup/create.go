package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

const (
	maxAttemptCount = 5
	// maxCutCount also counts the attempts that end with errShardMapsDiffer, which download nothing.
	maxCutCount = 60
	// retryDelay lets the leaders notice a failed node before they select another.
	retryDelay = 500 * time.Millisecond
	// probeTimeout limits a request whose failure does not affect the backup.
	probeTimeout = 2 * time.Second
)

// Options configures Create.
type Options struct {
	Router    *routing.Router
	ClusterID string
	// Directory must be empty or missing.
	Directory string
	// OnProgress gets the downloaded bytes of the present attempt, and an estimate of their total. OnNotice gets
	// the reason for a retry or a wait. They are never called concurrently.
	OnProgress func(downloadedBytes, estimatedBytes int64)
	OnNotice   func(string)
}

// nodeError is the failure of a node that has a checkpoint. Another attempt selects other nodes.
type nodeError struct{ error }

func (e nodeError) Unwrap() error { return e.error }

// errShardMapsDiffer refuses a cut that divides the commit of a move. The moved rows would be in a stream, where a restore
// cannot hold their requests. Under one map a move is undecided or aborted, and a restored source aborts it.
var errShardMapsDiffer = errors.New("the shard map has changed between the cuts of two groups")

// Create writes a backup of a running cluster. After an error it leaves the directory empty.
func Create(ctx context.Context, options Options) (*Manifest, error) {
	if err := disk.MakeDirectoriesDurably(disk.OS{}, options.Directory); err != nil {
		return nil, err
	}
	unlock, err := lockEmptyDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	defer unlock()
	for attemptCount, failureCount := 1, 0; ; attemptCount++ {
		manifest, err := runAttempt(ctx, options)
		if err == nil {
			return manifest, nil
		}
		_, hasNodeFailed := errors.AsType[nodeError](err)
		if hasNodeFailed {
			failureCount++
		}
		isRetryable := hasNodeFailed || errors.Is(err, errShardMapsDiffer)
		if removeErr := removeFiles(options.Directory, options.Router.GetGroupCount()); removeErr != nil || !isRetryable || ctx.Err() != nil {
			return nil, errors.Join(err, removeErr)
		}
		if failureCount == maxAttemptCount || attemptCount == maxCutCount {
			return nil, fmt.Errorf("%d attempts have failed, the last with: %w", attemptCount, err)
		}
		options.OnNotice(fmt.Sprintf("Attempt %d has failed: %v. Starting again with a new cut.", attemptCount, err))
		if !contexttime.Sleep(ctx, retryDelay) {
			return nil, context.Cause(ctx)
		}
	}
}

func removeFiles(directory string, groupCount int) error {
	err := errors.Join(os.RemoveAll(filepath.Join(directory, ManifestName)), os.RemoveAll(filepath.Join(directory, executablesDirectory)))
	for group := range groupCount {
		err = errors.Join(err, os.RemoveAll(GetGroupDirectory(directory, group)))
	}
	return err
}

// attempt is a backup under one epoch.
type attempt struct {
	Options
	manifest *Manifest
	// groups are those that were asked to cut.
	groups []int

	// mutex guards the remaining fields and the calls of OnProgress.
	mutex sync.Mutex
	// executables has an entry for each executable that a group has begun to download.
	executables                     map[string]File
	downloadedBytes, estimatedBytes int64
	// shardMap is that of the first cut that a node has reported.
	shardMap *keyspace.ShardMap
}

func runAttempt(ctx context.Context, options Options) (*Manifest, error) {
	startTime, epoch, err := selectEpoch(ctx, options)
	if err != nil {
		return nil, err
	}
	a := &attempt{Options: options, executables: map[string]File{}, manifest: &Manifest{
		Format: formatName, Version: manifestVersion, ClusterID: options.ClusterID, Release: buildinfo.GetVersion(),
		StartTime: startTime.UTC(), Epoch: epoch,
	}}
	// No leader call is cancelled by another group's failure, so each checkpoint is known and gets released.
	cuts, err := routing.CallAllLeaders(ctx, a.Router, reprisev1connect.NewBackupServiceClient,
		func(ctx context.Context, client reprisev1connect.BackupServiceClient) (*reprisev1.BackupCut, error) {
			return client.BeginBackup(ctx, &reprisev1.BeginBackupRequest{Epoch: epoch})
		})
	a.manifest.Groups = make([]Group, len(cuts))
	for group, cut := range cuts {
		if cut != nil {
			a.groups = append(a.groups, group)
		}
	}
	downloads, downloadContext := errgroup.WithContext(ctx)
	downloads.Go(func() error { return err })
	for _, group := range a.groups {
		downloads.Go(func() error { return a.downloadGroup(downloadContext, group, cuts[group]) })
	}
	if err := cmp.Or(err, downloads.Wait()); err != nil {
		return nil, err
	}
	if !a.shardMap.IsInitial() {
		a.manifest.InitialGroupCount, a.manifest.RemovedGroups = rpc.GetInitialGroupCount(a.Router.GetTopology()), a.shardMap.ListRemovedGroups()
	}
	for _, name := range slices.Sorted(maps.Keys(a.executables)) {
		a.manifest.Executables = append(a.manifest.Executables, a.executables[name])
	}
	return a.manifest, a.manifest.writeToDirectory(a.Directory)
}

// selectEpoch returns an epoch that no group had reached at startTime. It waits for a running backup, whose
// checkpoints a new epoch would delete.
func selectEpoch(ctx context.Context, options Options) (startTime time.Time, epoch uint64, err error) {
	for hasWaited := false; ; hasWaited = true {
		startTime = time.Now()
		cuts, err := routing.CallAllLeaders(ctx, options.Router, reprisev1connect.NewBackupServiceClient,
			func(ctx context.Context, client reprisev1connect.BackupServiceClient) (*reprisev1.BackupCut, error) {
				return client.GetBackupCut(ctx, &reprisev1.GetBackupCutRequest{})
			})
		if err != nil {
			return startTime, 0, err
		}
		for _, cut := range cuts {
			epoch = max(epoch, cut.GetEpoch()+1)
		}
		if !isBackupRunning(ctx, options.Router, cuts) {
			return startTime, epoch, nil
		}
		if !hasWaited {
			options.OnNotice("Waiting for another backup of this cluster to end.")
		}
		if !contexttime.Sleep(ctx, retryDelay) {
			return startTime, 0, fmt.Errorf("another backup of this cluster is running: %w", context.Cause(ctx))
		}
	}
}

func isBackupRunning(ctx context.Context, router *routing.Router, cuts []*reprisev1.BackupCut) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	isInUse := make([]bool, len(cuts))
	var probes sync.WaitGroup
	for group, cut := range cuts {
		if cut == nil {
			continue // The group is removed.
		}
		probes.Go(func() {
			// A node that fails to answer serves no backup.
			response, _ := getNodeClient(router, group, cut).GetCheckpoint(ctx, &reprisev1.GetCheckpointRequest{Epoch: cut.Epoch, IsProbe: true})
			isInUse[group] = response.GetIsInUse()
		})
	}
	probes.Wait()
	return slices.Contains(isInUse, true)
}

func getNodeClient(router *routing.Router, group int, cut *reprisev1.BackupCut) reprisev1connect.BackupServiceClient {
	return routing.GetNodeClient(router, platform.NodeID{Group: group, Slot: int(cut.Slot)}, reprisev1connect.NewBackupServiceClient)
}

// checkShardMap returns errShardMapsDiffer unless encoded is the map of every cut so far, and has the groups that have cut.
func (a *attempt) checkShardMap(encoded *reprisev1.ShardMap) (err error) {
	shardMap := keyspace.NewInitialShardMap(rpc.GetInitialGroupCount(a.Router.GetTopology()))
	if encoded != nil {
		shardMap, err = keyspace.DecodeShardMap(encoded)
		if err != nil {
			return err
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.shardMap = cmp.Or(a.shardMap, shardMap)
	if shardMap.GetEpoch() != a.shardMap.GetEpoch() || shardMap.GetGroupCount() != len(a.manifest.Groups) || !slices.Equal(shardMap.ListGroups(), a.groups) {
		return errShardMapsDiffer
	}
	return nil
}

// claimExecutable reports whether the caller is the first to need an executable.
func (a *attempt) claimExecutable(name string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, isClaimed := a.executables[name]
	if !isClaimed {
		a.executables[name] = File{}
	}
	return !isClaimed
}

func (a *attempt) addExecutable(file File) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.executables[file.Name] = file
}

func (a *attempt) addProgress(downloadedBytes, estimatedBytes int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.downloadedBytes += downloadedBytes
	a.estimatedBytes += estimatedBytes
	a.OnProgress(a.downloadedBytes, max(a.downloadedBytes, a.estimatedBytes))
}
