// Command distribution builds the release archives of the module in the working directory. `make dist` runs it, and
// docs/installation.md describes the archives. Their bytes depend only on the sources, the version and the Go toolchain.
package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
)

const (
	outputDirectory  = "dist"
	checksumFileName = "SHA256SUMS"
)

var architectures = []string{"amd64", "arm64"}

func main() {
	version := flag.String("version", "", "the version of the release (default: that of the source archive, or else from git describe)")
	bridgeDirectory := flag.String("bridge", "", "only build the bridges for this machine, into this directory")
	flag.Parse()
	var err error
	if *bridgeDirectory != "" {
		err = buildBridges(*bridgeDirectory)
	} else {
		err = buildRelease(*version)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "distribution:", err)
		os.Exit(1)
	}
}

// buildRelease replaces outputDirectory once everything is compiled.
func buildRelease(requestedVersion string) error {
	version, err := selectVersion(requestedVersion)
	if err != nil {
		return err
	}
	sources, err := readSources()
	if err != nil {
		return err
	}
	sources[buildinfo.ReleaseVersionPath] = file{content: []byte(version + "\n")}

	// Compiling a copy of the archived files shows that the source archive is complete.
	buildDirectory, err := os.MkdirTemp("", "reprise-dist-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory)
	for _, bridge := range buildinfo.Bridges {
		source, err := readBridgeSource(bridge)
		if err == nil {
			err = extractBridgeSource(source, filepath.Join(buildDirectory, bridge.Name))
		}
		if err != nil {
			return err
		}
		sources[getBridgeSourcePath(bridge)] = file{content: []byte(source)}
	}
	if err := sources.writeDirectory(buildDirectory); err != nil {
		return err
	}
	names, trees := []string{"reprise-" + version + "-source"}, []fileTree{sources}
	for _, architecture := range architectures {
		fmt.Fprintf(os.Stderr, "Compiling %s for linux/%s...\n", version, architecture)
		tree, err := buildBinaryTree(sources, buildDirectory, architecture)
		if err != nil {
			return err
		}
		names, trees = append(names, "reprise-"+version+"-linux-"+architecture), append(trees, tree)
	}

	if err := os.RemoveAll(outputDirectory); err != nil {
		return err
	}
	if err := os.Mkdir(outputDirectory, directoryMode); err != nil {
		return err
	}
	var checksums strings.Builder
	for i, name := range names {
		fileName := name + ".tar.gz"
		checksum, err := trees[i].writeArchive(filepath.Join(outputDirectory, fileName), name)
		if err != nil {
			return err
		}
		fmt.Fprintf(&checksums, "%x  %s\n", checksum, fileName)
	}
	fmt.Print(checksums.String())
	return os.WriteFile(filepath.Join(outputDirectory, checksumFileName), []byte(checksums.String()), regularMode)
}
