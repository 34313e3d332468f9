package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/resize"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	defaultResizeTimeout = 24 * time.Hour
	// versionQueryTimeout is the delay that a silent node causes.
	versionQueryTimeout = time.Second
)

// placementFlags are the flags of the commands that change the target of the shard map.
type placementFlags struct {
	clusterFlags
	skipsWait bool
}

func (f *placementFlags) registerPlacementFlags(flags *pflag.FlagSet) {
	f.registerFlags(flags, defaultResizeTimeout)
	flags.BoolVar(&f.skipsWait, "no-wait", false, "return once the moves have begun")
}

// runOnPresentFormat is runWithClient, except that it refuses a cluster on a bridge.
func (f *placementFlags) runOnPresentFormat(command *cobra.Command, run func(context.Context, *client.Client) error) error {
	return f.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
		queryContext, cancel := context.WithTimeout(ctx, versionQueryTimeout)
		defer cancel()
		var version uint32
		for _, node := range cluster.ListNodeVersions(queryContext) {
			version = max(version, node.ActiveFormatVersion)
		}
		if version != 0 && version < formatversion.Latest {
			return fmt.Errorf("format version %d is active, which this command does not support; run 'reprise cluster upgrade --to %d' first", version, formatversion.Latest)
		}
		return run(ctx, cluster)
	})
}

// changePlacement sends request unless it is nil, and prints the resulting progress.
func (f *placementFlags) changePlacement(ctx context.Context, command *cobra.Command, cluster *client.Client, request *reprisev1.ChangePlacementRequest) error {
	if request != nil {
		if _, err := cluster.ChangePlacement(ctx, request); err != nil {
			return err
		}
	}
	progress, err := resize.GetProgress(ctx, cluster)
	if request != nil && !request.IsPaused && !f.skipsWait {
		progress, err = resize.WaitUntilFinished(ctx, cluster, command.ErrOrStderr())
		if err == nil && request.Target != nil {
			err = progress.CheckTargetIsReached(request.Target)
		}
	}
	if err != nil {
		return err
	}
	if f.printsJSON {
		return printMessageJSON(command, progress.Placement)
	}
	output, addresses := command.OutOrStdout(), cluster.GetTopology().Groups
	fmt.Fprintln(output, progress)
	for group := range progress.Present.GetGroupCount() {
		if progress.Present.HasGroup(group) {
			fmt.Fprintf(output, "Group %d has %d shards.\n", group, progress.Present.CountShards(group))
		} else if group >= len(addresses) || !addresses[group].GetIsRetired() {
			fmt.Fprintf(output, "Group %d is removed. Once every consumer has read its outcomes, run 'reprise cluster retire %d' and stop its nodes.\n", group, group)
		}
	}
	return nil
}

type clusterResizeOptions struct {
	placementFlags
	machines                  clusterInitOptions
	credentialsDirectory      string
	drainedGroups             []int
	isDryRun, pauses, resumes bool
}

func newClusterResizeCommand() *cobra.Command {
	options := &clusterResizeOptions{}
	command := &cobra.Command{
		Use:   "resize [--groups N [--topology FILE] [HOST... | --machines FILE] | --pause | --resume]",
		Short: "Add or drain groups under load, or show the progress of that",
		Long: `Add or drain groups until the cluster has N, and spread the shards evenly over them. Without flags, show the progress.

Each new group needs five machines. The command appends them to the topology file, issues their certificates, says how to
start them, and waits until they run. It uses groups that the file already lists with "added = true" first.
The groups with the highest numbers are drained, unless --drain names others. Group 0 remains, and no number is used again.

Once begun, the moves continue without the command. It is safe to interrupt and to repeat, also with another N.`,
		RunE: options.runCommand,
	}
	flags := command.Flags()
	options.registerPlacementFlags(flags)
	options.machines.registerMachineFlags(flags)
	flags.IntVar(&options.machines.groupCount, "groups", 0, "the number of groups afterwards")
	flags.StringVar(&options.machines.topologyPath, "topology", "", "the cluster's topology `FILE`, which is updated; needed to add groups")
	flags.StringVar(&options.credentialsDirectory, "credentials", "", "the cluster's credentials `DIRECTORY` (default: the one beside --topology, if any)")
	flags.IntSliceVar(&options.drainedGroups, "drain", nil, "a `GROUP` to drain; repeatable")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "print the plan, and change nothing")
	flags.BoolVar(&options.pauses, "pause", false, "begin no further move")
	flags.BoolVar(&options.resumes, "resume", false, "continue after --pause, and wait")
	command.MarkFlagsMutuallyExclusive("groups", "pause", "resume")
	return command
}

func (o *clusterResizeOptions) runCommand(command *cobra.Command, hosts []string) error {
	hosts, err := o.machines.readMachines(hosts)
	if err != nil {
		return err
	}
	hasGroupCount := command.Flags().Changed("groups")
	if !hasGroupCount && (len(hosts) > 0 || len(o.drainedGroups) > 0 || o.isDryRun) {
		return errors.New("machines, --drain and --dry-run need --groups, the number of groups afterwards")
	}
	return o.runOnPresentFormat(command, func(ctx context.Context, cluster *client.Client) (err error) {
		if !hasGroupCount && !o.pauses && !o.resumes {
			return o.changePlacement(ctx, command, cluster, nil)
		}
		request := &reprisev1.ChangePlacementRequest{IsPaused: o.pauses}
		if hasGroupCount {
			request.Target, err = o.prepareTarget(ctx, command, cluster, hosts)
		}
		if err != nil || o.isDryRun {
			return err
		}
		return o.changePlacement(ctx, command, cluster, request)
	})
}

