package topology

import (
	"cmp"
	"time"

	"github.com/gendry-freight/reprise/internal/format/storeurl"
)

// DefaultArchiveRetention is the default of Archive.Retention.
const DefaultArchiveRetention = 7 * 24 * time.Hour

// Archive is the store to which the groups copy their logs. The zero value stands for none. A group replicates the value that
// a majority of its nodes has.
type Archive struct {
	// URL has a form of package storeurl.
	URL string `toml:"url,omitempty"`
	// Retention is how far back a restore can reach.
	Retention Duration `toml:"retention,omitempty"`
}

// GetRetention applies the default. It returns zero without an archive.
func (a Archive) GetRetention() Duration {
	if a.URL == "" {
		return 0
	}
	return cmp.Or(a.Retention, Duration(DefaultArchiveRetention))
}

func (a Archive) validateFields() error {
	if a == (Archive{}) {
		return nil
	}
	if _, err := storeurl.Parse(a.URL); err != nil {
		return newFieldError("archive.url", "%v", err)
	}
	return a.Retention.validateRange("archive.retention")
}
