package main

import "github.com/spf13/cobra"

func addClusterCommands(root *cobra.Command) {
	command := newParentCommand("cluster", "Create, inspect and maintain a cluster")
	command.AddCommand(newClusterInitCommand(), newClusterBootstrapCommand(), newClusterStatusCommand(), newClusterReplaceCommand())
	for _, hidden := range []*cobra.Command{newClusterResizeCommand(), newClusterMoveCommand(), newClusterRetireCommand()} {
		hidden.Hidden = true
		command.AddCommand(hidden)
	}
	addUpgradeCommand(command)
	root.AddCommand(command)
}
