// Package versioncommand prints the version of a command-line program.
package versioncommand

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
)

// AddTo gives root the flag --version and the subcommand version, which print the same line.
func AddTo(root *cobra.Command) {
	root.Version = fmt.Sprintf("%s %s %s/%s", buildinfo.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	root.AddCommand(&cobra.Command{
		Use: "version", Short: "Print the version, the Go version and the platform", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), root.Name(), "version", root.Version)
			return err
		},
	})
}
