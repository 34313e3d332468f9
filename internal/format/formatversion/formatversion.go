package formatversion

import (
	"errors"
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
)

// Latest is the version that this source tree implements.
const Latest = 6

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
