package registry

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func newStoreConfig(t *testing.T) StoreConfig {
	return StoreConfig{
		ClusterID: "c", DataDirectory: t.TempDir(), RuntimePath: filepath.Join(t.TempDir(), "runtime"), BootID: "boot", Logger: slog.New(slog.DiscardHandler),
	}
}

func openTestStore(t *testing.T, config StoreConfig) *Store {
	store, err := OpenStore(config)
	testkit.RequireNoError(t, err)
	return store
}

func TestClusterWithTheSameIDInheritsNoEntries(t *testing.T) {
	earlier := newStoreConfig(t)
	recreated, retirement := earlier, NewRetirementEntry(1)
	recreated.DataDirectory = t.TempDir()
	for _, description := range []string{"an empty data directory", "a data directory with entries of its own"} {
		store := openTestStore(t, earlier)
		testkit.RequireNoError(t, errors.Join(store.Merge([]*reprisev1.RegistryEntry{retirement}), store.MarkIntact()))
		store = openTestStore(t, recreated)
		if inherited := store.FindEntry(retirement.Name); inherited != nil || store.isIntact.Load() {
			t.Fatalf("%s has the entry %v and intact = %v, expected neither", description, inherited, store.isIntact.Load())
		}
		testkit.RequireNoError(t, store.Merge([]*reprisev1.RegistryEntry{{Name: "own", Revision: 1}}))
	}
}

// The model is the list of entries that Merge has reported as stored.
func TestIntactStoreHasEveryReportedEntry(t *testing.T) {
	for seed := range uint64(20) {
		config, random := newStoreConfig(t), rand.New(rand.NewPCG(seed, 0))
		store := openTestStore(t, config)
		var reported []*reprisev1.RegistryEntry
		// diskCopies has each earlier content of the data file, and nil for its absence.
		diskCopies := [][]byte{nil}
		for step := range 40 {
			switch action := random.IntN(8); {
			case action < 2:
				entry := &reprisev1.RegistryEntry{Name: fmt.Sprint(random.IntN(3)), Revision: int64(step + 1)}
				reported = append(reported, entry)
				testkit.RequireNoError(t, store.Merge([]*reprisev1.RegistryEntry{entry}))
			case action < 3: // A synchronization.
				testkit.RequireNoError(t, errors.Join(store.Merge(reported), store.MarkIntact()))
			case action < 5: // A crash of the process.
				wasIntact := store.isIntact.Load()
				store = openTestStore(t, config)
				if wasIntact && !store.isIntact.Load() {
					t.Fatalf("seed %d, step %d: the store is not intact after a restart on its own disk", seed, step)
				}
			default: // A restart on an earlier disk.
				testkit.RequireNoError(t, os.RemoveAll(store.getDataPath()))
				if content := diskCopies[random.IntN(len(diskCopies))]; content != nil {
					testkit.RequireNoError(t, os.WriteFile(store.getDataPath(), content, 0o600))
				}
				store = openTestStore(t, config)
			}
			if content, err := os.ReadFile(store.getDataPath()); !errors.Is(err, fs.ErrNotExist) {
				testkit.RequireNoError(t, err)
				diskCopies = append(diskCopies, content)
			}
			for _, entry := range reported {
				if store.isIntact.Load() && store.FindEntry(entry.Name).GetRevision() < entry.Revision {
					t.Fatalf("seed %d, step %d: the store is intact, but lacks %v", seed, step, entry)
				}
			}
		}
	}
}
