package main

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
)

// getBridgeSourcePath returns the file of a source archive that has the sources of bridge.
func getBridgeSourcePath(bridge buildinfo.Bridge) string { return bridge.Name + "-source.tar" }

// readBridgeSource returns a tar archive of the files from which bridge is built.
func readBridgeSource(bridge buildinfo.Bridge) (string, error) {
	if archive, err := os.ReadFile(getBridgeSourcePath(bridge)); !errors.Is(err, fs.ErrNotExist) {
		return string(archive), err
	}
	archive, err := readOutput(exec.Command("git", "-c", "tar.umask=022", "-c", "core.autocrlf=false", "archive", "--format=tar",
		bridge.Commit, "--", ".", ":!*_test.go", ":!*/testdata/*", ":!tests", ":!docs", ":!journal", ":!examples"))
	if err != nil {
		return "", fmt.Errorf("%w\nThe bridge needs a source archive or the git history; in a shallow clone, run git fetch --unshallow", err)
	}
	return archive, nil
}

// extractBridgeSource fills directory from the result of readBridgeSource.
func extractBridgeSource(source, directory string) error {
	tree, archive := fileTree{}, tar.NewReader(strings.NewReader(source))
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return tree.writeDirectory(directory)
		} else if err != nil {
			return err
		}
		content, err := io.ReadAll(archive)
		if err != nil {
			return err
		}
		if header.Typeflag == tar.TypeReg && filepath.IsLocal(header.Name) {
			tree[header.Name] = file{content: content}
		}
	}
}

// buildBridges compiles the bridges for this machine into outputDirectory.
func buildBridges(outputDirectory string) error {
	var builds errgroup.Group
	for _, bridge := range buildinfo.Bridges {
		builds.Go(func() error { return buildBridge(bridge, outputDirectory) })
	}
	return builds.Wait()
}

func buildBridge(bridge buildinfo.Bridge, outputDirectory string) error {
	outputPath, err := filepath.Abs(filepath.Join(outputDirectory, bridge.Name))
	if err != nil {
		return err
	}
	source, err := readBridgeSource(bridge)
	if err != nil {
		return err
	}
	// With -trimpath, the build cache does not depend on the directory.
	command := exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-o", outputPath, bridge.GetPackagePath())
	command.Dir, err = os.MkdirTemp("", "reprise-bridge-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(command.Dir)
	if err := extractBridgeSource(source, command.Dir); err != nil {
		return err
	}
	_, err = readOutput(command)
	return err
}