// prepareTarget prints the plan, and returns its target once the nodes of all its groups run.
func (o *clusterResizeOptions) prepareTarget(ctx context.Context, command *cobra.Command, cluster *client.Client, hosts []string) (*reprisev1.ShardMap, error) {
	progress, err := resize.GetProgress(ctx, cluster)
	if err != nil {
		return nil, err
	}
	present := progress.Present
	groups, err := resize.SelectGroups(present, o.machines.groupCount, o.drainedGroups)
	if err != nil {
		return nil, err
	}
	shardSizes, err := cluster.EstimateShardSizes(ctx)
	if err != nil {
		return nil, err
	}
	encoded := resize.NewBalancedTarget(present, groups, shardSizes)
	target, err := keyspace.DecodeShardMap(encoded)
	if err != nil {
		return nil, err
	}
	output := command.OutOrStdout()
	if o.printsJSON {
		output = command.ErrOrStderr()
	}
	fmt.Fprintf(output, "Plan: from the groups %v to %v\n", present.ListGroups(), groups)
	for _, transfer := range resize.ListTransfers(present, target) {
		fmt.Fprintf(output, "  %d shards from group %d to group %d\n", transfer.ShardCount, transfer.Source, transfer.Target)
	}
	if target.GetGroupCount() == present.GetGroupCount() && len(hosts) == 0 || o.isDryRun && o.machines.topologyPath == "" {
		return encoded, nil
	}
	file, planned, err := o.planGroups(ctx, cluster, present, target, hosts)
	if err != nil || o.isDryRun {
		return nil, err
	}
	if err := o.prepareNodes(output, file, planned, present.GetGroupCount()); err != nil {
		return nil, err
	}
	return encoded, resize.AnnounceGroups(ctx, cluster, planned.Groups[:target.GetGroupCount()], present.GetGroupCount(), command.ErrOrStderr())
}

// planGroups returns the topology file, and a topology with at least the groups of target.
func (o *clusterResizeOptions) planGroups(
	ctx context.Context, cluster *client.Client, present, target *keyspace.ShardMap, hosts []string,
) (file, planned *topology.Topology, err error) {
	path := o.machines.topologyPath
	if path == "" {
		return nil, nil, errors.New("new groups need --topology")
	}
	file, planned, err = loadClusterTopology(ctx, cluster, path)
	if err != nil {
		return nil, nil, err
	}
	entries, err := cluster.ListRegistryEntries(ctx, registry.AddressPrefix)
	for index := present.GetGroupCount(); err == nil && index < len(planned.Groups); index++ {
		err = registry.CheckAnnouncement(entries, planned, index)
	}
	if err != nil {
		return nil, nil, err
	}
	missingCount := target.GetGroupCount() - len(planned.Groups)
	if missingCount <= 0 {
		return file, planned, checkMachinesAreUsed(planned, hosts)
	}
	if nodeCount := missingCount * platform.GroupSize; len(hosts) == 0 || len(hosts) > nodeCount {
		return nil, nil, fmt.Errorf("there are %d machines for %d new nodes", len(hosts), nodeCount)
	}
	added, err := topology.AssignNodes(hosts, missingCount, o.machines.clientPort, o.machines.peerPort)
	if err != nil {
		return nil, nil, err
	}
	for _, group := range added {
		group.IsAdded = true
		planned.Groups = append(planned.Groups, group)
		if err := planned.CheckHosts(len(planned.Groups) - 1); err != nil && !o.machines.allowsSharedHosts {
			return nil, nil, fmt.Errorf("%w; a group needs five machines, or --%s", err, sharedHostsFlag)
		}
	}
	// The file must stay valid, and may not know of a retirement.
	updated := file.Clone()
	updated.Groups = append(updated.Groups, planned.Groups[len(file.Groups):]...)
	if err := planned.Validate(); err == nil && updated.Validate() != nil {
		return nil, nil, fmt.Errorf("%s: %w; see --topology of 'reprise cluster retire'", path, updated.Validate())
	} else if err != nil {
		return nil, nil, fmt.Errorf("%w; see --client-port and --peer-port", err)
	}
	return file, planned, nil
}

// checkMachinesAreUsed accepts the machines of a repeated command.
func checkMachinesAreUsed(planned *topology.Topology, machines []string) error {
	for _, machine := range machines {
		host := topology.NewNode(machine, defaultPort, defaultPeerPort).GetHost()
		if !slices.ContainsFunc(planned.ListNodeIDs(), func(id platform.NodeID) bool { return planned.GetNode(id).GetHost() == host }) {
			return fmt.Errorf("the machine %q would get no node, because every group has its addresses; raise --groups, or see 'reprise cluster replace'", machine)
		}
	}
	return nil
}

// prepareNodes updates the topology file, issues the missing certificates from firstGroup on, and prints the instructions.
func (o *clusterResizeOptions) prepareNodes(output io.Writer, file, planned *topology.Topology, firstGroup int) error {
	path := o.machines.topologyPath
	directory := cmp.Or(o.credentialsDirectory, filepath.Join(filepath.Dir(path), defaultCredentialsDirectory))
	ids := planned.ListNodeIDs()[firstGroup*platform.GroupSize:]
	if _, err := os.Stat(directory); err == nil || o.credentialsDirectory != "" {
		if err := credentials.IssueMissingNodes(directory, planned, ids, o.machines.nodes); err != nil {
			return err
		}
	}
	if added := planned.Groups[len(file.Groups):]; len(added) > 0 {
		if err := topology.AppendGroups(path, added); err != nil {
			return err
		}
	}
	for _, id := range ids {
		printNodeInstructions(output, planned, id, path, directory, startInitialized)
	}
	return nil
}
