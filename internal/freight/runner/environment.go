// Package runner starts or connects to a cluster and a feed, plays traces on them, and checks the results.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/admin/clientflags"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/freight/exchange"
	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	connectTimeout = 10 * time.Second
	// startTimeout limits the start of a local cluster, and also the deployment.
	startTimeout = 2 * time.Minute
)

// Options describe an Environment.
type Options struct {
	// ClusterAddresses, if not empty, are nodes of a running cluster. FeedAddresses must then be its feeds.
	ClusterAddresses []string
	// Credentials apply to ClusterAddresses. The environment variables supply absent values.
	Credentials credentials.ClientSource
	// FeedAddresses, if not empty, are running feeds with one key and behavior. Each group must use only one of them.
	FeedAddresses []string
	// FeedArguments are passed to a feed that is started.
	FeedArguments []string
	// GroupCount, Settings, Secure, EnableProfiling and FetchConcurrency apply to a cluster that is started.
	GroupCount      int
	Settings        topology.Settings
	Secure          bool
	EnableProfiling bool
	// KeptDirectory, unless empty, is created instead of a temporary directory, and is not removed.
	KeptDirectory    string
	FetchConcurrency int
	// FeedHTTP2 sets http2 for the feed of such a cluster, if it is read-only.
	FeedHTTP2 bool
	// RoundTrip and SyncDelay are added to the network and the disks of a cluster that is started.
	RoundTrip, SyncDelay time.Duration
	// Archive is that of a cluster that is started.
	Archive topology.Archive
	// ClusterDirectory, if not empty, receives the files of a cluster that is started, and Close keeps them.
	ClusterDirectory string
	// Shard is the part of each trace that this process plays.
	Shard trace.Shard
	// Log receives progress. It must be safe for concurrent use.
	Log io.Writer
	// peers is nil unless RunWithPeers has set it.
	peers *exchange.Peers
}

// Validate checks the options. Its errors use the names of the command-line flags.
func (o *Options) Validate() error {
	switch isClusterGiven := len(o.ClusterAddresses) > 0; {
	case o.GroupCount < 1 || o.GroupCount > keyspace.ShardCount:
		return fmt.Errorf("--groups is %d; expected 1 to %d", o.GroupCount, keyspace.ShardCount)
	case o.FetchConcurrency < 0:
		return fmt.Errorf("--fetch-concurrency is %d; the minimum is 0", o.FetchConcurrency)
	case isClusterGiven && len(o.FeedAddresses) == 0:
		return errors.New("--cluster requires --feed, the feed that the cluster fetches its quotes from")
	case isClusterGiven && o.Settings != topology.Settings{}:
		return errors.New("--setting does not apply with --cluster; edit the cluster's topology file")
	case o.RoundTrip < 0 || o.SyncDelay < 0:
		return fmt.Errorf("--round-trip is %v and --fsync-delay is %v; the minimum is 0s", o.RoundTrip, o.SyncDelay)
	case isClusterGiven && o.Archive.URL != "":
		return errors.New("--archive does not apply with --cluster")
	case isClusterGiven && o.RoundTrip+o.SyncDelay != 0:
		return errors.New("--round-trip and --fsync-delay do not apply with --cluster")
	case isClusterGiven && o.Secure:
		return errors.New("--secure does not apply with --cluster; pass --ca and --token-file")
	case !isClusterGiven && o.Credentials != credentials.ClientSource{}:
		return errors.New("--ca, --token and --token-file require --cluster; --secure starts a cluster with credentials")
	case o.Shard.Count > 1 && !isClusterGiven:
		return errors.New("--shard requires --cluster and --feed")
	case !isClusterGiven && len(o.FeedAddresses) > 1:
		return errors.New("several --feed addresses require --cluster")
	case len(o.FeedAddresses) > 0 && len(o.FeedArguments) > 0:
		return errors.New("the --feed-* flags do not apply with --feed; pass them to `freight feed`")
	}
	return nil
}

// BuildIndex validates and indexes a trace for an environment with these options.
func (o *Options) BuildIndex(ctx context.Context, source trace.Source) (*trace.Index, error) {
	return trace.BuildIndex(ctx, source, trace.IndexOptions{Shard: o.Shard, IsPart: o.peers != nil, ValidateFault: o.ValidateFault})
}

