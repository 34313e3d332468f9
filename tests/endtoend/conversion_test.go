package endtoend

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// conversionHarness has a cluster that has started on an earlier release. Its nodes start through a symbolic link.
type conversionHarness struct {
	*harness
	programs               *programCluster
	linkPath, previousPath string
}

var bridgeBuilds = map[buildinfo.Bridge]*sync.Once{buildinfo.Bridge4: {}, buildinfo.Bridge5: {}, buildinfo.Bridge6: {}}

func buildBridge(t *testing.T, bridge buildinfo.Bridge) {
	bridgeBuilds[bridge].Do(func() { testkit.RequireNoError(t, previousrelease.BuildBridge(t.Context(), bridge, binaryDirectory)) })
}

type releasePackage struct {
	release            previousrelease.Release
	packagePath, flags string
}

// releaseBuilds has a func() (string, error) for each releasePackage.
var releaseBuilds sync.Map

// buildReleasePackage returns the path of an executable that all tests share.
func buildReleasePackage(t *testing.T, release previousrelease.Release, packagePath string, flags ...string) string {
	build, _ := releaseBuilds.LoadOrStore(releasePackage{release, packagePath, fmt.Sprint(flags)}, sync.OnceValues(func() (string, error) {
		directory, err := os.MkdirTemp(binaryDirectory, "release-")
		if err != nil {
			return "", err
		}
		path := filepath.Join(directory, filepath.Base(packagePath))
		return path, release.Build(context.Background(), path, packagePath, flags...)
	}))
	path, err := build.(func() (string, error))()
	testkit.RequireNoError(t, err)
	return path
}

// startPreviousCluster runs testdata/program on the previous release. The next start of a node uses the present one.
func startPreviousCluster(t *testing.T, config localcluster.Config, program string) conversionHarness {
	return startEarlierCluster(t, previousrelease.Version6, config, program)
}

func startEarlierCluster(t *testing.T, release previousrelease.Release, config localcluster.Config, program string) conversionHarness {
	buildBridge(t, buildinfo.Bridge6)
	h := conversionHarness{linkPath: filepath.Join(t.TempDir(), "reprise"), previousPath: buildReleasePackage(t, release, "cmd/reprise")}
	programPath := buildReleasePackage(t, release, "tests/endtoend/testdata/"+program)
	testkit.RequireNoError(t, os.Symlink(h.previousPath, h.linkPath))
	config.Binary, config.Directory = h.linkPath, t.TempDir()
	h.harness, h.programs = startConfiguredCluster(t, config)
	executable, err := os.ReadFile(programPath)
	h.requireNoError(err)
	_, err = h.client.Deploy(h.ctx, executable)
	h.requireNoError(err)
	h.linkExecutable(getNodeExecutable())
	return h
}

func (h conversionHarness) linkExecutable(path string) {
	h.requireNoError(os.Remove(h.linkPath))
	h.requireNoError(os.Symlink(path, h.linkPath))
}

// restartWithConverterPrefix runs the bridge on every node. setPrefix takes shell text that precedes the command of later converters.
func (h conversionHarness) restartWithConverterPrefix() (setPrefix func(string)) {
	directory := filepath.Dir(h.linkPath)
	prefixPath, successorPath := filepath.Join(directory, "prefix"), filepath.Join(directory, "successor")
	const successorFormat = `#!/bin/sh
executable=%q
[ "$1" = convert-state ] || exec "$executable" "$@"
read -r prefix <%q
eval "$prefix"' "$executable" "$@"'
`
	const launcherFormat = "#!/bin/sh\nexport %s=%q\nexec %q \"$@\"\n"
	h.requireNoError(os.WriteFile(successorPath, fmt.Appendf(nil, successorFormat, filepath.Join(binaryDirectory, "reprise"), prefixPath), 0o700))
	h.requireNoError(os.Remove(h.linkPath))
	h.requireNoError(os.WriteFile(h.linkPath, fmt.Appendf(nil, launcherFormat, buildinfo.BridgeSuccessorVariable, successorPath, filepath.Join(binaryDirectory, buildinfo.Bridge6.Name)), 0o700))
	h.restartAllNodes()
	return func(prefix string) { h.requireNoError(os.WriteFile(prefixPath, []byte(prefix+"\n"), 0o600)) }
}

func (h conversionHarness) restartAllNodes() {
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		h.requireNoError(h.cluster.Kill(id))
	}
	h.requireNoError(h.cluster.Recover())
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
}

