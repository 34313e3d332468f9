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
)

var (
	// bundledSourcePattern selects the sources that accompany the executables.
	bundledSourcePattern = regexp.MustCompile(`^(README\.md$|CHANGELOG\.md$|LICENSE$|docs/|deploy/|examples/|proto/reprise/v1/)`)
	licenseFilePattern   = regexp.MustCompile(`(?i)^(licen[cs]e|copying|notice)`)
	commandNames         = []string{"reprise", "freight"}
)

// buildEnvironment overrides the user's settings that would change the executables.
var buildEnvironment = []string{"CGO_ENABLED=0", "GOOS=linux", "GOAMD64=v1", "GOARM64=v8.0", "GOWORK=off", "GOFLAGS=-trimpath -buildvcs=false"}

// buildBinaryTree compiles buildDirectory, which holds sources, and returns the content of a binary archive.
func buildBinaryTree(sources fileTree, buildDirectory, architecture string) (fileTree, error) {
	runGo := func(arguments ...string) (string, error) {
		command := exec.Command("go", arguments...)
		command.Dir = buildDirectory
		command.Env = slices.Concat(command.Environ(), buildEnvironment, []string{"GOARCH=" + architecture})
		return readOutput(command)
	}
	tree := fileTree{}
	for sourcePath, source := range sources {
		if bundledSourcePattern.MatchString(sourcePath) {
			tree[sourcePath] = source
		}
	}

	// Stack traces and profiles need no symbol table (-s).
	if _, err := runGo("build", "-ldflags=-s", "-o", "bin/", "./cmd/..."); err != nil {
		return nil, err
	}
	for _, name := range commandNames {
		if err := tree.addFile("bin/"+name, filepath.Join(buildDirectory, "bin", name)); err != nil {
			return nil, err
		}
	}

	modules, err := runGo("list", "-deps", "-f", "{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}", "./cmd/...")
	if err != nil {
		return nil, err
	}
	for _, line := range slices.Compact(slices.Sorted(strings.Lines(modules))) {
		modulePath, moduleDirectory, _ := strings.Cut(strings.TrimSpace(line), " ")
		if err := addLicenses(tree, modulePath, moduleDirectory); err != nil {
			return nil, fmt.Errorf("licenses of module %s: %w", modulePath, err)
		}
	}
	return tree, nil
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
