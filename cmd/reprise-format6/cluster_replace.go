package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	defaultReplaceTimeout   = time.Hour
	replacePollInterval     = 200 * time.Millisecond
	replaceProgressInterval = 5 * time.Second
)

type clusterReplaceOptions struct {
	clusterFlags
	topologyPath                 string
	clientPort, peerPort         int
	allowsSharedHosts, skipsWait bool
}

func newClusterReplaceCommand() *cobra.Command {
	options := &clusterReplaceOptions{}
	command := &cobra.Command{
		Use:   "replace GROUP/SLOT HOST[@ZONE] --topology FILE",
		Short: "Move a stopped or lost node to another machine",
		Long: `Move a stopped or lost node to another machine. All nodes and Go clients learn its address without a restart,
and the previous machine can no longer take part.

The command updates the topology file, says how to start the new node, and waits until that node votes and has its
history. It is safe to interrupt and to repeat.`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.replaceMachine(command, arguments[0], arguments[1])
		},
	}
	flags := command.Flags()
	options.registerConnection(flags)
	flags.Var(durationtext.NewFlag(&options.timeout, defaultReplaceTimeout), "timeout", "the time limit")
	flags.StringVar(&options.topologyPath, "topology", "", "the cluster's topology `FILE`, which is updated")
	flags.IntVar(&options.clientPort, "client-port", 0, "the new client `PORT` (default: unchanged)")
	flags.IntVar(&options.peerPort, "peer-port", 0, "the new peer `PORT` (default: unchanged)")
	flags.BoolVar(&options.allowsSharedHosts, sharedHostsFlag, false, "allow a machine that has another node of the group")
	flags.BoolVar(&options.skipsWait, "no-wait", false, "return once the cluster has the new address")
	cobra.CheckErr(command.MarkFlagRequired("topology"))
	return command
}

// getPort requires a valid address.
func getPort(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}

func (o *clusterReplaceOptions) replaceMachine(command *cobra.Command, nodeName, host string) error {
	return o.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
		file, present, err := loadClusterTopology(ctx, cluster, o.topologyPath)
		if err != nil {
			return err
		}
		id, err := file.ParseNodeID(nodeName)
		if err != nil {
			return err
		}
		planned, err := o.planReplacement(ctx, cluster, present, id, host)
		if err != nil {
			return err
		}
		next, output := planned.GetNode(id), command.OutOrStdout()
		// Only an entry of the registry has a generation. If the file agrees with it, an earlier run has announced the address.
		if next.Generation != 0 && next.HasSameAddresses(file.GetNode(id)) && !o.skipsWait {
			return waitForReplacement(ctx, command, cluster, id, next.Client)
		}
		fmt.Fprintf(command.ErrOrStderr(), "Announcing the address %s of node %v to all nodes.\n", next.Client, id)
		if _, err := cluster.PutRegistryEntries(ctx, registry.NewAddressEntry(id, next)); err != nil {
			return err
		}
		if err := topology.ReplaceAddresses(o.topologyPath, file.GetNode(id), next); err != nil {
			return fmt.Errorf("the cluster has the new address, but updating --topology failed; repeat the command: %w", err)
		}
		fmt.Fprintf(output, "The cluster and %s have node %v at %s.\n\n", o.topologyPath, id, next.Client)
		credentialsDirectory := filepath.Join(filepath.Dir(o.topologyPath), defaultCredentialsDirectory)
		printNodeInstructions(output, planned, id, o.topologyPath, credentialsDirectory, startEmpty)
		fmt.Fprintf(output, "With credentials, give the new machine a new certificate, which retires the previous machine's: reprise credentials renew --topology %s --credentials %s %v\n\n",
			quoteShellWord(o.topologyPath), quoteShellWord(credentialsDirectory), id)
		if o.skipsWait {
			return nil
		}
		return waitForReplacement(ctx, command, cluster, id, next.Client)
	})
}

