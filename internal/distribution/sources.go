package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
)

// A version becomes part of file names.
var versionPattern = regexp.MustCompile(`^[0-9A-Za-z][0-9A-Za-z.+_-]{0,63}$`)

// isGitCheckout is false for sources that are merely located inside another repository.
func isGitCheckout() bool {
	_, err := os.Stat(".git")
	return err == nil
}

func selectVersion(requestedVersion string) (string, error) {
	version := requestedVersion
	if version == "" {
		// `go run` compiled this command from the sources that it packs, so it has their version, if any.
		version = buildinfo.GetVersion()
		if isGitCheckout() {
			description, err := readOutput(exec.Command("git", "describe", "--tags", "--match=v[0-9]*", "--always", "--dirty"))
			if err != nil {
				return "", err
			}
			version = strings.TrimSpace(description)
		}
	}
	if !versionPattern.MatchString(version) {
		return "", fmt.Errorf("VERSION is %q, expected a match of %s", version, versionPattern)
	}
	return version, nil
}

// readSources reads the files that git tracks or, without a repository, all that .gitignore does not exclude.
func readSources() (fileTree, error) {
	arguments := []string{"ls-files", "-z"}
	if !isGitCheckout() {
		emptyRepository, err := os.MkdirTemp("", "reprise-git-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(emptyRepository)
		if _, err := readOutput(exec.Command("git", "init", "--bare", emptyRepository)); err != nil {
			return nil, err
		}
		arguments = []string{"--git-dir", emptyRepository, "--work-tree=.", "ls-files", "-z", "--others", "--exclude-per-directory=.gitignore"}
	}
	paths, err := readOutput(exec.Command("git", arguments...))
	if err != nil {
		return nil, err
	}
	sources := fileTree{}
	for path := range strings.SplitSeq(strings.TrimSuffix(paths, "\x00"), "\x00") {
		if err := sources.addFile(path, path); err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// readOutput runs command and returns its standard output.
func readOutput(command *exec.Cmd) (string, error) {
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	return string(output), nil
}
