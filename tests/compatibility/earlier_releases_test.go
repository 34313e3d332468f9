//go:build release

package compatibility

import (
	"maps"

	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

func init() {
	maps.Copy(earlierReleases, map[uint32]previousrelease.Release{
		2: previousrelease.Version2, 3: previousrelease.Version3, 4: previousrelease.Version4, 5: previousrelease.Version5,
	})
}
