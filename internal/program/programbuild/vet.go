package programbuild

import (
	"context"
	"fmt"
	"go/version"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/tools/go/packages"

	"github.com/gendry-freight/reprise/analyzer"
)

// Vet returns the nondeterminism of the programs in the packages that pattern matches in directory.
func Vet(ctx context.Context, directory, pattern string) ([]analyzer.Finding, error) {
	findings, err := analyzer.CheckPackages(packages.Config{
		Context: ctx, Dir: directory, Env: slices.Concat(os.Environ(), targetEnvironment), BuildFlags: []string{trimPathFlag},
	}, pattern)
	if err != nil && strings.Contains(err.Error(), "missing go.sum entry") {
		// The go command reports each missing module, and advises fetching internal packages of the SDK.
		firstLine, _, _ := strings.Cut(err.Error(), "\n")
		return nil, fmt.Errorf("%s; run 'go mod tidy' in the program's module", strings.TrimSuffix(firstLine, "; to add:"))
	}
	if err != nil {
		command := exec.CommandContext(ctx, "go", "env", "GOVERSION")
		command.Dir = directory
		// Without an answer, the error of the loader stands alone.
		toolchainVersion, _ := command.Output()
		err = explainNewerToolchain(err, strings.TrimSpace(string(toolchainVersion)), runtime.Version())
	}
	return findings, err
}

// explainNewerToolchain adds the remedy to err if the go command has a later language version than the type checker in
// this executable, which then cannot read every package that the command compiles.
func explainNewerToolchain(err error, toolchainVersion, ownVersion string) error {
	if !version.IsValid(ownVersion) || version.Compare(version.Lang(toolchainVersion), version.Lang(ownVersion)) <= 0 {
		return err
	}
	return fmt.Errorf("%w\nthe go command is %s, but reprise was built with %s; set GOTOOLCHAIN=%[3]s, or install reprise with %[2]s",
		err, toolchainVersion, ownVersion)
}
