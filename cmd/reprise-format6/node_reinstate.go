package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/node"
)

func newNodeReinstateCommand(options *nodeOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "reinstate --topology FILE --group G --slot S --data-dir DIRECTORY",
		Short: "Move a stopped node's quarantined data back into place",
		Long: `Move the data in the subdirectory "damaged" of a stopped node back into place.

Use this if the group cannot rebuild the node, as when three or more nodes have quarantined their data.
The node checks the data again at its next start. If it is still unusable, the node waits with the data in place.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := options.loadConfig(command)
			if err != nil {
				return err
			}
			if err := node.ReinstateReplica(config); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Node %v will start from its quarantined data, which is back in %s.\n", config.Self, config.DataDirectory)
			return nil
		},
	}
}
