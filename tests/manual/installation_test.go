//go:build release

package manual

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const installationPage = "installation.md"

// requireWorkingInstallation moves to an empty directory, and runs the version commands and the demo there.
func (s *shell) requireWorkingInstallation() {
	s.t.Helper()
	s.runScript("cd '" + s.t.TempDir() + "'")
	for _, name := range []string{"reprise", "freight"} {
		for _, argument := range []string{"version", "--version"} {
			s.runScript(name + " " + argument + "\n# " + name + " version " + releaseVersion + " go... linux/" + runtime.GOARCH)
		}
	}
	for _, bridge := range buildinfo.Bridges {
		s.runScript(bridge.Name + " export-backup --help\n# Write the state of each group")
	}
	// The demo exits with 0 only if its check passes.
	s.runSections(installationPage, "Checking the installation")
}

func TestInstallationFromGitRunsTheDemoAndTheTutorial(t *testing.T) {
	skipWithoutCommands(t, "git", "curl")
	s := startShell(t, t.TempDir(), append(getPrivateModuleEnvironment(t), "REPOSITORY=file://"+createRepository(t),
		"FORMAT4_COMMIT="+buildinfo.Bridge4.Commit, "FORMAT5_COMMIT="+buildinfo.Bridge5.Commit, "FORMAT6_COMMIT="+buildinfo.Bridge6.Commit)...)
	s.runSections(installationPage, "From a git repository")
	s.requireWorkingInstallation()

	s.runSections(installationPage, "Writing programs")
	s.followTutorial()
	s.runScript("go version -m rental-v1\n# dep...github.com/gendry-freight/reprise..." + releaseVersion + "...h1:")
}

func TestReleaseArchives(t *testing.T) {
	skipWithoutCommands(t, "git", "make")
	repository := createRepository(t)
	releaseDirectory := filepath.Join(repository, "dist")
	builder := startShell(t, repository)
	builder.runScript("echo secret >untracked.key")
	builder.runSections(installationPage, "Building a release")
	builder.runScript("make dist VERSION=../v1 || true\n# VERSION is \"../v1\", expected")

	t.Run("BinaryWithoutGo", func(t *testing.T) {
		toolDirectory := t.TempDir()
		for _, name := range []string{"sha256sum", "tar", "gzip"} {
			path, err := exec.LookPath(name)
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, os.Symlink(path, filepath.Join(toolDirectory, name)))
		}
		s := startShell(t, releaseDirectory, "PATH="+toolDirectory, "ARCHITECTURE="+runtime.GOARCH)
		s.runSections(installationPage, "From a binary archive")
		s.requireWorkingInstallation()
	})

	t.Run("BinariesAreStaticAndHaveTheManual", func(t *testing.T) {
		for architecture, expectedMachine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
			directory := t.TempDir()
			s := startShell(t, releaseDirectory, "ARCHITECTURE="+architecture, "TARGET="+directory)
			s.runScript(`
				tar -xzf "reprise-$VERSION-linux-$ARCHITECTURE.tar.gz" --strip-components=1 -C "$TARGET"
				for path in LICENSE docs deploy; do
					if [ -e "../$path" ]; then diff -r "../$path" "$TARGET/$path"; fi
				done
				test -s "$TARGET/licenses/go.etcd.io/raft/v3/LICENSE"`)
			for _, name := range []string{"reprise", "freight", buildinfo.Bridge4.Name, buildinfo.Bridge5.Name, buildinfo.Bridge6.Name} {
				executable, err := elf.Open(filepath.Join(directory, "bin", name))
				testkit.RequireNoError(t, err)
				if interpreter := executable.Section(".interp"); executable.Machine != expectedMachine || interpreter != nil {
					t.Errorf("%s is for %v with the interpreter section %v, expected %v and none", name, executable.Machine, interpreter, expectedMachine)
				}
				executable.Close()
			}
		}
	})

	t.Run("Source", func(t *testing.T) {
		s := startShell(t, releaseDirectory)
		if paths := s.runScript(`tar -tzf "reprise-$VERSION-source.tar.gz"`); strings.Contains(paths, "untracked.key") {
			t.Error("the source archive has a file that git does not track")
		}
		s.runSections(installationPage, "From a source archive")
		s.requireWorkingInstallation()
	})

	t.Run("SourceReproducesTheRelease", func(t *testing.T) {
		startShell(t, t.TempDir(), "RELEASE="+releaseDirectory).runScript(`
			umask 077
			tar -xzf "$RELEASE/reprise-$VERSION-source.tar.gz" --strip-components=1 --no-same-permissions --touch
			mkdir bin
			echo ignored >bin/earlier-build
			VERSION=unrelated TZ=Asia/Tokyo GOAMD64=v2 GOFLAGS=-tags=unrelated make dist
			diff "$RELEASE/SHA256SUMS" dist/SHA256SUMS`)
	})
}
