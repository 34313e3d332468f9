package compatibility

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	testTimeout  = 3 * time.Minute
	pollInterval = 20 * time.Millisecond
	// The endpoint's price changes after a fixture is written, so a reply that is fetched again changes a balance.
	priceAtWriting, priceAtOpening = 150, 170
	// nodeLinkName is the symbolic link through which the nodes start.
	nodeLinkName = "node"
	// workerName is the file that a launcher looks for.
	workerName      = "compatibility-worker"
	workerPackage   = "tests/compatibility/testdata/program"
	wallClockOffset = "github.com/gendry-freight/reprise/internal/platform/eventloop.wallClockOffsetText"
)

// earlierReleases is indexed by format version. The build tag release adds those before the previous one.
var earlierReleases = map[uint32]previousrelease.Release{6: previousrelease.Version6}

// launcherFormat is the deployed executable. It keeps a Go executable of several megabytes out of each data
// directory and backup: it runs the worker in the nearest parent directory, which the test builds from the source.
const launcherFormat = `#!/bin/sh
%s
directory=$0
while [ -n "$directory" ] && [ ! -x "$directory/` + workerName + `" ]; do directory=${directory%%/*}; done
exec "$directory/` + workerName + `" "$@"
`

// newLauncher returns an executable whose SHA-256 depends on firstLine, a shell command or comment.
func newLauncher(firstLine string) []byte { return fmt.Appendf(nil, launcherFormat, firstLine) }

// endpointKey signs the replies of the mock endpoint. It is for tests only.
var endpointKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func getEndpointPublicKey() string {
	return base64.StdEncoding.EncodeToString(endpointKey.Public().(ed25519.PublicKey))
}

func writeSignedReply(writer http.ResponseWriter, request *http.Request, body, reply []byte) {
	signature := ed25519.Sign(endpointKey, signing.AppendSignedMessage(nil, request.Header.Get(signing.IdempotencyKeyHeader), body, reply))
	writer.Header().Set(signing.SignatureHeader, base64.StdEncoding.EncodeToString(signature))
	_, _ = writer.Write(reply)
}

// workspace is a temporary directory with the executables of this source tree.
type workspace struct {
	*testing.T
	ctx       context.Context
	directory string
	// formatVersion is that of the fixture in directory, if there is one.
	formatVersion uint32
}

// newWorkspace builds the worker of the release with formatVersion.
func newWorkspace(t *testing.T, directory string, formatVersion uint32) *workspace {
	w := &workspace{directory: directory, formatVersion: formatVersion}
	buildWorker := buildPresent
	if release, isEarlier := earlierReleases[formatVersion]; isEarlier {
		buildWorker = release.Build
	}
	testkit.RequireNoError(t, buildWorker(t.Context(), w.getPath(workerName), workerPackage, "-trimpath"))
	return w.bindTest(t)
}

// listBridges returns those that the data of formatVersion passes through.
func listBridges(formatVersion uint32) []buildinfo.Bridge {
	switch formatVersion {
	case formatversion.Latest:
		return nil
	case 6:
		return []buildinfo.Bridge{buildinfo.Bridge6}
	case 5:
		return []buildinfo.Bridge{buildinfo.Bridge5, buildinfo.Bridge6}
	default:
		return []buildinfo.Bridge{buildinfo.Bridge4, buildinfo.Bridge6}
	}
}

// buildReprise builds a reprise executable, and the bridges for w.formatVersion, or for all earlierReleases if that is zero.
// Their replicas add clockOffset to the date.
func (w *workspace) buildReprise(clockOffset time.Duration) {
	linkerFlags := fmt.Sprintf("-ldflags=-s -X %s=%v", wallClockOffset, clockOffset)
	var builds errgroup.Group
	builds.Go(func() error { return buildPresent(w.Context(), w.getPath("reprise"), "cmd/reprise", linkerFlags) })
	bridges := listBridges(w.formatVersion)
	if w.formatVersion == 0 {
		bridges = nil
		for formatVersion := range earlierReleases {
			bridges = append(bridges, listBridges(formatVersion)...)
		}
	}
	for _, bridge := range buildinfo.Bridges {
		if slices.Contains(bridges, bridge) {
			builds.Go(func() error { return previousrelease.BuildBridge(w.Context(), bridge, w.directory, linkerFlags) })
		}
	}
	w.requireNoError(builds.Wait())
}

