// Package node runs one replica as a process, with real sockets, files, workers and clocks.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/buildinfo"
	"github.com/gendry-freight/reprise/internal/credentials"
	"github.com/gendry-freight/reprise/internal/disk"
	"github.com/gendry-freight/reprise/internal/eventloop"
	"github.com/gendry-freight/reprise/internal/fetch"
	"github.com/gendry-freight/reprise/internal/kv/pebblekv"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/server"
	"github.com/gendry-freight/reprise/internal/topology"
	"github.com/gendry-freight/reprise/internal/transport"
	"github.com/gendry-freight/reprise/internal/workerpool"
)

const (
	// restartDelay separates two replica instances, so that a lasting failure does not spin.
	restartDelay = 500 * time.Millisecond
	// handoverTimeout bounds the wait for a successor when a leader is told to stop.
	handoverTimeout = time.Second
)

// Config describes one node.
type Config struct {
	Topology      *topology.Topology
	Self          platform.NodeID
	DataDirectory string
	// RuntimeDirectory holds the marker by which a restarted process knows that its disk is current. It
	// must be in no backup. The default is a directory under /dev/shm, or the temporary directory.
	RuntimeDirectory string
	// EnableFaultInjection serves POST /debug/partition, and EnableProfiling serves /debug/pprof/.
	EnableFaultInjection, EnableProfiling bool
	// CredentialsDirectory, unless empty, holds the node's credentials. It turns on TLS and tokens.
	CredentialsDirectory string
	// AllowInsecureNetwork allows addresses other than loopback without credentials.
	AllowInsecureNetwork bool
	Logger               *slog.Logger
}

// node outlives its replica instances: a replica is replaced when its disk fails or it is rebuilt.
type node struct {
	config    Config
	marker    marker
	transport *transport.Transport
	metrics   *nodeMetrics
	// credentials is nil on a cluster without credentials.
	credentials *credentials.Node
	// instance is nil between two instances, and lastFailure is then the reason.
	instance    atomic.Pointer[instance]
	lastFailure atomic.Pointer[string]
}

type instance struct {
	loop    *eventloop.Loop
	replica *replica.Replica
}

// Run serves until ctx ends, or the data directory turns out to be unusable for this node.
func Run(ctx context.Context, config Config) error {
	unlock, err := lockDataDirectory(&config)
	if err != nil {
		return err
	}
	defer unlock()
	requestHugePages()
	n := &node{config: config}
	n.metrics = newNodeMetrics(n)
	if n.marker, err = locateMarker(config); err != nil {
		return err
	}
	if n.credentials, err = loadCredentials(config); err != nil {
		return err
	}
	for name, endpoint := range config.Topology.Endpoints {
		if _, err := endpoint.ResolveHeaders(name); err != nil {
			return err
		}
	}
	registryStore, err := openRegistryStore(config, n.marker)
	if err != nil {
		return err
	}
	addresses := config.Topology.GetNode(config.Self)
	peerListener, err := n.listen(addresses.Peer)
	if err != nil {
		return err
	}
	transportConfig := transport.Config{
		Self: config.Self, Topology: config.Topology, Listener: peerListener, Logger: config.Logger, Deliver: n.deliver,
	}
	if n.credentials != nil {
		transportConfig.TLS, transportConfig.VerifyPeer = n.credentials.NewMutualTLSConfig(), n.credentials.VerifyPeer
	}
	n.transport = transport.New(transportConfig)
	clientListener, err := n.listen(addresses.Client)
	if err != nil {
		return errors.Join(err, n.transport.Close())
	}
	if n.credentials != nil {
		clientListener = tls.NewListener(clientListener, n.credentials.NewAPIServerTLSConfig())
	}
	api := server.New(server.Config{
		Self: config.Self, Topology: config.Topology, Backend: backend{n}, Logger: config.Logger,
		Interceptors: n.metrics.listInterceptors(), AddRoutes: n.addRoutes, Credentials: n.credentials, RegistryStore: registryStore,
	})
	config.Logger.Info("node is listening", "version", buildinfo.GetVersion(), "client", addresses.Client, "peer", addresses.Peer, "tls", n.credentials != nil)

	// The node keeps running for a moment after ctx has ended, to hand over leadership.
	runContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		config.Logger.Info("node is stopping", "cause", context.Cause(ctx))
		n.handOverLeadership(runContext)
		stop()
	})()
	group, groupContext := errgroup.WithContext(runContext)
	group.Go(func() error { return n.runInstances(groupContext) })
	group.Go(func() error {
		return server.ServeHandler(groupContext, clientListener, api.Handler(), config.Logger)
	})
	group.Go(func() error {
		api.GetRegistry().Run(groupContext)
		return nil
	})
	group.Go(func() error {
		n.watchCertificate(groupContext)
		return nil
	})
	group.Go(func() error {
		tuneGarbageCollector(groupContext)
		return nil
	})
	group.Go(func() error {
		n.reportStealTime(groupContext)
		return nil
	})
	return errors.Join(group.Wait(), n.transport.Close())
}

