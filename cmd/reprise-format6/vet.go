package main

import (
	"fmt"
	"go/token"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/analyzer"
	"github.com/gendry-freight/reprise/internal/program/programbuild"
)

func newVetCommand() *cobra.Command {
	var shouldFix bool
	vet := &cobra.Command{
		Use:   "vet [DIRECTORY[/...]]...",
		Short: "Find nondeterminism in programs",
		Long: `Report the clocks, random sources, I/O, go statements, native select and channel operations,
unsorted map iteration, recover and mutable global variables that programs can reach.

DIRECTORY defaults to the working directory. Its package is checked with everything that it imports,
and DIRECTORY/... includes the packages below. The comment "//reprise:ignore REASON" suppresses its
own line, or the next line if it stands alone.`,
		Example: "  reprise vet ./examples/...",
		RunE: func(command *cobra.Command, paths []string) error {
			if len(paths) == 0 {
				paths = []string{"."}
			}
			return vetPaths(command, paths, shouldFix, "")
		},
	}
	vet.Flags().BoolVar(&shouldFix, "fix", false, "rewrite the source files so that they iterate over maps in sorted order")
	return vet
}

// vetPaths prints the findings, and returns an error that ends with advice if there are any.
func vetPaths(command *cobra.Command, paths []string, shouldFix bool, advice string) error {
	findingCount, fixableCount := 0, 0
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
		findings, err := vetDirectory(command, directory, pattern, shouldFix)
		if err != nil {
			return fmt.Errorf("vet %s: %w", path, err)
		}
		for _, finding := range findings {
			fmt.Fprintf(command.ErrOrStderr(), "%s: %s\n", formatPosition(finding.Position), finding.Message)
			if finding.IsSuggestion {
				continue
			}
			findingCount++
			if len(finding.Fix) > 0 {
				fixableCount++
			}
			for _, call := range finding.Path {
				fmt.Fprintf(command.ErrOrStderr(), "\tvia %s (%s)\n", call.Name, formatPosition(call.Position))
			}
		}
	}
	if fixableCount > 0 {
		advice += fmt.Sprintf("; 'reprise vet --fix' corrects %d", fixableCount)
	}
	if findingCount > 0 {
		return fmt.Errorf("vet found %d source(s) of nondeterminism; suppress a harmless one with //reprise:ignore REASON%s", findingCount, advice)
	}
	return nil
}

// vetDirectory returns the findings, with shouldFix those that remain after their fixes.
func vetDirectory(command *cobra.Command, directory, pattern string, shouldFix bool) ([]analyzer.Finding, error) {
	findings, err := programbuild.Vet(command.Context(), directory, pattern)
	if err != nil || !shouldFix {
		return findings, err
	}
	fixedPaths, err := analyzer.ApplyFixes(findings)
	if err != nil {
		return nil, err
	}
	for _, path := range fixedPaths {
		fmt.Fprintln(command.OutOrStdout(), "Fixed", formatPosition(token.Position{Filename: path}))
	}
	return programbuild.Vet(command.Context(), directory, pattern)
}

// formatPosition shortens the path of a file below the working directory.
func formatPosition(position token.Position) string {
	directory, _ := os.Getwd() // Without it, Rel fails.
	if relative, err := filepath.Rel(directory, position.Filename); err == nil && filepath.IsLocal(relative) {
		position.Filename = relative
	}
	return position.String()
}
