package endtoend

import (
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// buildPreviousRelease returns the reprise executable of the previous release, whose highest format version is 2.
func buildPreviousRelease(t *testing.T) string {
	return buildPreviousPackage(t, "cmd/reprise",
		"-ldflags=-s -X github.com/gendry-freight/reprise/internal/buildinfo.releaseVersion=previous")
}

func buildPreviousPackage(t *testing.T, packagePath string, flags ...string) string {
	return buildReleasePackage(t, previousrelease.Version2, packagePath, flags...)
}

func buildReleasePackage(t *testing.T, release previousrelease.Release, packagePath string, flags ...string) string {
	path := filepath.Join(t.TempDir(), filepath.Base(packagePath))
	testkit.RequireNoError(t, release.Build(t.Context(), path, packagePath, flags...))
	return path
}
