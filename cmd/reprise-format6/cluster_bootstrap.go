package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const bootstrapRetryDelay = 200 * time.Millisecond

var errNodeNotReady = errors.New("nothing was initialized")

func newClusterBootstrapCommand() *cobra.Command {
	options := &clusterFlags{}
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Initialize the running, empty nodes of a new cluster or of new groups",
		Long: `Initialize the running, empty nodes of a new cluster, or of the groups for which 'reprise cluster resize' waits. It replaces
'reprise node init', so a container can start with the same command for a new cluster and after losing its disk.

It waits until all nodes answer. A group that has elected a leader is left alone, and so is an emptied group of a cluster that
serves. Repeat the command if it is interrupted, but do not run it at every start: it cannot recognize a cluster that has
lost all its disks.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				groups, err := listNewGroups(ctx, cluster)
				for errors.Is(err, errNodeNotReady) && contexttime.Sleep(ctx, bootstrapRetryDelay) {
					if next, nextErr := listNewGroups(ctx, cluster); ctx.Err() == nil {
						groups, err = next, nextErr
					}
				}
				if err != nil {
					return err
				}
				for _, group := range groups {
					for slot := range platform.GroupSize {
						if err := cluster.InitializeNode(ctx, group, slot); err != nil {
							return fmt.Errorf("initialize node %d/%d: %w", group, slot, err)
						}
					}
				}
				fmt.Fprintf(command.OutOrStdout(), "Initialized %d groups. See 'reprise cluster status --wait'.\n", len(groups))
				return nil
			})
		},
	}
	options.registerConnection(command.Flags())
	command.Flags().Var(durationtext.NewFlag(&options.timeout, defaultStatusTimeout), "timeout", "the time limit")
	return command
}

// listNewGroups returns the groups of which no node knows a term, unless the cluster serves and has them in its shard map.
func listNewGroups(ctx context.Context, cluster *client.Client) (groups []int, _ error) {
	topology, isServing := cluster.GetTopology(), false
	for group, members := range topology.Groups {
		if members.GetIsRetired() {
			continue
		}
		isNew := true
		for slot, address := range members.Addresses {
			status, err := cluster.GetNodeStatus(ctx, address)
			if err != nil {
				return nil, fmt.Errorf("%w, because node %d/%d does not answer: %w", errNodeNotReady, group, slot, err)
			}
			if status.Role == "starting" {
				return nil, fmt.Errorf("%w, because node %d/%d has not opened its data directory: %s", errNodeNotReady, group, slot, cmp.Or(status.Reason, "it is starting"))
			}
			isNew, isServing = isNew && status.Term == 0, isServing || status.Serving
		}
		if isNew {
			groups = append(groups, group)
		}
	}
	if isServing && len(groups) > 0 && groups[0] < rpc.GetShardMap(topology).GetGroupCount() {
		return nil, fmt.Errorf("nothing was initialized: group %d is empty, but the cluster has run with it; see docs/recovery.md", groups[0])
	}
	return groups, nil
}
