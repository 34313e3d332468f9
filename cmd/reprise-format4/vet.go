package main

import (
	"fmt"
	"go/token"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/program/programbuild"
)

func newVetCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "vet [DIRECTORY[/...]]...",
		Short: "Find nondeterminism in programs",
		Long: `Report the clocks, random sources, I/O, go statements, native select and channel operations,
order-dependent map iteration, recover and mutable global variables that programs can reach.

DIRECTORY defaults to the working directory. Its package is checked with everything that it imports,
and DIRECTORY/... includes the packages below. The comment "//reprise:ignore REASON" suppresses its
own line, or the next line if it stands alone.`,
		Example: "  reprise vet ./examples/...",
		RunE: func(command *cobra.Command, paths []string) error {
			if len(paths) == 0 {
				paths = []string{"."}
			}
			return vetPaths(command, paths, "")
		},
	}
}

// vetPaths prints the findings, and returns an error that ends with advice if there are any.
func vetPaths(command *cobra.Command, paths []string, advice string) error {
	findingCount := 0
	for _, path := range paths {
		directory, pattern := path, "."
		if prefix, isRecursive := strings.CutSuffix(path, "..."); isRecursive {
			directory, pattern = filepath.Clean(prefix), "./..."
		}
		if info, err := os.Stat(directory); err != nil {
			return err
		} else if !info.IsDir() {
			return fmt.Errorf("%s is not a directory", directory)
		}
		findings, err := programbuild.Vet(command.Context(), directory, pattern)
		if err != nil {
			return fmt.Errorf("vet %s: %w", path, err)
		}
		for _, finding := range findings {
			fmt.Fprintf(command.ErrOrStderr(), "%s: %s\n", formatPosition(finding.Position), finding.Message)
			for _, call := range finding.Path {
				fmt.Fprintf(command.ErrOrStderr(), "\tvia %s (%s)\n", call.Name, formatPosition(call.Position))
			}
		}
		findingCount += len(findings)
	}
	if findingCount > 0 {
		return fmt.Errorf("vet found %d source(s) of nondeterminism; suppress a harmless one with //reprise:ignore REASON%s", findingCount, advice)
	}
	return nil
}

// formatPosition shortens the path of a file below the working directory.
func formatPosition(position token.Position) string {
	directory, _ := os.Getwd() // Without it, Rel fails.
	if relative, err := filepath.Rel(directory, position.Filename); err == nil && filepath.IsLocal(relative) {
		position.Filename = relative
	}
	return position.String()
}
