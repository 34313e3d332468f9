package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/admin/restore"
	"github.com/gendry-freight/reprise/internal/format/storeurl"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/node"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

func newRestoreCommand() *cobra.Command {
	command := newParentCommand("restore", "Create a new cluster from an archive or a backup, and resume it")
	command.AddCommand(newRestorePlanCommand(), newRestoreSealCommand(), newRestoreOrphansCommand(), newRestoreNodeCommand(), newRestoreDevCommand(), newRestoreStatusCommand(),
		newRestoreConfirmCommand(), newRestoreUnconfirmedCommand(), newRestoreRequestsCommand(), newRestoreResolveCommand(), newRestoreReleaseCommand(), newRestoreResumeCommand())
	return command
}

func newRestoreNodeCommand() *cobra.Command {
	options := &nodeOptions{}
	command := &cobra.Command{
		Use:   "node PLAN|BACKUP --topology FILE --group G --slot S --data-dir DIRECTORY",
		Short: "Fill the empty data directory of a new cluster's node from an archive or a backup",
		Long: `Fill the empty data directory of a new cluster's node from an archive or a backup, instead of 'reprise node init'.

Run it once for each node, before the cluster's first start. 'reprise restore plan' writes the topology.
For an archive, pass that command's plan.json, after 'reprise restore seal'. Of a backup, a node needs only manifest.json,
executables/ and its own group's directory. The cluster starts with stopped timers; see 'reprise restore status'.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := options.loadConfig(command)
			if err != nil {
				return err
			}
			source, progress, err := openNodeSource(command, arguments[0], config)
			if err != nil {
				return err
			}
			err = node.Restore(command.Context(), config, source)
			progress.clearBar()
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Restored %s for node %v of cluster %s.\n", config.DataDirectory, config.Self, config.Topology.ClusterID)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.topologyPath, "topology", "", "the new cluster's topology `FILE`")
	flags.IntVar(&options.config.Self.Group, "group", 0, "the node's group, counted from 0")
	flags.IntVar(&options.config.Self.Slot, "slot", 0, "the node's position in its group, from 0 to 4")
	flags.StringVar(&options.config.DataDirectory, "data-dir", "", "the empty `DIRECTORY` for the node's log and data")
	options.logFlags.registerFlags(flags)
	for _, name := range []string{"topology", "group", "slot", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func newRestoreDevCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "dev URL|BACKUP --data-dir DIRECTORY",
		Short: "Rehearse the restore of an archive or a backup as a local cluster for 'reprise dev'",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, progress, err := openRehearsalSource(command, arguments[0])
			if err != nil {
				return err
			}
			config := localcluster.Config{
				Directory: directory, Settings: topology.Settings{Retention: topology.Duration(source.GetRetention())},
			}
			err = localcluster.PrepareRestored(command.Context(), config, source.GetRestoredClusterID()+"-dev", source.GetLayout(),
				func(ctx context.Context, target *topology.Topology, id platform.NodeID, dataDirectory string) error {
					return node.Restore(ctx, node.Config{Topology: target, Self: id, DataDirectory: dataDirectory}, source)
				})
			progress.clearBar()
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Restored %d nodes. 'reprise dev --data-dir %s' starts them; see 'reprise restore status'.\n", platform.GroupSize*len(source.GetLayout().ListGroups()), directory)
			return nil
		},
	}
	command.Flags().StringVar(&directory, "data-dir", "", "the empty `DIRECTORY` for the topology and the data of all nodes")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}

func openNodeSource(command *cobra.Command, path string, config node.Config) (restore.NodeSource, *byteProgress, error) {
	if storeurl.IsURL(path) {
		return nil, nil, fmt.Errorf("the argument is a URL, expected the %s of 'reprise restore plan'", planFileName)
	}
	if information, err := os.Stat(path); err == nil && !information.IsDir() && filepath.Base(path) != backup.ManifestName {
		source, err := restore.OpenPlan(command.Context(), path)
		if err != nil {
			return nil, nil, err
		}
		progress := newByteProgress(command, "Restoring", 0)
		source.OnProgress = progress.setBytes
		return source, progress, source.LoadSeal()
	}
	source, err := restore.Open(path)
	if err == nil {
		err = source.CheckTopology(config.Topology)
	}
	if err != nil {
		return nil, nil, err
	}
	progress := newByteProgress(command, "Restoring", source.GetNodeBytes(config.Self.Group))
	source.OnProgress = progress.addBytes
	return source, progress, nil
}

func openRehearsalSource(command *cobra.Command, location string) (restore.NodeSource, *byteProgress, error) {
	if storeurl.IsURL(location) {
		source, err := restore.OpenArchive(command.Context(), location, restore.ArchiveOptions{IsRehearsal: true})
		return source, newByteProgress(command, "Restoring", 0), err
	}
	source, err := restore.Open(location)
	if err != nil {
		return nil, nil, err
	}
	var totalBytes int64
	for group := range source.Groups {
		totalBytes += platform.GroupSize * source.GetNodeBytes(group)
	}
	progress := newByteProgress(command, "Restoring", totalBytes)
	source.OnProgress = progress.addBytes
	return source, progress, nil
}
