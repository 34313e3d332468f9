// Package buildinfo identifies the build of the running executable.
package buildinfo

import (
	"runtime/debug"
)

// DevelopmentVersion is the version of an executable whose build recorded none.
const DevelopmentVersion = "devel"

// releaseVersion is set by the linker in `make dist`.
var releaseVersion string

// GetVersion returns the version that `make dist` assigned, or else the module version that the go command
// recorded (a tag or a pseudo-version), or else DevelopmentVersion. It is for display, not for compatibility checks.
func GetVersion() string {
	if releaseVersion != "" {
		return releaseVersion
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return DevelopmentVersion
}
