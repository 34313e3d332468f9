package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/node"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// nodeOptions holds the flags of `reprise node` and its subcommands.
type nodeOptions struct {
	topologyPath string
	logFlags     logFlags
	reloadSignal chan os.Signal
	config       node.Config
}

func newNodeCommand() *cobra.Command {
	options := &nodeOptions{reloadSignal: make(chan os.Signal, 1)}
	command := &cobra.Command{
		Use:   "node --topology FILE --group G --slot S --data-dir DIRECTORY",
		Short: "Run one node of a cluster",
		Long: `Run one node of a cluster, on the addresses that the topology file gives it.

Before the first start of a new cluster, run 'reprise node init' for each of its nodes. A node with an
empty data directory never creates a group: it waits to be rebuilt from its peers.

SIGHUP reloads the endpoints, retention and attestation_wait from the topology file. They take effect once a
majority of the group has loaded them.

SIGINT and SIGTERM stop the node in these steps, each with a time limit. A second signal ends it at once.
  1. A leader logs the replies of endpoints with effects, and leaves new requests to its successor. A follower waits for
     that if its group needs it for a majority. (12 s, or 2 s more than the longest timeout of those endpoints)
  2. It finishes the writes in progress, and delays new ones. (1 s)
  3. It transfers its leadership. (1 s)
  4. It closes its client port and answers the remaining requests. Waits and streams end with "unavailable". (6 s)`,
		Args:        cobra.NoArgs,
		Annotations: map[string]string{reloadsAnnotation: "true"},
		RunE: func(command *cobra.Command, _ []string) error {
			signal.Notify(options.reloadSignal, syscall.SIGHUP)
			options.config.TopologyPath, options.config.ReloadSignal = options.topologyPath, options.reloadSignal
			output := &queuedWriter{output: command.ErrOrStderr()}
			command.Root().SetErr(output)
			return options.runNode(command, output, nil)
		},
	}
	shared := command.PersistentFlags()
	shared.StringVar(&options.topologyPath, "topology", "", "the cluster's topology `FILE`")
	shared.IntVar(&options.config.Self.Group, "group", 0, "the node's group, counted from 0")
	shared.IntVar(&options.config.Self.Slot, "slot", 0, "the node's position in its group, from 0 to 4")
	shared.StringVar(&options.config.DataDirectory, "data-dir", "", "the `DIRECTORY` for the node's log and data")
	shared.StringVar(&options.config.RuntimeDirectory, "runtime-dir", "", "a memory-backed `DIRECTORY` that is in no backup (default: under /dev/shm)")
	shared.StringVar(&options.config.CredentialsDirectory, "credentials", "", "the node's `DIRECTORY` from 'reprise credentials create'; it turns on TLS and tokens")
	options.logFlags.registerFlags(shared)
	for _, name := range []string{"topology", "group", "slot", "data-dir"} {
		cobra.CheckErr(command.MarkPersistentFlagRequired(name))
	}
	flags := command.Flags()
	flags.StringVar(&options.config.ListenHost, "listen", "", "listen on this `HOST`, such as 0.0.0.0 in a container, with the ports of the topology file")
	flags.BoolVar(&options.config.EnableFaultInjection, "enable-fault-injection", false, `serve POST /debug/partition, whose body {"blocked_slots": [1, 2]} cuts the node off from those peers`)
	flags.Var(durationtext.NewFlag(&options.config.InjectedRoundTrip, 0), "inject-round-trip", "for benchmarks: delay each message from a node by half of this")
	flags.Var(durationtext.NewFlag(&options.config.InjectedSyncDelay, 0), "inject-fsync-delay", "for benchmarks: add this to each fsync")
	flags.Int64Var(&options.config.InjectedDiskBytes, "inject-disk-bytes", 0, "for tests: assume a file system of this size that has only the data directory")
	flags.BoolVar(&options.config.EnableProfiling, "enable-profiling", false, "serve Go profiles under /debug/pprof/")
	flags.BoolVar(&options.config.AllowInsecureNetwork, "allow-insecure-network", false, "listen beyond loopback without --credentials, so that anyone who reaches the node can run code on it")
	command.AddCommand(newNodeInitCommand(options), newNodeVouchCommand(options), newNodeReinstateCommand(options))
	return command
}

// runNode continues with the bridge or with the successor if the data needs one of them.
func (o *nodeOptions) runNode(command *cobra.Command, output *queuedWriter, inherited *net.TCPListener) error {
	config, err := o.loadConfig(command)
	if err != nil {
		return err
	}
	if inherited == nil {
		output.reportLoss = func(lineCount int) {
			config.Logger.Warn("dropped log lines while the output was blocked", "line_count", lineCount)
		}
	}
	config.Successor, config.PassListener, config.InheritedListener = os.Getenv(successorVariable), getListenerSender(), inherited
	err = node.Run(command.Context(), config)
	earlier, isEarlier := errors.AsType[node.EarlierFormatError](err)
	if !isEarlier && !errors.Is(err, node.ErrUpgradeCommitted) {
		return err
	}
	output.waitUntilDrained(logFlushTimeout)
	switch {
	case !isEarlier:
		return replaceProcess(command, config.Successor)
	case earlier.FormatVersion < formatversion.Previous: // The earlier bridges replace their process, which a parent would lose.
		return executeBridge(command)
	}
	listener, err := superviseBridge(command.Context(), o.reloadSignal)
	if listener == nil {
		return err
	}
	return o.runNode(command, output, listener)
}

// loadConfig reads the topology and checks the flags against it.
func (o *nodeOptions) loadConfig(command *cobra.Command) (config node.Config, err error) {
	config = o.config
	config.Logger, err = o.logFlags.newLogger(command.ErrOrStderr(), config.Self)
	if err != nil {
		return config, err
	}
	if config.DataDirectory == "" {
		return config, errors.New("--data-dir is empty, expected a directory")
	}
	if config.CredentialsDirectory == "" && command.Flags().Changed("credentials") {
		return config, errors.New("--credentials is empty, expected a directory")
	}
	config.Topology, err = topology.Load(o.topologyPath)
	if err != nil {
		return config, err
	}
	if groupCount := len(config.Topology.Groups); config.Self.Group < 0 || config.Self.Group >= groupCount {
		return config, fmt.Errorf("--group is %d, expected 0 to %d as in %s", config.Self.Group, groupCount-1, o.topologyPath)
	}
	if config.Self.Slot < 0 || config.Self.Slot >= platform.GroupSize {
		return config, fmt.Errorf("--slot is %d, expected 0 to %d", config.Self.Slot, platform.GroupSize-1)
	}
	return config, nil
}
