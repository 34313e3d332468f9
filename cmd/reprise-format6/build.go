package main

import (
	"crypto/sha256"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/program/programbuild"
)

const skipVetFlag = "skip-vet"

func newBuildCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "build DIRECTORY --output FILE",
		Short: "Build the executable that deploy would upload",
		Long: `Vet and build a Go main package exactly as deploy does, and print the SHA-256 of the executable.
Keep the file of each release: verify needs it.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			executable, err := loadProgram(command, arguments[0])
			if err != nil {
				return err
			}
			if err := os.WriteFile(outputPath, executable, 0o755); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%x\n", sha256.Sum256(executable))
			return nil
		},
	}
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write the executable to `FILE`")
	_ = command.MarkFlagRequired("output") // It fails only for an unknown flag.
	registerVetFlag(command)
	return command
}

// registerVetFlag prepares a command for loadProgram.
func registerVetFlag(command *cobra.Command) {
	command.Flags().Bool(skipVetFlag, false, "build a directory even if 'reprise vet' finds nondeterminism")
}

// loadProgram reads an executable, or builds and vets a directory. Building first leaves compile errors
// to the compiler, and fills the build cache that vet reads.
func loadProgram(command *cobra.Command, path string) ([]byte, error) {
	fmt.Fprintf(command.ErrOrStderr(), "Preparing %q...\n", path)
	executable, err := programbuild.Load(command.Context(), path)
	if err != nil {
		return nil, err
	}
	skipsVet, _ := command.Flags().GetBool(skipVetFlag) // A command without the flag always vets.
	if info, err := os.Stat(path); err != nil || !info.IsDir() || skipsVet {
		return executable, err
	}
	if err := vetPaths(command, []string{path}, false, ", or pass --"+skipVetFlag); err != nil {
		return nil, err
	}
	return executable, nil
}