// loadClusterTopology returns the topology file at path, and a copy with the cluster's present groups and addresses.
func loadClusterTopology(ctx context.Context, cluster *client.Client, path string) (file, present *topology.Topology, err error) {
	file, err = topology.Load(path)
	if err != nil {
		return nil, nil, err
	}
	if running := cluster.GetTopology(); running.ClusterId != file.ClusterID || rpc.GetInitialGroupCount(running) != file.GetInitialGroupCount() {
		return nil, nil, fmt.Errorf("%s has cluster_id %q and %d groups, but the cluster has %q and %d, not counting those with \"added = true\"",
			path, file.ClusterID, file.GetInitialGroupCount(), running.ClusterId, rpc.GetInitialGroupCount(running))
	}
	entries, err := cluster.ListRegistryEntries(ctx, registry.AddressPrefix)
	return file, registry.ApplyAddresses(file, entries), err
}

// planReplacement returns the cluster's addresses after the replacement, or the reason for refusing it.
func (o *clusterReplaceOptions) planReplacement(ctx context.Context, cluster *client.Client, planned *topology.Topology, id platform.NodeID, host string) (*topology.Topology, error) {
	previous := planned.GetNode(id)
	next := topology.NewNode(host, cmp.Or(o.clientPort, getPort(previous.Client)), cmp.Or(o.peerPort, getPort(previous.Peer)))
	next.Zone = cmp.Or(next.Zone, previous.Zone)
	if next.HasSameAddresses(previous) {
		next = previous // A repeated command writes the same entry.
	}
	planned.Groups[id.Group].Nodes[id.Slot] = next
	if err := planned.Validate(); err != nil {
		return nil, err
	}
	if err := planned.CheckHosts(id.Group); err != nil && !o.allowsSharedHosts {
		return nil, fmt.Errorf("%w; choose another machine, or pass --%s", err, sharedHostsFlag)
	}
	status, err := cluster.GetClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	if replica := findReplica(status, id); replica.State != nil && (replica.Address != next.Client || next.Peer != previous.Peer) {
		return nil, fmt.Errorf("node %v still runs at %s; stop it with SIGTERM first, so that it hands over its work", id, replica.Address)
	}
	return planned, nil
}

func waitForReplacement(ctx context.Context, command *cobra.Command, cluster *client.Client, id platform.NodeID, address string) error {
	var lastStage string
	for lastPrintTime := time.Now(); ; {
		stage, detail := "the cluster does not answer", ""
		if status, err := cluster.GetClusterStatus(ctx); err == nil {
			stage, detail = describeReplacement(findReplica(status, id), address)
		}
		if stage == "" {
			fmt.Fprintf(command.OutOrStdout(), "Node %v votes and has its history.\n", id)
			return nil
		}
		if ctx.Err() == nil && (stage != lastStage || time.Since(lastPrintTime) >= replaceProgressInterval) {
			lastStage, lastPrintTime = stage, time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "Node %v: %s%s\n", id, stage, detail)
		}
		if !contexttime.Sleep(ctx, replacePollInterval) {
			return fmt.Errorf("node %v has the new address but is not ready (%s); repeat the command to wait longer: %w", id, lastStage, context.Cause(ctx))
		}
	}
}

// describeReplacement returns an empty stage once the node at address is ready.
func describeReplacement(replica *reprisev1.ReplicaReport, address string) (stage, detail string) {
	state := replica.State
	if state == nil || replica.Address != address {
		return "waiting for it to start at " + address, ""
	}
	detail = fmt.Sprintf(" (%s, %d log entries behind) %s", state.Role, replica.Lag, state.Reason)
	switch {
	case state.UnreadyCause != "" || (state.Role != "follower" && state.Role != "leader"):
		return "catching up", detail
	case !state.HistoryComplete:
		return "copying the history", detail
	}
	return "", ""
}

// findReplica returns an empty report for a node of a retired group.
func findReplica(status *reprisev1.ClusterStatus, id platform.NodeID) *reprisev1.ReplicaReport {
	for _, group := range status.Groups {
		if int(group.Group) == id.Group {
			return group.Replicas[id.Slot]
		}
	}
	return new(reprisev1.ReplicaReport)
}
