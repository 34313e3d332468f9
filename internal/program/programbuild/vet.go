package programbuild

import (
	"context"
	"fmt"
	"os"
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
	return findings, err
}
