package main

import (
	"bufio"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/admin/upgrade"
	"github.com/gendry-freight/reprise/internal/node"
)

// successorVariable names the executable that the bridge runs for the conversion, and that replaces it after the commit.
const successorVariable = "REPRISE_SUCCESSOR"

// executeBridge replaces this process by the bridge, with the same arguments. The bridge ignores the fields of the
// topology that it does not know.
func executeBridge(command *cobra.Command) error {
	path, err := upgrade.FindBridge()
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err == nil {
		err = os.Setenv(successorVariable, self)
	}
	if err != nil {
		return err
	}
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
			stateHash, err := node.ConvertState(bufio.NewReader(command.InOrStdin()), group, topologyPath, arguments[0])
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
