package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const (
	defaultStatusTimeout = 5 * time.Minute
	statusPollInterval   = 250 * time.Millisecond
)

type clusterStatusOptions struct {
	clusterFlags
	waits, listsNodes, listsShards bool
}

func newClusterStatusCommand() *cobra.Command {
	options := &clusterStatusOptions{}
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each group's leader, lag, state hash and problems",
		Long: `Show each group's leader, lag, state hash and problems. It needs one reachable node, and no leader.

The exit status is 0 only if the cluster is healthy: every group has a leader, and every node is ready,
has all history, has no alarm and has the same state hash as its peers. A paused deployment and an
endpoint that is missing, fails or signs with an unknown key are alarms too.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.showStatus(command) },
	}
	options.registerFlags(command.Flags(), defaultStatusTimeout)
	command.Flags().BoolVar(&options.waits, "wait", false, "wait until the cluster is healthy, for at most --timeout")
	command.Flags().BoolVar(&options.listsNodes, "nodes", false, "list the nodes of healthy groups too")
	command.Flags().BoolVar(&options.listsShards, "shards", false, "measure the load for a second, and list the busiest shards instead")
	command.MarkFlagsMutuallyExclusive("shards", "wait")
	return command
}

func (o *clusterStatusOptions) showStatus(command *cobra.Command) error {
	if err := o.validateFlags(); err != nil {
		return err
	}
	if o.listsShards {
		return o.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
			return printBusiestShards(ctx, command.OutOrStdout(), cluster, o.printsJSON)
		})
	}
	getStatus := o.requestStatus
	if o.waits {
		getStatus = o.waitUntilHealthy
	}
	status, err := getStatus(command)
	if err != nil {
		return err
	}
	if err := o.printStatus(command, status); err != nil || isHealthy(status.Health) {
		return err
	}
	if o.waits {
		return fmt.Errorf("the cluster is still %s; --timeout is %v", programtext.FormatEnum(status.Health), o.timeout)
	}
	return fmt.Errorf("the cluster is %s", programtext.FormatEnum(status.Health))
}

func (o *clusterStatusOptions) requestStatus(command *cobra.Command) (status *reprisev1.ClusterStatus, err error) {
	err = o.runWithClient(command, func(ctx context.Context, cluster *client.Client) (err error) {
		status, err = cluster.GetClusterStatus(ctx, o.addresses...)
		return err
	})
	return status, err
}

// waitUntilHealthy returns the first healthy status, or the last result before the timeout. It connects for each
// attempt, so that it also waits for a node that does not listen yet.
func (o *clusterStatusOptions) waitUntilHealthy(command *cobra.Command) (lastStatus *reprisev1.ClusterStatus, lastErr error) {
	ctx, cancel := context.WithTimeout(command.Context(), o.timeout)
	defer cancel()
	command.SetContext(ctx)
	for lastProgress := ""; ; {
		status, err := o.requestStatus(command)
		if err != nil && ctx.Err() != nil && lastProgress != "" {
			return lastStatus, lastErr
		}
		if isHealthy(status.GetHealth()) || (err != nil && !errors.Is(err, client.ErrUnavailable)) {
			return status, err
		}
		progress := "no node answers"
		lastStatus, lastErr = status, err
		if err == nil {
			progress = summarizeCluster(status)
		}
		if progress != lastProgress {
			lastProgress = progress
			fmt.Fprintln(command.ErrOrStderr(), "Waiting:", progress)
		}
		if !contexttime.Sleep(ctx, statusPollInterval) {
			return lastStatus, lastErr
		}
	}
}

func (o *clusterStatusOptions) printStatus(command *cobra.Command, status *reprisev1.ClusterStatus) error {
	if !o.printsJSON {
		return printClusterStatus(command.OutOrStdout(), status, o.listsNodes)
	}
	return printMessageJSON(command, status)
}