// killUpgradeAt kills the command once it has reported step.
func (h conversionHarness) killUpgradeAt(step string) {
	h.Helper()
	command := exec.CommandContext(h.ctx, h.linkPath, "cluster", "upgrade", "--to=7", "--address="+h.cluster.GetClientAddresses()[0])
	source := h.cluster.GetCredentials()
	command.Env = append(os.Environ(), credentials.CAVariable+"="+source.CAFile, credentials.TokenVariable+"="+source.Token)
	progress, err := command.StderrPipe()
	h.requireNoError(err)
	h.requireNoError(command.Start())
	var line string
	for lines := bufio.NewScanner(progress); !strings.Contains(line, step) && lines.Scan(); {
		line = lines.Text()
	}
	_, _ = command.Process.Kill(), command.Wait()
	if !strings.Contains(line, step) {
		h.Fatalf("the upgrade ends with %q, expected the step %q", line, step)
	}
}

// requireNodeRefusal runs executable on the data of a stopped node, and requires that it exits by itself.
func (h conversionHarness) requireNodeRefusal(executable string, id platform.NodeID, expectedText string) {
	h.Helper()
	paths := h.cluster.GetPaths(id)
	command := exec.CommandContext(h.ctx, executable, "node", "--topology", h.cluster.GetTopologyPath(), fmt.Sprint("--group=", id.Group),
		fmt.Sprint("--slot=", id.Slot), "--data-dir", paths.DataDirectory, "--runtime-dir", paths.RuntimeDirectory)
	command.Env = []string{"PATH="}
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expectedText) {
		h.Fatalf("the node ends with %v, expected a refusal with %q:\n%s", err, expectedText, output)
	}
}

func TestConversionUnderLoadSurvivesAbortAndAbsentNodes(t *testing.T) {
	config := startCountedFeed(t).newConfig(2)
	h := startPreviousCluster(t, config, "program")
	load := startContractLoad(h.harness)
	h.requireCommand(false, "runs an earlier release", "cluster", "upgrade", "--to=7")

	absent, erased := platform.NodeID{Group: 1, Slot: 4}, platform.NodeID{Group: 0, Slot: 3}
	h.requireNoError(h.cluster.Kill(absent))
	withoutBridge := filepath.Join(t.TempDir(), "reprise")
	h.requireNoError(os.Link(filepath.Join(binaryDirectory, "reprise"), withoutBridge))
	h.requireNodeRefusal(withoutBridge, absent, "go install "+buildinfo.Bridge6.GetPackagePath())
	for slot := platform.GroupSize - 1; slot >= 0; slot-- {
		for group := range config.GroupCount {
			h.requireNoError(h.cluster.Restart(platform.NodeID{Group: group, Slot: slot}))
		}
		h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
	}
	h.requireNoError(h.cluster.Erase(erased))
	h.requireNoError(h.cluster.Restart(erased))
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))

	h.requireNoError(h.cluster.Kill(absent))
	load.waitForCommits(100)

	h.killUpgradeAt("Converting")
	h.requireCommand(true, "serves format version 6", "cluster", "upgrade", "--abort")
	load.waitForCommits(100)
	h.killUpgradeAt("Converting")
	h.requireNoError(h.cluster.Restart(erased))
	h.requireCommand(true, "Format version 7 is active", "cluster", "upgrade", "--to=7")
	h.requireCommand(false, "is committed", "cluster", "upgrade", "--abort")
	load.waitForCommits(100)

	h.requireNoError(h.cluster.Restart(absent))
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
	h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, absent, true))
	h.programs.settleContracts(load.stopLoad())
	h.requireNoError(h.cluster.Kill(platform.NodeID{}))
	h.requireNodeRefusal(h.previousPath, platform.NodeID{}, platform.ErrUnsupportedFormat.Error())
}

// countLogText sums the occurrences in the logs of all nodes.
func (h conversionHarness) countLogText(text string) (count int) {
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		content, err := os.ReadFile(h.cluster.GetPaths(id).LogFile)
		h.requireNoError(err)
		count += strings.Count(string(content), text)
	}
	return count
}

// runBridge runs a command of reprise-format6 against the cluster.
func (h conversionHarness) runBridge(arguments ...string) {
	h.Helper()
	h.runExecutable(filepath.Join(binaryDirectory, buildinfo.Bridge6.Name), arguments...)
}

func (h conversionHarness) runExecutable(path string, arguments ...string) {
	h.Helper()
	command := exec.CommandContext(h.ctx, path, append(arguments, "--address="+h.cluster.GetClientAddresses()[0])...)
	if output, err := command.CombinedOutput(); err != nil {
		h.Fatalf("%s %q fails with %v:\n%s", filepath.Base(path), arguments, err, output)
	}
}
