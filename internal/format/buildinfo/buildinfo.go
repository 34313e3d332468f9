// Package buildinfo identifies the build of the running executable.
package buildinfo

import (
	_ "embed"
	"runtime/debug"
	"strings"
)

// DevelopmentVersion is the version of an executable whose build recorded none.
const DevelopmentVersion = "devel"

// ReleaseVersionPath is the file, relative to the module's root, that holds the version in a source archive.
// It is empty in the repository. Unlike a linker flag, it also takes effect in a user's `go install`.
const ReleaseVersionPath = "internal/format/buildinfo/release_version.txt"

//go:embed release_version.txt
var releaseVersion string

// GetVersion returns the version that `make dist` assigned, or else the module version that the go command
// recorded (a tag or a pseudo-version), or else DevelopmentVersion. It is for display, not for compatibility checks.
func GetVersion() string {
	if version := strings.TrimSpace(releaseVersion); version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return DevelopmentVersion
}
