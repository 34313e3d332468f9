package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/node"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/textfile"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	defaultPeerPort      = 7500
	instructionsFileName = "instructions.txt"
	sharedHostsFlag      = "allow-shared-hosts"
)

type clusterInitOptions struct {
	clusterID, machinesPath, topologyPath string
	groupCount, clientPort, peerPort      int
	allowsSharedHosts                     bool
	nodes                                 credentials.NodeOptions
}

func newClusterInitCommand() *cobra.Command {
	options := &clusterInitOptions{}
	command := &cobra.Command{
		Use:   "init DIRECTORY (--cluster-id ID (HOST... | --machines FILE) | --topology FILE)",
		Short: "Create the topology file, the credentials and the instructions for a new cluster",
		Long: `Create the topology file, the credentials and a first administrator token in DIRECTORY, and say what to
copy to each machine and to run there. It contacts no machine, and overwrites nothing. 'reprise node init' accepts
the file for 24 hours (init_expires_at), so that it cannot later turn lost disks into an empty cluster.

The nodes are placed on the machines in turn, so five consecutive machines form a group. If each is written as
HOST@ZONE, no group gets more than two nodes in one zone.`,
		Args: cobra.MinimumNArgs(1), RunE: options.createCluster,
	}
	flags := command.Flags()
	flags.StringVar(&options.clusterID, "cluster-id", "", "the new cluster's `ID`")
	flags.StringVar(&options.topologyPath, "topology", "", "an existing topology `FILE` to use instead of a list of machines")
	flags.IntVar(&options.groupCount, "groups", 0, "the number of groups (default: one per five machines)")
	options.registerMachineFlags(flags)
	for _, name := range []string{"cluster-id", "machines", "groups", "client-port", "peer-port"} {
		command.MarkFlagsMutuallyExclusive("topology", name)
	}
	command.MarkFlagsOneRequired("topology", "cluster-id")
	return command
}

func (o *clusterInitOptions) registerMachineFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.machinesPath, "machines", "", "a `FILE` with one HOST or HOST@ZONE per line; # starts a comment")
	flags.IntVar(&o.clientPort, "client-port", defaultPort, "the client `PORT` of the first node on each machine")
	flags.IntVar(&o.peerPort, "peer-port", defaultPeerPort, "the peer `PORT` of the first node on each machine")
	flags.BoolVar(&o.allowsSharedHosts, sharedHostsFlag, false, "allow two nodes of one group on one machine, or three in one zone")
	flags.StringSliceVar(&o.nodes.Hosts, "host", nil, "a further `NAME` under which curl and browsers reach the nodes; repeatable")
}

func (o *clusterInitOptions) createCluster(command *cobra.Command, arguments []string) error {
	directory := arguments[0]
	if _, err := netip.ParseAddr(directory); err == nil {
		return fmt.Errorf("DIRECTORY is %q, which looks like a host; name the output directory before the hosts", directory)
	}
	cluster, err := o.createTopology(arguments[1:])
	if err != nil {
		return err
	}
	return o.writeCluster(command, directory, cluster, len(arguments)-1, credentials.Create)
}

