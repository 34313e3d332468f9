package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/upgrade"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
)

const defaultUpgradeTimeout = 10 * time.Minute

type upgradeOutput struct {
	// ActiveFormatVersion is the lowest of any group, or zero if it is unknown.
	ActiveFormatVersion uint32 `json:"active_format_version"`
	// AvailableFormatVersion is the one that --to accepts.
	AvailableFormatVersion uint32               `json:"available_format_version"`
	Nodes                  []client.NodeVersion `json:"nodes"`
}

func addUpgradeCommand(parent *cobra.Command) {
	var flags clusterFlags
	var versionText string
	var aborts bool
	var drainTimeout time.Duration
	command := &cobra.Command{
		Use:   "upgrade [--to VERSION | --abort]",
		Short: "Show the nodes' releases, or convert the cluster to this release's format version",
		Long: `Show each node's release and the format versions that it supports, and the cluster's active version.

Restart the nodes with this release first; see docs/upgrade.md. --to then pauses the cluster, converts every group and
resumes it. It can be interrupted and repeated at any time. Until it has committed, --abort undoes it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			upgrades := command.Flags().Changed("to")
			if upgrades && versionText != strconv.Itoa(formatversion.Latest) {
				return fmt.Errorf("--to is %q, expected a format version and not a release; this release converts only to %d", versionText, formatversion.Latest)
			}
			if drainTimeout <= 0 {
				return fmt.Errorf("--drain-timeout is %v, expected a positive duration", drainTimeout)
			}
			startTime := time.Now()
			progress := client.WithUpgradeProgress(func(step string) {
				fmt.Fprintf(command.ErrOrStderr(), "%5.1f s  %s\n", time.Since(startTime).Seconds(), step)
			})
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) (err error) {
				if upgrades {
					err = cluster.RaiseFormatVersion(ctx, formatversion.Latest, progress, client.WithDrainTimeout(drainTimeout))
				} else if aborts {
					err = cluster.AbortUpgrade(ctx, progress)
				}
				if err != nil {
					return err
				}
				output := summarizeVersions(cluster.ListNodeVersions(ctx))
				if flags.printsJSON {
					return printJSON(command, output)
				}
				return printVersions(command.OutOrStdout(), output)
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultUpgradeTimeout)
	command.Flags().StringVar(&versionText, "to", "", "convert the cluster to the format `VERSION`")
	command.Flags().BoolVar(&aborts, "abort", false, "end an interrupted upgrade, and serve the earlier format version again")
	command.Flags().Var(durationtext.NewFlag(&drainTimeout, upgrade.DefaultDrainTimeout), "drain-timeout", "how long the paused cluster waits for requests and commits in progress")
	command.MarkFlagsMutuallyExclusive("to", "abort")
	parent.AddCommand(command)
}

func summarizeVersions(nodes []client.NodeVersion) upgradeOutput {
	output, groupVersions := upgradeOutput{AvailableFormatVersion: formatversion.Latest, Nodes: nodes}, map[int]uint32{}
	for _, node := range nodes {
		groupVersions[node.Group] = max(groupVersions[node.Group], node.ActiveFormatVersion)
	}
	output.ActiveFormatVersion = slices.Min(slices.Collect(maps.Values(groupVersions))) // A removed group has no nodes.
	return output
}

// printVersions prints one row for all nodes that have given the same answer.
func printVersions(destination io.Writer, output upgradeOutput) error {
	var rows []string
	nodesByRow := map[string][]string{}
	for _, node := range output.Nodes {
		row := fmt.Sprintf("%s\t%d-%d\t%d", node.Release, node.MinFormatVersion, node.MaxFormatVersion, node.ActiveFormatVersion)
		if node.Failure != "" {
			row = "(no answer)\t-\t-"
		}
		if nodesByRow[row] == nil {
			rows = append(rows, row)
		}
		nodesByRow[row] = append(nodesByRow[row], fmt.Sprintf("%d/%d", node.Group, node.Slot))
	}
	table := newTable(destination)
	fmt.Fprintln(table, "RELEASE\tSUPPORTED\tACTIVE\tCOUNT\tNODES")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%d\t%s\n", row, len(nodesByRow[row]), formatNodeList(nodesByRow[row]))
	}
	switch active, available := output.ActiveFormatVersion, output.AvailableFormatVersion; {
	case active == 0:
		fmt.Fprintln(table, "\nThe format version of a group is unknown; --json shows why its nodes do not answer.")
	case active < available:
		fmt.Fprintf(table, "\nFormat version %d is active. Once every node was restarted with this release, 'reprise cluster upgrade --to %d' converts the cluster.\n", active, available)
	default:
		fmt.Fprintf(table, "\nFormat version %d is active.\n", active)
	}
	return table.Flush()
}
