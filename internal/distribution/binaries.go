package main

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
)

var (
	// bundledSourcePattern selects the sources that accompany the executables.
	bundledSourcePattern = regexp.MustCompile(`^(README\.md$|CHANGELOG\.md$|LICENSE$|docs/|deploy/|examples/|proto/reprise/v1/)`)
	licenseFilePattern   = regexp.MustCompile(`(?i)^(licen[cs]e|copying|notice)`)
)

// buildEnvironment overrides the user's settings that would change the executables.
var buildEnvironment = []string{"CGO_ENABLED=0", "GOOS=linux", "GOAMD64=v1", "GOARM64=v8.0", "GOWORK=off", "GOFLAGS=-trimpath -buildvcs=false"}

// buildBinaryTree compiles buildDirectory, which holds sources and a subdirectory for each bridge. It returns the content of a binary archive.
func buildBinaryTree(sources fileTree, buildDirectory, architecture string) (fileTree, error) {
	tree := fileTree{}
	for sourcePath, source := range sources {
		if bundledSourcePattern.MatchString(sourcePath) {
			tree[sourcePath] = source
		}
	}
	if err := addCommands(tree, buildDirectory, architecture, "./cmd/reprise", "./cmd/freight"); err != nil {
		return nil, err
	}
	for _, bridge := range buildinfo.Bridges {
		if err := addCommands(tree, filepath.Join(buildDirectory, bridge.Name), architecture, bridge.GetPackagePath()); err != nil {
			return nil, err
		}
	}
	return tree, nil
}

// addCommands adds the executables of packages in buildDirectory, and the licenses of the modules that they link.
func addCommands(tree fileTree, buildDirectory, architecture string, packages ...string) error {
	runGo := func(arguments ...string) (string, error) {
		command := exec.Command("go", append(arguments, packages...)...)
		command.Dir = buildDirectory
		command.Env = slices.Concat(command.Environ(), buildEnvironment, []string{"GOARCH=" + architecture})
		return readOutput(command)
	}

	// Stack traces and profiles need no symbol table (-s).
	if _, err := runGo("build", "-ldflags=-s", "-o", "bin/"); err != nil {
		return err
	}
	for _, packagePath := range packages {
		executablePath := "bin/" + path.Base(packagePath)
		if err := tree.addFile(executablePath, filepath.Join(buildDirectory, executablePath)); err != nil {
			return err
		}
	}

	modules, err := runGo("list", "-deps", "-f", "{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}")
	if err != nil {
		return err
	}
	for _, line := range slices.Compact(slices.Sorted(strings.Lines(modules))) {
		modulePath, moduleDirectory, _ := strings.Cut(strings.TrimSpace(line), " ")
		if err := addLicenses(tree, modulePath, moduleDirectory); err != nil {
			return fmt.Errorf("licenses of module %s: %w", modulePath, err)
		}
	}
	return nil
}

func addLicenses(tree fileTree, modulePath, moduleDirectory string) error {
	entries, err := os.ReadDir(moduleDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Type().IsRegular() && licenseFilePattern.MatchString(entry.Name()) {
			if err := tree.addFile(path.Join("licenses", modulePath, entry.Name()), filepath.Join(moduleDirectory, entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}
