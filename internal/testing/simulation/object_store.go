package simulation

import (
	"bytes"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/btree"
)

// ObjectStore implements platform.ObjectStore in memory. The zero value is empty.
type ObjectStore struct {
	mutex   sync.Mutex
	objects btree.Map[string, []byte]
}

// Create implements platform.ObjectStore.
func (s *ObjectStore) Create(name string, content *io.SectionReader) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.objects.Get(name); exists {
		return fs.ErrExist
	}
	data, err := io.ReadAll(content)
	if err == nil {
		s.objects.Set(name, data)
	}
	return err
}

// Open implements platform.ObjectStore.
func (s *ObjectStore) Open(name string) (io.ReadCloser, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, exists := s.objects.Get(name)
	if !exists {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

// HasObject implements platform.ObjectStore.
func (s *ObjectStore) HasObject(name string) (bool, error) {
	_, err := s.Open(name)
	return err == nil, nil
}

// List implements platform.ObjectStore.
func (s *ObjectStore) List(directory string) (names []string, _ error) {
	prefix := strings.TrimPrefix(directory+"/", "/")
	for _, name := range s.ListRecursively(prefix) {
		child, _, _ := strings.Cut(name[len(prefix):], "/")
		names = append(names, child)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// ListRecursively returns the sorted names that begin with prefix.
func (s *ObjectStore) ListRecursively(prefix string) (names []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects.Ascend(prefix, func(name string, _ []byte) bool {
		if !strings.HasPrefix(name, prefix) {
			return false
		}
		names = append(names, name)
		return true
	})
	return names
}

// Delete implements platform.ObjectStore.
func (s *ObjectStore) Delete(name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects.Delete(name)
	return nil
}
