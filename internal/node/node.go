// Package node runs one replica as a process, with real sockets, files, workers and clocks.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/node/monitoring"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/node/transport"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/topology"
)

// Config describes one node.
type Config struct {
	Topology *topology.Topology
	// The endpoints and the replicated settings are read from TopologyPath again at each ReloadSignal, which may be nil.
	TopologyPath  string
	ReloadSignal  <-chan os.Signal
	Self          platform.NodeID
	DataDirectory string
	// RuntimeDirectory holds the marker by which a restarted process knows that its disk is current. It
	// must be in no backup. The default is a directory under /dev/shm, or the temporary directory.
	RuntimeDirectory string
	// EnableFaultInjection serves POST /debug/partition, and EnableProfiling serves /debug/pprof/.
	EnableFaultInjection, EnableProfiling bool
	// InjectedRoundTrip and InjectedSyncDelay imitate a slower network and disk in benchmarks. Each message from another
	// node is delayed by half of the former, and each sync of a replica's file by the latter.
	InjectedRoundTrip, InjectedSyncDelay time.Duration
	// InjectedDiskBytes, if positive, imitates a file system of that size that has only DataDirectory. Writes beyond it succeed.
	InjectedDiskBytes int64
	// CredentialsDirectory, unless empty, holds the node's credentials. It turns on TLS and tokens.
	CredentialsDirectory string
	// ListenHost, unless empty, replaces the host of both own addresses for listening.
	ListenHost string
	// AllowInsecureNetwork allows addresses other than loopback without credentials.
	AllowInsecureNetwork bool
	Logger               *slog.Logger
	// Successor, unless empty, is the executable of the next format version that has started this one as its bridge.
	Successor string
	// PassListener, unless nil, gives the client port to the successor, which is already running, after the commit of an upgrade.
	PassListener func(*net.TCPListener) error
	// InheritedListener, unless nil, is the client port of the bridge. Run closes it.
	InheritedListener *net.TCPListener
	// takeoverTime is when Run has received InheritedListener.
	takeoverTime time.Time
}

// node outlives its replica instances: a replica is replaced when its disk fails or it is rebuilt.
type node struct {
	config        Config
	marker        directoryMarker
	transport     *transport.Transport
	metrics       *monitoring.Monitor
	router        *routing.Router
	server        *server.Server
	shardMap      atomic.Pointer[shardMapVersion]
	shardLoad     shardLoad
	registryStore *registry.Store
	// addresses are those on which this process listens.
	addresses     topology.Node
	configuration atomic.Pointer[configuration]
	writes        writeGate
	elections     electionGate
	// upgrade is the progress towards Config.Successor.
	upgrade upgradeProgress
	// upgradeCommit is nil unless this data directory has seen an upgrade.
	upgradeCommit *reprisev1.UpgradeCommit
	// These are arguments of limitQuery.
	lookupLimiter, readLimiter, nameLimiter queryLimiter
	// isShardMapStored belongs to the goroutine that runs the instances.
	isShardMapStored bool
	acceptance       acceptance
	// initializationRequests is unbuffered. The goroutine that runs the instances serves it.
	initializationRequests chan initializationRequest
	// ownsSlot is the result of the latest checkSlotOwnership.
	ownsSlot atomic.Bool
	// credentials is nil on a cluster without credentials.
	credentials *credentials.Node
	// instance is nil between two instances, and lastFailure is then the reason.
	instance    atomic.Pointer[instance]
	lastFailure atomic.Pointer[error]
}

// Run serves until ctx ends, or the data directory turns out to be unusable for this node.
func Run(ctx context.Context, config Config) error {
	if config.InheritedListener != nil {
		config.takeoverTime = time.Now()
	}
	for {
		if err := runAtSelectedAddresses(ctx, config, getHeapRange()); !errors.Is(err, errAddressesOutdated) {
			return err
		}
		config.InheritedListener = nil
		config.Logger.Info("restarting the node", "cause", errAddressesOutdated)
	}
}

