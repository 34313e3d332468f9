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
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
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
			return options.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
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
	options := &clusterFlags{}
	command := &cobra.Command{
		Use:   "retire GROUP",
		Short: "Release the machines of a removed group",
		Long: `Release the machines of a group that 'reprise cluster resize' has removed. Until then they serve its outcome stream.

Its transactions remain in look-ups. A consumer that has not read the stream to its end gets an error, and a new
consumer gets none of its outcomes. This cannot be undone.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				progress, err := resize.GetProgress(ctx, cluster)
				if err != nil {
					return err
				}
				group, err := strconv.Atoi(arguments[0])
				if err != nil || group >= progress.Present.GetGroupCount() || !progress.Present.IsRemoved(group) {
					return fmt.Errorf("GROUP is %q, expected one of the removed groups %v", arguments[0], progress.Present.ListRemovedGroups())
				}
				if _, err := cluster.PutRegistryEntries(ctx, registry.NewRetirementEntry(group)); err != nil {
					return err
				}
				fmt.Fprintf(command.OutOrStdout(), "Group %d is retired. Stop its nodes.\n", group)
				return nil
			})
		},
	}
	options.registerConnection(command.Flags())
	command.Flags().Var(durationtext.NewFlag(&options.timeout, time.Minute), "timeout", "the time limit")
	return command
}
