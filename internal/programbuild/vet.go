package programbuild

import (
	"context"
	"os"
	"slices"

	"golang.org/x/tools/go/packages"

	"github.com/gendry-freight/reprise/analyzer"
)

// Vet returns the nondeterminism of the programs in the packages that pattern matches in directory.
func Vet(ctx context.Context, directory, pattern string) ([]analyzer.Finding, error) {
	return analyzer.CheckPackages(packages.Config{
		Context: ctx, Dir: directory, Env: slices.Concat(os.Environ(), targetEnvironment), BuildFlags: []string{trimPathFlag},
	}, pattern)
}