// getHeapRange makes its large allocation once, because the runtime would have to clear a second one.
var getHeapRange = sync.OnceValue(requestHugePages)

func runAtSelectedAddresses(ctx context.Context, config Config, heap heapRange) error {
	unlock, err := lockDataDirectory(&config)
	if err != nil {
		return err
	}
	unlock = sync.OnceFunc(unlock)
	defer unlock()
	if err := consensus.CheckForeignFiles(disk.OS{}, config.DataDirectory); err != nil {
		return err
	}
	if err := consensus.CheckOwner(disk.OS{}, config.DataDirectory, config.Topology.ClusterID, config.Self); err != nil {
		return fmt.Errorf("open %s: %w", config.DataDirectory, err)
	}
	if err := completeUpgrade(config); err != nil {
		return err
	}
	n := &node{
		config: config, upgradeCommit: readUpgradeCommit(config.DataDirectory),
		lookupLimiter: newQueryLimiter(maxPendingLookupIDs), readLimiter: newQueryLimiter(maxPendingReadKeys),
		nameLimiter: newQueryLimiter(maxPendingNameSearches), initializationRequests: make(chan initializationRequest),
	}
	if config.InheritedListener != nil {
		n.upgrade.pause.coverHandover()
	}
	n.isShardMapStored, err = checkStoredShardMap(config)
	if err != nil {
		return err
	}
	n.metrics = monitoring.New(monitoring.Config{Self: config.Self, DataDirectory: config.DataDirectory, ReadReport: n.readReport})
	n.marker, err = locateMarker(config)
	if err != nil {
		return err
	}
	n.credentials, err = loadCredentials(config)
	if err != nil {
		return err
	}
	if err := completeInitCheck(config, n.credentials); err != nil {
		return err
	}
	initialConfiguration, err := newConfiguration(config.Topology.Endpoints, config.Topology.Settings, config.Topology.Archive)
	if err != nil {
		return err
	}
	n.configuration.Store(initialConfiguration)
	n.shardMap.Store(newShardMapVersion(config.Topology.GetShardMap()))
	n.registryStore, err = openRegistryStore(config, n.marker)
	if err == nil && n.credentials != nil {
		// The entries take effect even if the disk is full, and every start merges them again.
		_ = n.registryStore.Merge(n.credentials.InheritedRevocations)
	}
	if err != nil {
		return err
	}
	n.addresses, err = n.selectOwnAddresses()
	if err != nil {
		return err
	}
	peerListener, err := n.openListener(n.addresses.Peer)
	if inFile := config.Topology.GetNode(config.Self); err != nil && !inFile.HasSameAddresses(n.addresses) {
		// The disk may have moved again. The node runs no replica until its registry has these addresses too.
		config.Logger.Warn("the last addresses are unusable, so those of the topology file apply", "error", err)
		n.addresses = inFile
		peerListener, err = n.openListener(n.addresses.Peer)
	}
	if err != nil {
		return err
	}
	// The node keeps running after ctx has ended: first to hand over leadership, then to answer the requests in progress.
	runContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	addresses := n.addresses
	transportConfig := transport.Config{
		Self: config.Self, Topology: config.Topology, Listener: peerListener, Logger: config.Logger,
		Deliver: delayMessages(runContext, config.InjectedRoundTrip/2, n.deliverMessage), ReportUnreachable: n.reportUnreachable,
	}
	if n.credentials != nil {
		transportConfig.TLS, transportConfig.VerifyPeer = n.credentials.NewMutualTLSConfig(), n.credentials.VerifyPeer
	}
	n.transport = transport.New(transportConfig)
	clientSocket, err := n.openListener(addresses.Client)
	if err != nil {
		return errors.Join(err, n.transport.Close())
	}
	shared := &sharedListener{TCPListener: clientSocket, closed: make(chan struct{})}
	var clientListener net.Listener = shared
	if n.credentials != nil {
		clientListener = tls.NewListener(clientListener, n.credentials.NewAPIServerTLSConfig())
	}
	revocations := &revocationArchiver{node: n}
	api := server.New(server.Config{
		Self: config.Self, Topology: config.Topology, Backend: backend{n}, Logger: config.Logger,
		Interceptors: []connect.Interceptor{n.metrics.NewInterceptor(), connect.UnaryInterceptorFunc(n.requireEpoch)},
		AddRoutes:    n.addRoutes, Credentials: n.credentials, RegistryStore: n.registryStore,
		OwnsSlot: n.ownsSlot.Load, WaitForArchive: revocations.waitForArchive,
		AwaitUpgrade: n.upgrade.pause.awaitResumption, IsUpgrading: n.isUpgrading, TakeoverTime: config.takeoverTime,
	})
	n.server = api
	addressesChanged := n.applyAddresses(api)
	config.Logger.Info("node is listening", "version", buildinfo.GetVersion(), "client", addresses.Client, "peer", addresses.Peer, "tls", n.credentials != nil)

	group, groupContext := errgroup.WithContext(runContext)
	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	defer context.AfterFunc(ctx, func() {
		config.Logger.Info("node is stopping", "cause", context.Cause(ctx))
		n.handOverLeadership(runContext)
		stopServing()
	})()
	group.Go(func() error { return n.runInstances(groupContext) })
	group.Go(func() error { return n.watchForBridge(groupContext) })
	group.Go(func() error {
		if config.Successor != "" && n.followUpgrade(groupContext) {
			stop()
		}
		return nil
	})
	group.Go(func() error { return n.followAddresses(groupContext, api, addressesChanged) })
	var serving errgroup.Group
	serving.Go(func() error {
		defer stop()
		return api.ServeAndDrain(serveContext, clientListener)
	})
	for _, runTask := range []func(context.Context){
		n.watchConfiguration,
		n.requestAcceptance,
		api.GetRegistry().Run,
		revocations.runUpdates,
		func(ctx context.Context) { n.watchCertificate(ctx, api.CloseIdleConnections) },
		tuneGarbageCollector,
		heap.prefaultPages,
		n.relaxMonitorThread,
		n.reportStealTime,
		n.reportDiskSpace,
	} {
		group.Go(func() error {
			runTask(groupContext)
			return nil
		})
	}
	err = errors.Join(group.Wait(), n.transport.Close())
	yields := err == nil && n.upgrade.commit.Load() != nil && config.PassListener != nil
	if yields && ctx.Err() == nil {
		err = n.yieldToSuccessor(ctx, shared, unlock)
	}
	stopServing()
	err = errors.Join(err, serving.Wait())
	switch earlier, isEarlier := errors.AsType[EarlierFormatError](err); {
	case isEarlier:
		return prepareForBridge(config, earlier)
	case n.upgrade.commit.Load() != nil && !yields:
		return ErrUpgradeCommitted
	default:
		return err
	}
}

func (n *node) addRoutes(routes *server.Routes) {
	n.router = routes.Router
	n.addDebugRoutes(routes)
	n.addInspectionRoutes(routes)
	n.addBackupRoutes(routes)
	n.addUpgradeRoutes(routes)
	n.metrics.AddRoutes(routes)
	addConsoleRoutes(routes)
}

func (n *node) openListener(address string) (*net.TCPListener, error) {
	if n.config.ListenHost != "" {
		_, port, _ := net.SplitHostPort(address) // The topology is valid.
		address = net.JoinHostPort(n.config.ListenHost, port)
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !resolved.IP.IsLoopback() && n.credentials == nil && !n.config.AllowInsecureNetwork {
		return nil, fmt.Errorf("the address %s is not a loopback address, and anyone who reaches it could deploy code; "+
			"pass --credentials (see 'reprise credentials create'), or --allow-insecure-network on a trusted network", address)
	}
	if inherited := n.config.InheritedListener; inherited != nil && inherited.Addr().(*net.TCPAddr).Port == resolved.Port {
		return inherited, nil
	}
	return net.ListenTCP("tcp", resolved)
}