// writeCluster writes the topology, the credentials and the instructions. hostCount counts the HOST arguments.
func (o *clusterInitOptions) writeCluster(
	command *cobra.Command, directory string, cluster *topology.Topology, hostCount int,
	createCredentials func(string, *topology.Topology, credentials.NodeOptions) error,
) error {
	for _, group := range cluster.GetLayout().ListGroups() {
		if err := cluster.CheckHosts(group); err != nil && !o.allowsSharedHosts {
			if hostCount > 0 && hostCount < platform.GroupSize {
				err = fmt.Errorf("got %d machines after the DIRECTORY %q, expected at least %d: %w", hostCount, directory, platform.GroupSize, err)
			}
			return fmt.Errorf("%w; a group needs five machines, or --%s", err, sharedHostsFlag)
		}
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 { // Create reports any other error.
		return fmt.Errorf("%s is not empty, expected a new directory", directory)
	}
	topologyPath, credentialsDirectory := filepath.Join(directory, "topology.toml"), filepath.Join(directory, defaultCredentialsDirectory)
	if err := createCredentials(credentialsDirectory, cluster, o.nodes); err != nil {
		return err
	}
	var instructions strings.Builder
	var preamble string
	if isRestoredCluster(cluster) && o.clusterID != "" {
		preamble = fmt.Sprintf("A backup has no configuration. First copy the [settings] and [endpoints] tables of the source cluster's topology file into %s.\n\n", topologyPath)
	}
	instructions.WriteString(preamble)
	ids, start := cluster.ListActiveNodeIDs(), startInitialized
	if isRestoredCluster(cluster) {
		start = startRestored
	}
	for _, id := range ids {
		printNodeInstructions(&instructions, cluster, id, topologyPath, credentialsDirectory, start)
	}
	instructionsPath := filepath.Join(directory, instructionsFileName)
	if err := errors.Join(o.writeTopology(cluster, topologyPath), disk.WriteFileAtomically(disk.OS{}, instructionsPath, []byte(instructions.String()))); err != nil {
		return err
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "Created cluster %s with %d nodes in %s. Keep ca.key and token.key off the nodes.\n\n%s", cluster.ClusterID, len(ids), directory, preamble)
	printNodeInstructions(output, cluster, ids[0], topologyPath, credentialsDirectory, start)
	var addresses []string
	for _, node := range cluster.Groups[0].Nodes {
		addresses = append(addresses, node.Client)
	}
	nextCommand := "reprise cluster status --wait"
	if isRestoredCluster(cluster) {
		nextCommand = "reprise restore status"
	}
	fmt.Fprintf(output, "%s has these steps for every node. Once all nodes run:\n  export %s=%s\n  export %s=%s %s=%s\n  %s\n",
		instructionsPath, credentials.AddressVariable, strings.Join(addresses, ","),
		credentials.CAVariable, quoteShellWord(filepath.Join(credentialsDirectory, credentials.CAFileName)),
		credentials.TokenFileVariable, quoteShellWord(filepath.Join(credentialsDirectory, credentials.AdministratorTokenFileName)), nextCommand)
	return nil
}

func isRestoredCluster(cluster *topology.Topology) bool {
	return clusterid.GetOrigin(cluster.ClusterID) != cluster.ClusterID
}

func quoteShellWord(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

func (o *clusterInitOptions) createTopology(hosts []string) (cluster *topology.Topology, err error) {
	if o.topologyPath != "" {
		if len(hosts) > 0 {
			return nil, fmt.Errorf("the host %q is given with --topology, expected only one of them", hosts[0])
		}
		return topology.Load(o.topologyPath)
	}
	hosts, err = o.readMachines(hosts)
	if err != nil {
		return nil, err
	}
	groupCount := cmp.Or(o.groupCount, max(1, len(hosts)/platform.GroupSize))
	if nodeCount := groupCount * platform.GroupSize; groupCount > 0 && len(hosts) > nodeCount {
		return nil, fmt.Errorf("there are %d machines for %d nodes; remove %d, or raise --groups and give each group %d machines",
			len(hosts), nodeCount, len(hosts)-nodeCount, platform.GroupSize)
	}
	cluster = &topology.Topology{ClusterID: o.clusterID}
	cluster.Groups, err = topology.AssignNodes(hosts, groupCount, o.clientPort, o.peerPort)
	if err != nil {
		return nil, err
	}
	return cluster, cluster.Validate()
}

// readMachines appends the entries of --machines to hosts.
func (o *clusterInitOptions) readMachines(hosts []string) ([]string, error) {
	if o.machinesPath == "" {
		return hosts, nil
	}
	content, err := textfile.Read(o.machinesPath)
	if err != nil {
		return nil, fmt.Errorf("read --machines: %w", err)
	}
	for line := range strings.Lines(string(content)) {
		line, _, _ = strings.Cut(line, "#")
		hosts = append(hosts, strings.Fields(line)...)
	}
	return hosts, nil
}

// writeTopology keeps the comments of an existing file.
func (o *clusterInitOptions) writeTopology(cluster *topology.Topology, path string) error {
	lacksExpiryTime := cluster.InitExpiryTime.IsZero() && !isRestoredCluster(cluster)
	if lacksExpiryTime {
		cluster.InitExpiryTime = time.Now().Add(node.InitPeriod).UTC().Truncate(time.Second)
	}
	if o.topologyPath == "" {
		return cluster.Save(path)
	}
	content, err := textfile.Read(o.topologyPath)
	if err != nil {
		return err
	}
	if lacksExpiryTime {
		content = fmt.Appendf(nil, "init_expires_at = %s\n%s", cluster.InitExpiryTime.Format(time.RFC3339), content)
	}
	return disk.WriteFileAtomically(disk.OS{}, path, content)
}

// nodeStart is the state of a data directory at the first start of its node.
type nodeStart int

const (
	startInitialized nodeStart = iota
	startRestored
	startEmpty
)

// printNodeInstructions uses the paths of the systemd unit, with a suffix on a machine that has several nodes.
func printNodeInstructions(output io.Writer, cluster *topology.Topology, id platform.NodeID, topologyPath, credentialsDirectory string, start nodeStart) {
	host, suffix := cluster.GetNode(id).GetHost(), ""
	for _, other := range cluster.ListNodeIDs() {
		if other != id && cluster.GetNode(other).GetHost() == host {
			suffix = fmt.Sprintf("-%d-%d", id.Group, id.Slot)
		}
	}
	flags := fmt.Sprintf("--topology /etc/reprise/topology.toml --group %d --slot %d --data-dir /var/lib/reprise%s", id.Group, id.Slot, suffix)
	fmt.Fprintf(output, "Node %v on %s:\n  Copy %s to /etc/reprise/topology.toml\n  Copy the files in %s to /etc/reprise/credentials%s/\n",
		id, host, topologyPath, credentials.GetNodeDirectory(credentialsDirectory, id), suffix)
	switch start {
	case startEmpty:
		fmt.Fprintln(output, "  Leave the data directory empty, and do not run 'reprise node init'")
	case startRestored:
		source, planPath := "BACKUP", filepath.Join(filepath.Dir(topologyPath), planFileName)
		if hasPlan, _ := disk.Exists(disk.OS{}, planPath); hasPlan {
			source = "/etc/reprise/" + planFileName
			fmt.Fprintf(output, "  Copy %s to %s\n", planPath, source)
		}
		fmt.Fprintf(output, "  Run once: reprise restore node %s %s\n", source, flags)
	default:
		fmt.Fprintf(output, "  Run once: reprise node init %s\n", flags)
	}
	fmt.Fprintf(output, "  Run, or let systemd run: reprise node %s --credentials /etc/reprise/credentials%s\n\n", flags, suffix)
}
