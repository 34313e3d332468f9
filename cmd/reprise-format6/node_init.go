package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/node"
)

func newNodeInitCommand(options *nodeOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "init --topology FILE --group G --slot S --data-dir DIRECTORY",
		Short: "Format an empty data directory for a node of a new cluster",
		Long: `Format an empty data directory for a node of a new cluster.

Run it once per node, before the cluster's first start. Do not run it for a replaced or erased disk:
start that node with an empty directory, and it is rebuilt from its peers. An initialized disk votes,
so three of them in a group that has run can lose commits. A restored cluster needs 'reprise restore node'.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := options.loadConfig(command)
			if err != nil {
				return err
			}
			if err := node.Initialize(config); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Initialized %s for node %v of cluster %s.\n", config.DataDirectory, config.Self, config.Topology.ClusterID)
			return nil
		},
	}
}
