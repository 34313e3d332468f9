package platform

import "io"

// FileSystem is a disk. It is safe for concurrent use. A crash may lose or tear any write that was
// not followed by File.Sync, and may undo any creation, link, rename or removal that was not followed
// by SyncDirectory on the parent. Errors for missing files match fs.ErrNotExist.
type FileSystem interface {
	// Create creates or truncates a file for reading and writing.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// OpenReadOnly opens an existing file for reading.
	OpenReadOnly(path string) (File, error)
	// MakeExecutable allows the owner to execute the file.
	MakeExecutable(path string) error
	MakeDirectories(path string) error
	// List returns the entries of a directory, sorted by name.
	List(path string) ([]DirectoryEntry, error)
	Rename(oldPath, newPath string) error
	// Link creates a hard link.
	Link(oldPath, newPath string) error
	// RemoveAll removes a file or a directory tree. A missing path is no error.
	RemoveAll(path string) error
	SyncDirectory(path string) error
}

// DirectoryEntry is a file or a subdirectory.
type DirectoryEntry struct {
	Name        string
	IsDirectory bool
}

// File is an open file. Reads may run concurrently with each other and with writes to other offsets.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the contents and the size durable.
	Sync() error
}

// NonblockingReader is a File that lets one thread have many reads in flight.
type NonblockingReader interface {
	// TryReadAt reports whether it has filled buffer without waiting for the disk. Otherwise it has started to load the
	// range, for which a later ReadAt waits.
	TryReadAt(buffer []byte, offset int64) bool
}

// FileMapper maps the first byteCount bytes of file, which must not change. It returns nil if it cannot.
type FileMapper func(file File, byteCount int) Mapping

// Mapping is a shortcut to the cached pages of a file. It is safe for concurrent use, also with Close.
type Mapping interface {
	io.Closer
	// IsUsable is false for some time after a read of any Mapping has waited for the disk or has failed.
	IsUsable() bool
	// TryCopy reports whether it has filled buffer. Otherwise the caller reads the File, which also reports any error.
	TryCopy(buffer []byte, offset int) bool
	// GetPrefetchRange returns a range of the mapping, for prefetch instructions. Reading it may crash the process.
	GetPrefetchRange(offset, byteCount int) []byte
}