// ValidateFault refuses a fault that an environment with these options cannot apply.
func (o *Options) ValidateFault(fault *trace.Fault, earlierEvents []trace.Event) error {
	if len(o.ClusterAddresses) > 0 {
		return errors.New("a fault event needs a cluster that this command starts, but --cluster is set")
	}
	groupCount, removedCount := o.GroupCount, 0
	for _, event := range earlierEvents {
		if event.Operation == trace.OperationResize {
			groupCount, removedCount = event.GroupCount, removedCount+max(0, groupCount-event.GroupCount)
		}
	}
	if fault.Group >= groupCount+removedCount {
		return fmt.Errorf(`field "group" is %d, but --groups is %d, and groups count from 0`, fault.Group, o.GroupCount)
	}
	return nil
}

// Environment is a cluster with the freight programs deployed, and its feed.
type Environment struct {
	Options
	// directory holds all temporary data.
	directory string
	client    *client.Client
	// feed is the first of feeds. Its clock and barriers coordinate the players.
	feed                *feed.Client
	feeds               []*feed.Client
	isFeedNonIdempotent bool
	quoteTimeout        time.Duration
	// cluster and feedProcess are nil unless they were started here.
	cluster     *localcluster.Cluster
	feedProcess *feedProcess
	// cleanups run in reverse order.
	cleanups []func()
}

// StartEnvironment starts what options do not name as running, and deploys this executable.
func StartEnvironment(ctx context.Context, options Options) (*Environment, error) {
	e := &Environment{Options: options}
	if err := e.startComponents(ctx); err != nil {
		if exitErr := e.findUnexpectedExit(); exitErr != nil {
			err = exitErr
		}
		e.Close()
		return nil, err
	}
	return e, nil
}

// Close stops every process that the environment started and removes its temporary data.
func (e *Environment) Close() {
	for _, cleanup := range slices.Backward(e.cleanups) {
		cleanup()
	}
	e.cleanups = nil
}

// GetGroupCount returns the number of groups in the cluster.
func (e *Environment) GetGroupCount() int { return e.client.GetGroupCount() }

// GetClient returns the client of the cluster.
func (e *Environment) GetClient() *client.Client { return e.client }

// GetCluster returns the cluster, or nil unless the environment started it.
func (e *Environment) GetCluster() *localcluster.Cluster { return e.cluster }

// Logf writes one line of progress.
func (o *Options) Logf(format string, arguments ...any) {
	fmt.Fprintf(o.Log, format+"\n", arguments...)
}

func (e *Environment) createDirectory() (err error) {
	if e.KeptDirectory != "" {
		e.directory = e.KeptDirectory
		return os.Mkdir(e.directory, 0o700)
	}
	e.directory, err = os.MkdirTemp("", "freight-")
	if err != nil {
		return err
	}
	e.cleanups = append(e.cleanups, func() {
		if err := os.RemoveAll(e.directory); err != nil {
			e.Logf("cannot remove temporary data: %v", err)
		}
	})
	return nil
}

func (e *Environment) startComponents(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := e.createDirectory(); err != nil {
		return err
	}
	endpoint, err := e.connectFeed(ctx, executable)
	if err != nil {
		return err
	}
	addresses, source := e.ClusterAddresses, e.Credentials.ApplyEnvironment()
	if len(addresses) == 0 {
		if err := e.startCluster(ctx, filepath.Join(filepath.Dir(executable), "reprise"), endpoint); err != nil {
			return err
		}
		addresses, source = e.cluster.GetClientAddresses(), e.cluster.GetCredentials()
	}
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	e.client, err = client.New(connectContext, addresses, clientflags.GetOptions(source)...)
	if err != nil {
		return fmt.Errorf("connect to the cluster: %w", err)
	}
	e.cleanups = append(e.cleanups, func() { e.client.Close() })
	if e.Shard.Index == 0 {
		if err := e.deployExecutable(ctx, executable); err != nil {
			return fmt.Errorf("deploy %s: %w", executable, err)
		}
	}
	_, err = e.waitForShards(ctx, "deployed")
	return err
}

