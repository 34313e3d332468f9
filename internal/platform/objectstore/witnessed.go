package objectstore

import (
	"cmp"
	"io"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform"
)

// WitnessedStore keeps the objects below */platform.WitnessDirectory in Witness, and all others in Store.
type WitnessedStore struct{ Store, Witness platform.ObjectStore }

func (s WitnessedStore) selectStore(name string) platform.ObjectStore {
	if _, rest, _ := strings.Cut(name, "/"); strings.HasPrefix(rest+"/", platform.WitnessDirectory+"/") {
		return s.Witness
	}
	return s.Store
}

// Create implements platform.ObjectStore.
func (s WitnessedStore) Create(name string, content *io.SectionReader) error {
	return s.selectStore(name).Create(name, content)
}

// Open implements platform.ObjectStore.
func (s WitnessedStore) Open(name string) (io.ReadCloser, error) {
	return s.selectStore(name).Open(name)
}

// HasObject implements platform.ObjectStore.
func (s WitnessedStore) HasObject(name string) (bool, error) {
	return s.selectStore(name).HasObject(name)
}

// Delete implements platform.ObjectStore.
func (s WitnessedStore) Delete(name string) error { return s.selectStore(name).Delete(name) }

// List merges the directories that both stores can have.
func (s WitnessedStore) List(directory string) ([]string, error) {
	if strings.Contains(directory, "/") {
		return s.selectStore(directory).List(directory)
	}
	names, err := s.Store.List(directory)
	witnessedNames, witnessErr := s.Witness.List(directory)
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, witnessedNames)))), cmp.Or(err, witnessErr)
}
