package manual

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	checkoutDirectory = "../.."
	// releaseVersion is the tag in the repository that createRepository makes.
	releaseVersion = "v0.9.0-test"
)

func skipWithoutCommands(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skip(err)
		}
	}
}

// getBaseEnvironment keeps a shell away from the user's git configuration, GOBIN and clusters, and git away from the network.
func getBaseEnvironment(t *testing.T) []string {
	inherited := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "GIT_") || strings.HasPrefix(entry, "REPRISE_") || strings.HasPrefix(entry, "MAKE")
	})
	binaryDirectory := t.TempDir()
	return append(inherited,
		"GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1", "GIT_ALLOW_PROTOCOL=file",
		"GOBIN="+binaryDirectory, "PATH="+binaryDirectory+":"+os.Getenv("PATH"), "TMPDIR="+t.TempDir(), "GOWORK=off", "VERSION="+releaseVersion,
		// With the flags of `make dist` and `reprise deploy`, builds in different directories share the build cache.
		"CGO_ENABLED=0", "GOFLAGS=-trimpath -modcacherw",
	)
}

// createRepository commits the files of the checkout, which need not be a repository, to a new one with the tag
// releaseVersion. It returns the path of the new repository's work tree.
func createRepository(t *testing.T) string {
	source, err := filepath.Abs(checkoutDirectory)
	testkit.RequireNoError(t, err)
	directory := t.TempDir()
	startShell(t, directory, "SOURCE="+source).runScript(`
		git init --quiet --initial-branch=main
		git --work-tree="$SOURCE" add --all
		git -c user.name=Test -c user.email=test@example.com commit --quiet --message=Release
		git tag "$VERSION"
		git reset --quiet --hard
		git fetch --quiet "$SOURCE" ` + buildinfo.Bridge4.Commit + `:refs/heads/bridge4 ` + buildinfo.Bridge5.Commit + `:refs/heads/bridge5 ` +
		buildinfo.Bridge6.Commit + `:refs/heads/bridge6`)
	return directory
}

// getPrivateModuleEnvironment selects an empty module cache, so that releaseVersion never enters the user's. The
// user's cache is only read, as the first proxy.
func getPrivateModuleEnvironment(t *testing.T) []string {
	output, err := exec.Command("go", "env", "GOMODCACHE", "GOPROXY").Output()
	testkit.RequireNoError(t, err)
	moduleCache, proxies, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	return []string{"GOMODCACHE=" + t.TempDir(), "GOPROXY=file://" + moduleCache + "/cache/download," + proxies, "GOSUMDB=off"}
}
