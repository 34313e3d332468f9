package objectstore

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestHasObjectDistinguishesAMissingObjectFromAMissingStore(t *testing.T) {
	query, directory := startFakeService(t), t.TempDir()
	for url, missingURL := range map[string]string{"file://" + directory: "file://" + directory + "/unmounted", "s3://bucket" + query: "s3://other" + query} {
		store, err := Open(t.Context(), url)
		missingStore, missingErr := Open(t.Context(), missingURL)
		testkit.RequireNoError(t, errors.Join(err, missingErr, createText(store, "a/empty", ""), createText(store, "a/text", "text")))
		for name, expected := range map[string]bool{"a/empty": true, "a/text": true, "a/missing": false, "b/missing": false} {
			if exists, err := store.HasObject(name); exists != expected || err != nil {
				t.Errorf("%s: HasObject(%q) returns %v and %v, expected %v", url, name, exists, err, expected)
			}
		}
		if _, err := missingStore.HasObject("a/text"); err == nil {
			t.Errorf("%s: HasObject succeeds, expected an error", missingURL)
		}
	}
}

func TestSuperuserCreatesObjectsForTheOwnerOfTheDirectory(t *testing.T) {
	const ownerID = 12345
	directory := t.TempDir()
	if err := os.Chown(directory, ownerID, ownerID); err != nil {
		t.Skipf("the test needs a superuser: %v", err)
	}
	testkit.RequireNoError(t, createText(directoryStore{directory, new(atomic.Bool)}, "a/b", "text"))
	for _, name := range []string{"a", "a/b", temporaryDirectoryName} {
		information, err := os.Stat(filepath.Join(directory, name))
		testkit.RequireNoError(t, err)
		if actual := information.Sys().(*syscall.Stat_t).Uid; actual != ownerID {
			t.Errorf("%s belongs to user %d, expected %d", name, actual, ownerID)
		}
	}
}
