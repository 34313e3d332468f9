// Package previousrelease builds executables from the source of previous releases, for tests of upgrades. It
// requires git and a clone that contains their commits.
package previousrelease

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/testing/testbuild"
)

// Release is the commit of a release.
type Release string

const (
	// Version2 has format version 2 and worker protocol 1.
	Version2 Release = "12928a92a8deb8c8d25965e0b4ad583d2e638a58"
	// Version3 has format version 3 and worker protocol 2.
	Version3 Release = "cfa96f1cb6f51083d97b7acba85f00278dd1c4f8"
	// Version4 has format version 4 and worker protocol 2.
	Version4 Release = "28262a5a8eb7e50318f566c53d5591f9dfb57579"
	// Version5 has format version 5.
	Version5 Release = "6d1d674439e0f255194ba5d675f40f80453d6849"
	// Version6 has format version 6.
	Version6 Release = "bb8b64f47c849ea418a750e86bf9c89d9852280c"
)

// Build writes the executable of a main package to outputPath. packagePath is relative to the repository's root, such
// as "cmd/reprise". A package that the release lacks is taken from the working tree, and linked with the release's
// packages. flags are passed to go build.
func (r Release) Build(ctx context.Context, outputPath, packagePath string, flags ...string) error {
	sourceDirectory, err := os.MkdirTemp("", "reprise-previous-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(sourceDirectory)
	if err := r.extractSource(ctx, sourceDirectory, packagePath); err != nil {
		return err
	}
	// With -trimpath, the build cache does not depend on sourceDirectory.
	return testbuild.Build(ctx, sourceDirectory, outputPath, "./"+packagePath, append([]string{"-trimpath"}, flags...)...)
}

// BuildBridge writes bridge to directory, where a reprise executable of that directory finds it.
func BuildBridge(ctx context.Context, bridge buildinfo.Bridge, directory string, flags ...string) error {
	return Release(bridge.Commit).Build(ctx, filepath.Join(directory, bridge.Name), "cmd/"+bridge.Name, flags...)
}

// RunTests extracts the release into the empty sourceDirectory, and returns the verbose output of the tests that match pattern.
func (r Release) RunTests(ctx context.Context, sourceDirectory, pattern string, packagePaths ...string) ([]byte, error) {
	if err := r.extractSource(ctx, sourceDirectory, "."); err != nil {
		return nil, err
	}
	gitDirectory, err := runCommand(ctx, "", "git", "rev-parse", "--absolute-git-dir")
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "go", append([]string{"test", "-trimpath", "-vet=off", "-buildvcs=false", "-p=1", "-timeout=0", "-v", "-run", pattern}, packagePaths...)...)
	command.Dir = sourceDirectory
	// Those tests build earlier releases too.
	command.Env = append(os.Environ(), "GIT_DIR="+string(bytes.TrimSpace(gitDirectory)), "GIT_WORK_TREE="+sourceDirectory)
	return command.CombinedOutput()
}

func (r Release) extractSource(ctx context.Context, sourceDirectory, packagePath string) error {
	output, err := runCommand(ctx, "", "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	rootDirectory := string(bytes.TrimSpace(output))
	output, err = runCommand(ctx, rootDirectory, "git", "archive", "--format=zip", "-0", string(r))
	if err != nil {
		return fmt.Errorf("%w; a shallow clone needs git fetch --unshallow", err)
	}
	archive, err := zip.NewReader(bytes.NewReader(output), int64(len(output)))
	if err != nil {
		return err
	}
	if err := os.CopyFS(sourceDirectory, archive); err != nil {
		return err
	}
	packageDirectory := filepath.Join(sourceDirectory, packagePath)
	if _, err := os.Stat(packageDirectory); err == nil {
		return nil
	}
	return os.CopyFS(packageDirectory, os.DirFS(filepath.Join(rootDirectory, packagePath)))
}

func runCommand(ctx context.Context, directory, name string, arguments ...string) ([]byte, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, name, arguments...)
	command.Dir, command.Stderr = directory, &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %q: %w: %s", name, arguments, err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	return output, nil
}
