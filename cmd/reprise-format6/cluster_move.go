package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/resize"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/topology"
)

func newClusterMoveCommand() *cobra.Command {
	options := &placementFlags{}
	command := &cobra.Command{
		Use:   "move SHARD GROUP",
		Short: "Move one shard to another group",
		Long:  "Move one shard to another group under load. 'reprise cluster status --shards' lists the busiest shards.",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			shard, shardErr := strconv.Atoi(arguments[0])
			group, groupErr := strconv.Atoi(arguments[1])
			if shardErr != nil || groupErr != nil {
				return fmt.Errorf("SHARD and GROUP are %q, expected two numbers", arguments)
			}
			return options.runOnPresentFormat(command, func(ctx context.Context, cluster *client.Client) error {
				progress, err := resize.GetProgress(ctx, cluster)
				if err != nil {
					return err
				}
				target, err := resize.NewMoveTarget(progress.Present, shard, group)
				if err != nil {
					return err
				}
				target.Epoch = progress.Target.GetEpoch()
				if progress.Target != nil && !proto.Equal(progress.Target, target) {
					return errors.New("other moves are unfinished; see 'reprise cluster resize'")
				}
				return options.changePlacement(ctx, command, cluster, &reprisev1.ChangePlacementRequest{Target: target})
			})
		},
	}
	options.registerPlacementFlags(command.Flags())
	return command
}

func newClusterRetireCommand() *cobra.Command {
	options, topologyPath := &clusterFlags{}, ""
	command := &cobra.Command{
		Use:   "retire GROUP [--topology FILE]",
		Short: "Release the machines of a removed group",
		Long: `Release the machines of a group that 'reprise cluster resize' has removed. Until then they serve its outcome stream.

Its transactions remain in look-ups. A consumer that has not read the stream to its end gets an error, and a new
consumer gets none of its outcomes. This cannot be undone.

For the group of an abandoned growth, it retires only the present certificates.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				progress, err := resize.GetProgress(ctx, cluster)
				if err != nil {
					return err
				}
				group, err := strconv.Atoi(arguments[0])
				if err == nil && group >= max(progress.Present.GetGroupCount(), int(progress.Target.GetGroupCount())) {
					return retireAbandonedGroup(ctx, command, cluster, group)
				}
				if err != nil || group >= progress.Present.GetGroupCount() || !progress.Present.IsRemoved(group) {
					return fmt.Errorf("GROUP is %q, expected one of the removed groups %v", arguments[0], progress.Present.ListRemovedGroups())
				}
				if _, err := cluster.PutRegistryEntries(ctx, registry.NewRetirementEntry(group)); err != nil {
					return err
				}
				fmt.Fprintf(command.OutOrStdout(), "Group %d is retired. Stop its nodes.\n", group)
				if topologyPath == "" {
					return nil
				}
				if _, _, err := loadClusterTopology(ctx, cluster, topologyPath); err != nil {
					return err
				}
				return topology.MarkRetired(topologyPath, group)
			})
		},
	}
	options.registerConnection(command.Flags())
	command.Flags().StringVar(&topologyPath, "topology", "", "the topology `FILE` in which to mark the group, so that a later group may have its addresses")
	command.Flags().Var(durationtext.NewFlag(&options.timeout, time.Minute), "timeout", "the time limit")
	return command
}

// retireAbandonedGroup leaves the number of group usable, because a later growth cannot skip it.
func retireAbandonedGroup(ctx context.Context, command *cobra.Command, cluster *client.Client, group int) error {
	announcements, err := cluster.ListRegistryEntries(ctx, registry.AddressPrefix)
	if err != nil {
		return err
	}
	if !registry.IsAnnounced(announcements, group) {
		return fmt.Errorf("GROUP is %d, expected one of the removed groups or that of an abandoned growth", group)
	}
	present, err := cluster.ListRegistryEntries(ctx, credentials.CertificatePrefix)
	if err != nil {
		return err
	}
	if len(present) == 0 {
		return fmt.Errorf("group %d was never added, and the cluster has no certificates to retire; stop its nodes", group)
	}
	if _, err := cluster.PutRegistryEntries(ctx, credentials.NewGroupCertificateEntries(present, group)...); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Group %d was never added, and its certificates are retired. Run 'reprise credentials renew' before a later growth.\n", group)
	return nil
}
