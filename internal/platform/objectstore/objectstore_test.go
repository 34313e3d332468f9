package objectstore

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var storeURL = flag.String("store-url", "", "the `URL` of a further, empty store to test")

func createText(store platform.ObjectStore, name, text string) error {
	return store.Create(name, io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))))
}

// startFakeService returns the query of a URL for a service with the bucket "bucket".
func startFakeService(t *testing.T) string {
	backend := s3mem.New()
	testkit.RequireNoError(t, backend.CreateBucket("bucket"))
	server := httptest.NewServer(gofakes3.New(backend).Server())
	t.Cleanup(server.Close)
	return "?region=local&endpoint=" + server.URL
}

func TestConcurrentCreationsHaveOneWinner(t *testing.T) {
	urls := []string{"file://" + t.TempDir(), "s3://bucket/prefix" + startFakeService(t), "s3://bucket" + startFakeService(t)}
	if *storeURL != "" {
		urls = append(urls, *storeURL)
	}
	for _, url := range urls {
		checkStore(t, url)
	}
}

func checkStore(t *testing.T, url string) {
	store, err := Open(t.Context(), url)
	testkit.RequireNoError(t, err)
	var writers sync.WaitGroup
	results := make([]error, 8)
	for index := range results {
		writers.Go(func() {
			// SeaweedFS admits one writer of a name about every 2.5 s, so the last can exceed requestTimeout, which is no answer.
			for range results {
				results[index] = createText(store, "a/b/c", fmt.Sprint(index))
				if !errors.Is(results[index], context.DeadlineExceeded) {
					return
				}
			}
		})
	}
	writers.Wait()
	winner := slices.Index(results, nil)
	for index, err := range results {
		if index != winner && !errors.Is(err, fs.ErrExist) {
			t.Fatalf("%s: the creations return %v, expected one nil and otherwise fs.ErrExist", url, results)
		}
	}
	object, err := store.Open("a/b/c")
	testkit.RequireNoError(t, err)
	content, err := io.ReadAll(object)
	testkit.RequireNoError(t, errors.Join(err, object.Close(), createText(store, "a/a", "text")))
	if string(content) != fmt.Sprint(winner) {
		t.Errorf("%s: the object has %q, expected %d", url, content, winner)
	}
	for directory, expected := range map[string][]string{"": {"a"}, "a": {"a", "b"}, "a/b": {"c"}, "missing": nil} {
		if names, err := store.List(directory); err != nil || !slices.Equal(names, expected) {
			t.Errorf("%s: List(%q) returns %q and %v, expected %q", url, directory, names, err, expected)
		}
	}
	testkit.RequireNoError(t, errors.Join(store.Delete("a/b/c"), store.Delete("a/b/c")))
	if _, err := store.Open("a/b/c"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("%s: opening a deleted object returns %v, expected fs.ErrNotExist", url, err)
	}
	checkFullDirectory(t, store)
}

// checkFullDirectory fills a directory beyond one page of a listing.
func checkFullDirectory(t *testing.T, store platform.ObjectStore) {
	const objectCount = 1001
	visitObjects := func(visit func(name string) error) {
		calls := errgroup.Group{}
		calls.SetLimit(16)
		for index := range objectCount {
			calls.Go(func() error { return visit(fmt.Sprintf("full/%04d", index)) })
		}
		testkit.RequireNoError(t, calls.Wait())
	}
	visitObjects(func(name string) error { return createText(store, name, name) })
	if names, err := store.List("full"); len(names) != objectCount || !slices.IsSorted(names) {
		t.Errorf("List returns %d names and %v, expected %d sorted ones", len(names), err, objectCount)
	}
	visitObjects(store.Delete)
	if names, err := store.List("full"); len(names) != 0 || err != nil {
		t.Errorf("List returns %q and %v after the deletions, expected nothing", names, err)
	}
}

func TestMissingStoreDoesNotLookEmpty(t *testing.T) {
	for _, url := range []string{"file://" + t.TempDir() + "/unmounted", "s3://other" + startFakeService(t)} {
		checkMissingStore(t, url)
	}
}

func checkMissingStore(t *testing.T, url string) {
	store, err := Open(t.Context(), url)
	testkit.RequireNoError(t, err)
	_, openErr := store.Open("a/b")
	_, listErr := store.List("a")
	for _, err := range []error{openErr, listErr, createText(store, "a/b", "text")} {
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: a call returns %v, expected an error other than fs.ErrNotExist", url, err)
		}
	}
}