func (n *node) addRoutes(routes *server.Routes) {
	n.addDebugRoutes(routes)
	n.addInspectionRoutes(routes)
	n.addBackupRoutes(routes)
	n.addMonitoringRoutes(routes)
	addConsoleRoutes(routes)
}

func (n *node) listen(address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !resolved.IP.IsLoopback() && n.credentials == nil && !n.config.AllowInsecureNetwork {
		return nil, fmt.Errorf("the address %s is not a loopback address, and anyone who reaches it could deploy code; "+
			"pass --credentials (see 'reprise credentials create'), or --allow-insecure-network on a trusted network", address)
	}
	return net.ListenTCP("tcp", resolved)
}

func (n *node) deliver(from platform.NodeID, channel platform.Channel, payload []byte, release func()) {
	current := n.instance.Load()
	if current == nil {
		release()
		return
	}
	current.loop.Post(func() {
		current.replica.Receive(from, channel, payload)
		release()
	})
}

func (n *node) runInstances(ctx context.Context) error {
	for {
		err := n.runInstance(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, platform.ErrUnsupportedFormat) {
			return err
		}
		n.metrics.CountReplicaRestart()
		n.lastFailure.Store(new(err.Error()))
		n.config.Logger.Error("restarting the replica", "cause", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(restartDelay):
		}
	}
}

func (n *node) runInstance(ctx context.Context) error {
	config, loop := n.config, eventloop.New()
	fetcher, err := fetch.New(fetch.Config{Endpoints: config.Topology.Endpoints, Post: loop.Post, Logger: config.Logger})
	if err != nil {
		return err
	}
	defer fetcher.Close()
	workers := workerpool.New(workerpool.Config{Post: loop.Post, Logger: config.Logger, OnWorkerFailure: n.metrics.CountWorkerRestart})
	defer workers.Close()

	n.transport.Reset()
	opened, err := replica.Open(replica.Config{
		ClusterID: config.Topology.ClusterID, Self: config.Self, GroupCount: len(config.Topology.Groups), Settings: config.Topology.Settings,
		Loop: loop, Network: n.transport, FlushNetwork: n.transport.Flush, Executor: workers, Fetcher: n.metrics.MeasureFetcher(fetcher), Logger: config.Logger,
		FileSystem: n.metrics.MeasureFileSystem(disk.OS{}), Directory: config.DataDirectory, Engine: pebblekv.NewEngine(config.Logger), PaceSnapshot: newSnapshotPacer(loop.Done()),
		Statistics: n.metrics.Statistics, MarkerFileSystem: disk.OS{}, MarkerPath: n.marker.path, BootID: n.marker.bootID,
	})
	if err != nil {
		return err
	}
	n.instance.Store(&instance{loop, opened})
	err = loop.Run(ctx, func() {
		if opened.Flush(); !loop.IsStopped() {
			n.transport.Flush()
		}
	})
	n.instance.Store(nil)
	return errors.Join(err, opened.Close())
}

func (n *node) handOverLeadership(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	if current := n.instance.Load(); current != nil {
		current.loop.Post(current.replica.StepDown)
	}
	for {
		if status, err := (backend{n}).GetNodeStatus(ctx); err != nil || status.Role != "leader" {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}
