package main

import "github.com/spf13/cobra"

func addClusterCommands(root *cobra.Command) {
	command := newParentCommand("cluster", "Create, inspect and maintain a cluster")
	command.AddCommand(newClusterInitCommand(), newClusterStatusCommand(), newClusterReplaceCommand())
	addUpgradeCommand(command)
	root.AddCommand(command)
}
