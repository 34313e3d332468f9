// Package formatversion lists the versions of the replicated format: log entries, the behavior of Apply,
// snapshots and the messages between groups.
//
// A group's active version is replicated state. Under each supported version, an executable must write the same
// bytes and compute the same state hash as every other executable that supports it. A change to any of these
// therefore gets a new constant here, and is guarded by engine.State.GetFormatVersion.
package formatversion

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
)

// The format versions. docs/upgrade.md describes each.
const (
	// Min is the lowest version that this source tree reads, and the version of the first release. No group serves
	// under it: package version2 replays its log, and the state is then converted.
	Min = 2
	// MinActive is the lowest version that package engine implements.
	MinActive = 3
	// Version4 corrects what Apply does under version 3.
	Version4 = 4
	// Latest is the highest version that this source tree implements.
	Latest = Version4
	// BridgeOffset is added to the version of an entry with an upgrade command, so that earlier releases refuse it.
	BridgeOffset = 40
)

// limit, if the linker sets it, is the highest version that the executable supports. Tests of the rolling upgrade
// set it to Latest+1, which behaves like Latest.
var limit string

var maxVersion = parseLimit()

func parseLimit() uint32 {
	if limit == "" {
		return Latest
	}
	version, err := strconv.ParseUint(limit, 10, 32)
	if err != nil || version <= Min {
		panic(fmt.Sprintf("formatversion: the linker has set limit to %q, expected a version above %d", limit, Min))
	}
	return uint32(version)
}

// GetMax returns the highest version that the running executable supports.
func GetMax() uint32 { return maxVersion }

// ErrUnsupportedFormat is matched by errors that mean that the running executable cannot use intact data.
var ErrUnsupportedFormat = errors.New("stored data cannot be used by this node")

// CheckSupported returns an error that matches ErrUnsupportedFormat unless the running executable supports version.
func CheckSupported(version uint32) error {
	if version >= Min && version <= maxVersion {
		return nil
	}
	return fmt.Errorf("%w: it has format version %d, but release %s supports %d to %d; "+
		"the data is intact, so use a release that supports version %d",
		ErrUnsupportedFormat, version, buildinfo.GetVersion(), Min, maxVersion, version)
}
