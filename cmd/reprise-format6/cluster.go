package main

import "github.com/spf13/cobra"

func addClusterCommands(root *cobra.Command) {
	command := newParentCommand("cluster", "Create, inspect and maintain a cluster")
	command.AddCommand(newClusterInitCommand(), newClusterBootstrapCommand(), newClusterStatusCommand(), newClusterReplaceCommand())
	command.AddCommand(newClusterResizeCommand(), newClusterMoveCommand(), newClusterRetireCommand())
	addUpgradeCommand(command)
	root.AddCommand(command)
}
