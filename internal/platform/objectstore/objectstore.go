// Package objectstore implements platform.ObjectStore on a shared directory and on S3-compatible storage.
package objectstore

import (
	"context"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/format/storeurl"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Open returns the store at a URL of package storeurl, without contacting it. The end of ctx ends its network calls.
func Open(ctx context.Context, url string) (platform.ObjectStore, error) {
	parsed, err := storeurl.Parse(url)
	if err != nil {
		return nil, err
	}
	store, err := openLocation(ctx, parsed.Store)
	if err != nil || parsed.Witness == (storeurl.Location{}) {
		return store, err
	}
	witness, err := openLocation(ctx, parsed.Witness)
	return WitnessedStore{store, witness}, err
}

func openLocation(ctx context.Context, location storeurl.Location) (platform.ObjectStore, error) {
	if location.Bucket == "" {
		return directoryStore{location.Path, new(atomic.Bool)}, nil
	}
	return openBucket(ctx, location)
}