// buildPresent is previousrelease.Release.Build for this source tree.
func buildPresent(ctx context.Context, outputPath, packagePath string, flags ...string) error {
	arguments := append([]string{"build", "-buildvcs=false", "-o", outputPath}, flags...)
	output, err := exec.CommandContext(ctx, "go", append(arguments, "../../"+packagePath)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("go build %s: %w\n%s", packagePath, err, output)
	}
	return nil
}

// bindTest returns the same directory for a subtest, with a timeout of its own.
func (w *workspace) bindTest(t *testing.T) *workspace {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return &workspace{T: t, ctx: ctx, directory: w.directory, formatVersion: w.formatVersion}
}

func (w *workspace) getPath(names ...string) string {
	return filepath.Join(append([]string{w.directory}, names...)...)
}

func (w *workspace) requireNoError(err error) {
	w.Helper()
	testkit.RequireNoError(w.T, err)
}

func (w *workspace) readFile(names ...string) []byte {
	w.Helper()
	content, err := os.ReadFile(w.getPath(names...))
	w.requireNoError(err)
	return content
}

// newCommand returns a reprise command without PATH, whose paths are relative to the workspace.
func (w *workspace) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(w.ctx, w.getPath("reprise"), arguments...)
	command.Dir, command.Env = w.directory, []string{"TMPDIR=" + w.directory}
	return command
}

// runReprise requires that a command succeeds.
func (w *workspace) runReprise(arguments ...string) {
	w.Helper()
	if output, err := w.newCommand(arguments...).CombinedOutput(); err != nil {
		w.Fatalf("reprise %q: %v\n%s", arguments, err, output)
	}
}

// pollUntilNoError fails the test with the last error of check at the timeout.
func (w *workspace) pollUntilNoError(check func() error) {
	w.Helper()
	for err := check(); err != nil; {
		time.Sleep(pollInterval)
		nextErr := check()
		if w.ctx.Err() != nil {
			w.Fatalf("timeout: %v", err)
		}
		err = nextErr
	}
}

// runningCluster is a cluster of node processes.
type runningCluster struct {
	*workspace
	nodes  *localcluster.Cluster
	client *client.Client
}

// startCluster starts the cluster in a directory of the workspace, or a new one. It replaces the addresses and the
// endpoint of a stored topology before a node starts.
func (w *workspace) startCluster(directory string, price int, keyRetention time.Duration) *runningCluster {
	w.Helper()
	endpoint := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The node refuses the signature over an incomplete body.
		writeSignedReply(writer, request, body, fmt.Appendf(nil, `{"price":%d}`, price))
	}))
	w.Cleanup(endpoint.Close)
	return w.startNodes(localcluster.Config{
		Binary: w.getPath("reprise"), Directory: w.getPath(directory), GroupCount: groupCount,
		Endpoints: map[string]topology.Endpoint{"prices": {
			URL: endpoint.URL, Idempotent: true, ReadOnly: new(true), PublicKeys: []string{getEndpointPublicKey()}, KeyRetention: topology.Duration(keyRetention),
		}},
		Settings: topology.Settings{Retention: topology.Duration(limits.MaxDuration), SnapshotLogBytes: snapshotLogBytes},
	})
}

func (w *workspace) startNodes(config localcluster.Config) *runningCluster {
	w.Helper()
	nodes, err := localcluster.Start(w.ctx, config)
	w.requireNoError(err)
	w.Cleanup(func() {
		for _, exit := range nodes.GetUnexpectedExits() {
			w.Error(exit)
		}
		nodes.Stop()
	})
	connected, err := client.New(w.ctx, nodes.GetClientAddresses())
	w.requireNoError(err)
	w.Cleanup(func() { _ = connected.Close() })
	return &runningCluster{w, nodes, connected}
}

func (c *runningCluster) deployBuild(build string) {
	c.Helper()
	_, err := c.client.Deploy(c.ctx, c.readFile(build))
	c.requireNoError(err)
}
