package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/admin/restore"
	"github.com/gendry-freight/reprise/internal/admin/upgrade"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/node"
)

// successorVariable is like buildinfo.BridgeSuccessorVariable, and makes this release the bridge to the next format version.
const successorVariable = "REPRISE_FORMAT7_SUCCESSOR"

// If parentVariable has the name of a bridge's successorVariable, the successor is its parent process, and awaits the client
// port on the Unix socket parentDescriptor.
const (
	parentVariable   = "REPRISE_PARENT"
	parentDescriptor = 3
)

// prepareBridge returns the path of the bridge, and names this executable as its successor. The bridge ignores the flags and
// the fields of the topology that it does not know.
func prepareBridge() (path string, err error) {
	path, err = upgrade.FindBridge()
	if err != nil {
		return "", err
	}
	self, err := os.Executable()
	return path, errors.Join(err, os.Setenv(buildinfo.BridgeSuccessorVariable, self))
}

// executeBridge replaces this process by the bridge, with the same arguments.
func executeBridge(command *cobra.Command) error {
	path, err := prepareBridge()
	if err != nil {
		return err
	}
	return replaceProcess(command, path)
}

// getListenerSender returns node.Config.PassListener, or nil unless the successor is the parent of this process.
func getListenerSender() func(*net.TCPListener) error {
	if os.Getenv(parentVariable) != successorVariable {
		return nil
	}
	return func(listener *net.TCPListener) error {
		raw, err := listener.SyscallConn()
		if err != nil {
			return err
		}
		controlErr := raw.Control(func(descriptor uintptr) {
			err = syscall.Sendmsg(parentDescriptor, []byte{0}, syscall.UnixRights(int(descriptor)), nil, 0)
		})
		return errors.Join(controlErr, err)
	}
}

func replaceProcess(command *cobra.Command, path string) error {
	// A signal must neither be lost with this process nor, if it asks for a reload, end the next one.
	signal.Ignore(syscall.SIGHUP)
	signal.Reset(syscall.SIGINT, syscall.SIGTERM)
	if command.Context().Err() != nil {
		return nil
	}
	return fmt.Errorf("execute %s: %w", path, syscall.Exec(path, append([]string{path}, os.Args[1:]...), os.Environ()))
}

// newConvertStateCommand returns the command that the bridge runs. Its commit fixes the arguments and the output.
func newConvertStateCommand() *cobra.Command {
	var group int
	var topologyPath string
	command := &cobra.Command{
		Use:    "convert-state DIRECTORY --group G --topology FILE",
		Short:  "Store the exported state on standard input in DIRECTORY, and print its hash",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			stateHash, err := node.ConvertState(command.Context(), os.Stdin, group, topologyPath, arguments[0])
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%016x\n", stateHash)
			}
			return err
		},
	}
	command.Flags().IntVar(&group, "group", 0, "the group of the state")
	command.Flags().StringVar(&topologyPath, "topology", "", "the cluster's topology `FILE`")
	return command
}

// newExportBackupCommand returns the command for upgrade.ExportBackup of the next format's release.
func newExportBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "export-backup BACKUP DIRECTORY",
		Short:  "Write the state of each group of a backup as rows",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := restore.Open(arguments[0])
			if err != nil {
				return err
			}
			return source.Export(command.Context(), arguments[1])
		},
	}
}
