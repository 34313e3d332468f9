package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/node"
)

func newNodeVouchCommand(options *nodeOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "vouch --topology FILE --group G --slot S --data-dir DIRECTORY",
		Short: "Declare that a stopped node's disk has lost no data",
		Long: `Declare that a stopped node's disk has lost no data, so that it votes at its next start.

After a reboot, a node cannot tell its own disk from an older copy. It normally asks its peers, but it
waits if the group has no leader and a peer is gone. Vouch for the remaining disks in that case.

Vouching for a disk that was restored from a backup or a snapshot can lose acknowledged commits.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := options.loadConfig(command)
			if err != nil {
				return err
			}
			runtimeDirectory, err := node.MarkDiskCurrent(config)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Node %v will trust %s at its next start, provided that its --runtime-dir is %s.\n",
				config.Self, config.DataDirectory, runtimeDirectory)
			return nil
		},
	}
}
