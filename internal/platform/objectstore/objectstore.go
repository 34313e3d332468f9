// Package objectstore implements platform.ObjectStore on a shared directory and on S3-compatible storage.
package objectstore

import (
	"context"

	"github.com/gendry-freight/reprise/internal/format/storeurl"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Open returns the store at a URL of package storeurl, without contacting it. The end of ctx ends its network calls.
func Open(ctx context.Context, url string) (platform.ObjectStore, error) {
	location, err := storeurl.Parse(url)
	switch {
	case err != nil:
		return nil, err
	case location.Bucket == "":
		return directoryStore{location.Path}, nil
	default:
		return openBucket(ctx, location)
	}
}
