package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
)

const defaultUpgradeTimeout = time.Minute

type upgradeOutput struct {
	// ActiveFormatVersion is the lowest of any group, and AvailableFormatVersion the highest that every node
	// supports. Each is zero if it is unknown.
	ActiveFormatVersion    uint32               `json:"active_format_version"`
	AvailableFormatVersion uint32               `json:"available_format_version"`
	Nodes                  []client.NodeVersion `json:"nodes"`
}

func addUpgradeCommand(parent *cobra.Command) {
	var flags clusterFlags
	var versionText string
	var keepsWrongReads bool
	command := &cobra.Command{
		Use:   "upgrade [--to VERSION]",
		Short: "Show the nodes' releases, or raise the cluster's format version",
		Long: `Show each node's release and the format versions that it supports, and the cluster's active version.

Restart the nodes with the new executable first, one per group at a time. Until --to raises the format version,
any node can go back to the previous executable. Raising it needs every node of every group, and cannot be undone.

The upgrade from format version 2 instead stops all nodes before --to; see docs/upgrade.md.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			parsed, err := strconv.ParseUint(versionText, 10, 32)
			if err != nil && command.Flags().Changed("to") {
				return fmt.Errorf("--to is %q, expected a format version, such as %d, and not a release", versionText, formatversion.Latest)
			}
			version := uint32(parsed)
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				output := summarizeVersions(cluster.ListNodeVersions(ctx))
				if command.Flags().Changed("to") {
					if lowest := max(output.ActiveFormatVersion, formatversion.Min); version < lowest {
						return fmt.Errorf("--to is %d, expected at least %d; a format version cannot be lowered", version, lowest)
					}
					if err := cluster.RaiseFormatVersion(ctx, version); err != nil {
						return fmt.Errorf("raise the format version: %w", err)
					}
					output = summarizeVersions(cluster.ListNodeVersions(ctx))
					if version >= formatversion.Version4 && !keepsWrongReads {
						if err := checkOpenReads(command, cluster, flags.timeout); err != nil {
							return fmt.Errorf("format version %d is active, but keep the deployments paused: %w", version, err)
						}
					}
				}
				if flags.printsJSON {
					return printJSON(command, output)
				}
				return printVersions(command.OutOrStdout(), output)
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultUpgradeTimeout)
	command.Flags().StringVar(&versionText, "to", "", "raise the active format version to `VERSION`")
	addKeepWrongReadsFlag(command, &keepsWrongReads)
	parent.AddCommand(command)
}

func summarizeVersions(nodes []client.NodeVersion) upgradeOutput {
	output, groupVersions := upgradeOutput{AvailableFormatVersion: math.MaxUint32, Nodes: nodes}, make([]uint32, nodes[len(nodes)-1].Group+1)
	for _, node := range nodes {
		output.AvailableFormatVersion = min(output.AvailableFormatVersion, node.MaxFormatVersion)
		groupVersions[node.Group] = max(groupVersions[node.Group], node.ActiveFormatVersion)
	}
	output.ActiveFormatVersion = slices.Min(groupVersions)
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
	case available == 0:
		fmt.Fprintln(table, "\nThe format version can be raised only while every node answers; --json shows why some do not.")
	case available > active:
		fmt.Fprintf(table, "\nFormat version %d is active. Every node supports %d: 'reprise cluster upgrade --to %[2]d' activates it permanently.\n", active, available)
	default:
		fmt.Fprintf(table, "\nFormat version %d is active. It is the highest that every node supports.\n", active)
	}
	return table.Flush()
}