func (e *Environment) connectFeed(ctx context.Context, executable string) (endpoint topology.Endpoint, err error) {
	addresses := e.FeedAddresses
	if len(addresses) == 0 {
		arguments := e.FeedArguments
		if e.Secure {
			arguments = append([]string{"--listen-https", "127.0.0.1:0"}, arguments...)
		}
		e.feedProcess, err = startFeedProcess(executable, arguments)
		if err != nil {
			return endpoint, err
		}
		e.cleanups, addresses = append(e.cleanups, e.feedProcess.stopProcess), []string{e.feedProcess.address}
	}
	for _, address := range addresses {
		feedClient := feed.NewClient(address)
		e.feeds, e.cleanups = append(e.feeds, feedClient), append(e.cleanups, feedClient.Close)
	}
	e.feed = e.feeds[0]
	status, err := e.feed.GetStatus(ctx)
	e.isFeedNonIdempotent = status.Behavior.DisableDeduplication
	if status.Behavior.ForgePercent+status.Behavior.ReplayPercent > 0 {
		// A contract with a forged quote would otherwise wait until its deadline.
		const forgedQuoteTimeout = 5 * time.Second
		e.quoteTimeout = forgedQuoteTimeout
	}
	if e.isFeedNonIdempotent && e.quoteTimeout == 0 {
		// A contract whose quote is lost would otherwise wait for an operator.
		e.quoteTimeout = time.Hour
	}
	endpoint = topology.Endpoint{
		URL: e.feed.GetQuoteURL(), Idempotent: !e.isFeedNonIdempotent, PublicKeys: []string{status.PublicKey}, MaxConcurrency: e.FetchConcurrency,
	}
	if endpoint.Idempotent {
		endpoint.HTTP2 = e.FeedHTTP2
		endpoint.ReadOnly = new(true)
	}
	if e.Secure && status.HTTPS != nil {
		endpoint.URL, endpoint.CAFile = status.HTTPS.QuoteURL, filepath.Join(e.directory, "feed.crt")
		err = os.WriteFile(endpoint.CAFile, []byte(status.HTTPS.Certificate), 0o644)
	}
	return endpoint, err
}

func (e *Environment) startCluster(ctx context.Context, binary string, endpoint topology.Endpoint) (err error) {
	if _, err := exec.LookPath(binary); err != nil {
		return fmt.Errorf("the reprise executable must be beside this one; `go build -o bin/ ./cmd/...` builds both: %w", err)
	}
	config := localcluster.Config{
		Binary: binary, Directory: cmp.Or(e.ClusterDirectory, filepath.Join(e.directory, "cluster")), GroupCount: e.GroupCount,
		Endpoints: map[string]topology.Endpoint{settlement.FuelPriceEndpoint: endpoint}, Settings: e.Settings, Secure: e.Secure,
		Archive: e.Archive, NodeArguments: []string{"--enable-profiling"}, // MeasureLiveHeap needs it.
	}
	if e.RoundTrip+e.SyncDelay != 0 {
		config.NodeArguments = append(config.NodeArguments, "--inject-round-trip="+e.RoundTrip.String(), "--inject-fsync-delay="+e.SyncDelay.String())
	}
	e.Logf("starting %d node processes in groups of %d", e.GroupCount*platform.GroupSize, platform.GroupSize)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	e.cluster, err = localcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	e.cleanups = append(e.cleanups, e.cluster.Stop)
	for group := 0; e.EnableProfiling && group < e.GroupCount; group++ {
		leader, err := e.cluster.FindLeader(ctx, group)
		if err != nil {
			return err
		}
		for slot := range platform.GroupSize {
			role := "follower"
			if slot == leader.Slot {
				role = "leader"
			}
			e.Logf("node %d/%d (%s): %s/debug/pprof/", group, slot, role, e.cluster.GetBaseURL(platform.NodeID{Group: group, Slot: slot}))
		}
	}
	if e.EnableProfiling && e.Secure {
		e.Logf("credentials: %s", e.cluster.GetCredentialsDirectory())
	}
	return nil
}

// deployExecutable deploys the running program, which serves the settlement programs as a worker.
func (e *Environment) deployExecutable(ctx context.Context, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	_, err = e.client.Deploy(ctx, content)
	return err
}

// waitForShards returns the time on the feed's clock at which all players had reached the named stage.
func (e *Environment) waitForShards(ctx context.Context, stage string) (trace.Time, error) {
	if e.Shard.Count > 1 {
		e.Logf("waiting until all %d players have %s", e.Shard.Count, stage)
	}
	return e.feed.WaitForShards(ctx, stage, e.Shard)
}

// getExitSignals returns channels that are closed when a node or the feed exits unexpectedly.
func (e *Environment) getExitSignals() (node, feed <-chan struct{}) {
	if e.cluster != nil {
		node = e.cluster.GetExitSignal()
	}
	if e.feedProcess != nil {
		feed = e.feedProcess.exited
	}
	return node, feed
}

func (e *Environment) findUnexpectedExit() error {
	nodeExited, feedExited := e.getExitSignals()
	select {
	case <-nodeExited:
		return e.cluster.GetUnexpectedExits()[0]
	case <-feedExited:
		return e.feedProcess.exitErr
	default:
		return nil
	}
}
