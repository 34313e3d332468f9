package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/node/fetch"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/eventloop"
	"github.com/gendry-freight/reprise/internal/platform/filemapping"
	"github.com/gendry-freight/reprise/internal/platform/kv/pebblekv"
	"github.com/gendry-freight/reprise/internal/platform/objectstore"
	"github.com/gendry-freight/reprise/internal/program/workerpool"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/topology"
)

// restartDelay separates two replica instances, so that a lasting failure does not spin.
const restartDelay = 500 * time.Millisecond

type instance struct {
	// loop is the state stage, and leads to the others.
	loop    *eventloop.Loop
	replica *replica.Replica
	stalls  *stallGate
}

func (n *node) runInstances(ctx context.Context) error {
	for {
		err := n.waitUntilSlotIsOwned(ctx)
		if err == nil {
			err = n.runInstance(ctx)
		}
		if ctx.Err() != nil {
			return nil
		}
		if request, isRequested := errors.AsType[initializationRequest](err); isRequested {
			request <- initializeLockedDirectory(n.config)
			continue
		}
		if errors.Is(err, platform.ErrUnsupportedFormat) || errors.Is(err, keyspace.ErrShardMapMismatch) {
			return err
		}
		n.metrics.CountReplicaRestart()
		n.lastFailure.Store(&err)
		level, delay := slog.LevelError, restartDelay
		if errors.Is(err, consensus.ErrAppliedEntryReplaced) { // An ordinary result of a partition.
			level, delay = slog.LevelWarn, 0
		}
		n.config.Logger.Log(ctx, level, "restarting the replica", "cause", err)
		if !contexttime.Sleep(ctx, delay) {
			return nil
		}
	}
}

func (n *node) runInstance(ctx context.Context) error {
	config, loop := n.config, eventloop.New()
	configured := n.configuration.Load()
	scheduling := loop.GetStage(platform.StageScheduling)
	fetcher, err := fetch.New(fetch.Config{
		Endpoints: configured.endpoints, Secrets: configured.secrets, Post: scheduling.Post, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	defer fetcher.Close()
	var watchers sync.WaitGroup
	defer watchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchers.Go(func() {
		if n.waitUntilReplaced(ctx) {
			loop.Post(func() { loop.Restart(errors.New("another machine has replaced this one")) })
		}
	})
	watchers.Go(func() {
		select {
		case request := <-n.initializationRequests:
			loop.Post(func() { loop.Restart(request) })
		case <-ctx.Done():
		}
	})
	watchers.Go(func() {
		// The loop waits for its jobs, among them the calls to the archive.
		select {
		case <-loop.Done():
			cancel()
		case <-ctx.Done():
		}
	})
	workers := workerpool.New(workerpool.Config{
		Post: loop.Post, Logger: config.Logger, OnWorkerFailure: n.metrics.CountWorkerRestart,
		VerifyExecutable: func(path string) error { return executables.VerifyContent(disk.OS{}, path) },
	})
	defer workers.Close()

	stages, stalls := n.connectStages(loop), newStallGate()
	diskBytes, availableBytes := config.measureDiskSpace()
	opened, err := replica.Open(replica.Config{
		ClusterID: config.Topology.ClusterID, Self: config.Self, GroupCount: config.Topology.GetInitialGroupCount(),
		Settings: configured.settings, Endpoints: topology.DeclareEndpoints(configured.endpoints), Fingerprints: fetcher.GetFingerprints(),
		Archive: configured.archive, OpenStore: func(url string) (platform.ObjectStore, error) { return objectstore.Open(ctx, url) },
		StoreShardMap: n.getShardMapWriter(), ListTopologyConflicts: n.transport.ListTopologyConflicts, ListAddedGroups: n.listAddedGroups,
		Stages: stages, Loop: loop, Network: loop, Logger: config.Logger, ReportStalledLeader: stalls.setStalled,
		Executor: workers, SchedulingExecutor: workers.BindTo(scheduling.Post),
		Fetcher:    n.metrics.MeasureFetcher(fetcher),
		FileSystem: n.metrics.MeasureFileSystem(delaySyncs(config.InjectedSyncDelay, disk.OS{})), Directory: config.DataDirectory,
		Engine: pebblekv.NewEngine(config.Logger), PaceSnapshot: newSnapshotPacer(loop.Done()),
		DiskBytes:         int(diskBytes),
		MemoryBytes:       int(getAvailableMemoryBytes()),
		DataCacheBytes:    getDataCacheBytes(configured.settings.DataCacheBytes),
		IsPreferredLeader: config.Topology.LeaderZone != "" && config.Topology.LeaderZone == n.getClusterAddresses().GetNode(config.Self).Zone,
		Statistics:        n.metrics.Statistics,
		MapFile:           filemapping.MapFile,
		MarkerFileSystem:  disk.OS{}, MarkerPath: n.marker.path, BootID: n.marker.bootID,
		ListUnusedDeployments: func(done func(ids []string)) {
			watchers.Go(func() {
				ids := n.listUnusedDeployments(ctx)
				loop.Post(func() { done(ids) })
			})
		},
	})
	if err != nil {
		return err
	}
	if diskBytes > 0 {
		loop.Post(func() { opened.SetDiskSpace(diskBytes, availableBytes) })
	}
	running := &instance{loop, opened, stalls}
	watchers.Go(func() { n.followConfiguration(ctx, configured, fetcher, running) })
	n.instance.Store(running)
	err = loop.Run(ctx, func() {
		opened.Flush()
		n.elections.setElecting(opened.AwaitsLeader())
		n.publishShardMap(opened.GetShardMap())
	})
	n.instance.Store(nil)
	return errors.Join(err, opened.Close())
}

// connectStages gives the transport to the stages of loop, which replace those of the previous instance.
func (n *node) connectStages(loop *eventloop.Loop) (stages platform.Stages) {
	n.transport.Reset()
	for id := range platform.StageCount {
		loop.GetStage(id).SetNetwork(n.transport.NewSender())
		stages[id] = loop.GetStage(id)
	}
	return stages
}

func (n *node) reportUnreachable(peer platform.NodeID, isRefused bool) {
	if current := n.instance.Load(); current != nil {
		current.loop.GetStage(platform.StageLog).Dispatch(func() { current.replica.ReportUnreachable(peer, isRefused) })
	}
}

func (n *node) deliverMessage(from platform.NodeID, channel platform.Channel, payload []byte, release func()) {
	current := n.instance.Load()
	if current == nil {
		release()
		return
	}
	current.loop.GetStage(channel.GetStage()).Dispatch(func() {
		current.replica.Receive(from, channel, payload)
		release()
	})
}
