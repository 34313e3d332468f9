package formatversion

import (
	"errors"
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
)

const (
	// Latest is the version that this source tree implements.
	Latest = 7
	// Previous is the only version that it converts.
	Previous = Latest - 1
)

// ErrUnsupportedFormat is matched by errors that mean that the running executable cannot use intact data.
var ErrUnsupportedFormat = errors.New("stored data cannot be used by this node")

// CheckSupported returns an error that matches ErrUnsupportedFormat unless version is Latest.
func CheckSupported(version uint32) error {
	if version == Latest {
		return nil
	}
	return fmt.Errorf("%w: it has format version %d, but release %s has version %d; the data is intact, see docs/upgrade.md",
		ErrUnsupportedFormat, version, buildinfo.GetVersion(), Latest)
}

// CheckRestorable is CheckSupported for a backup or an archive, which may also have the version Previous.
func CheckRestorable(version uint32) error {
	if version < Previous {
		return fmt.Errorf("it has format version %d, and this release converts only version %d; run this command with %s, "+
			"and upgrade the restored cluster; see docs/upgrade.md", version, Previous, buildinfo.Bridge6.Name)
	} else if version == Previous {
		return nil
	}
	return CheckSupported(version)
}
