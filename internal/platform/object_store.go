package platform

import "io"

// ObjectStore holds immutable objects under names with slashes. Its methods block, and are safe for concurrent use.
type ObjectStore interface {
	// Create stores an object atomically and durably. The error matches fs.ErrExist if the name is taken. After any error,
	// the object may or may not have been created by this call.
	Create(name string, content *io.SectionReader) error
	// Open returns an error that matches fs.ErrNotExist if the store is reachable and lacks the object.
	Open(name string) (io.ReadCloser, error)
	// HasObject reports whether Open would find the object.
	HasObject(name string) (bool, error)
	// List returns the sorted names of the objects and subdirectories directly in directory, which is "" for the root.
	List(directory string) ([]string, error)
	// Delete accepts a missing object.
	Delete(name string) error
}

// WitnessDirectory is the second element of the names that an archive with a witness keeps in that store.
const WitnessDirectory = "receipts"
