package main

import "github.com/spf13/cobra"

func addClusterCommands(root *cobra.Command) {
	command := newParentCommand("cluster", "Create, inspect and maintain a cluster")
	command.AddCommand(newClusterInitCommand(), newClusterBootstrapCommand(), newClusterStatusCommand(), newClusterReplaceCommand())
	// These commands are for tests until backups and restores support their result; see journal/routing-during-a-resize.md.
	for _, hidden := range []*cobra.Command{newClusterResizeCommand(), newClusterMoveCommand(), newClusterRetireCommand()} {
		hidden.Hidden = true
		hidden.Flags().Bool("experimental", false, "accept that a cluster with added or removed groups cannot be backed up or restored")
		cobra.CheckErr(hidden.MarkFlagRequired("experimental"))
		command.AddCommand(hidden)
	}
	addUpgradeCommand(command)
	root.AddCommand(command)
}
