package trace

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
)

// File is an open trace that can be scanned more than once.
type File struct {
	name string
	file *os.File
	size int64
}

// OpenFile opens the trace at path, where "-" is the standard input. A pipe is first copied to an
// unlinked temporary file.
func OpenFile(ctx context.Context, path string) (*File, error) {
	file, name := os.Stdin, "standard input"
	if path != "-" {
		var err error
		file, err = os.Open(path)
		if err != nil {
			return nil, err
		}
		name = path
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		return &File{name, file, info.Size()}, nil
	}
	defer file.Close()
	if err != nil {
		return nil, err
	}
	temporary, err := os.CreateTemp("", "freight-trace-")
	if err != nil {
		return nil, err
	}
	// A read from a pipe cannot be interrupted, so the copy runs on its own goroutine.
	result := &File{name: name, file: temporary}
	copied := make(chan error, 1)
	removeErr := os.Remove(temporary.Name())
	go func() {
		var err error
		result.size, err = io.Copy(temporary, file)
		copied <- err
	}()
	select {
	case err = <-copied:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	err = errors.Join(removeErr, err)
	if err != nil {
		temporary.Close()
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return result, nil
}

// Scan is the Source of the file.
func (f *File) Scan(consume func(*Event) error) error {
	if err := Scan(io.NewSectionReader(f.file, 0, f.size), consume); err != nil {
		return fmt.Errorf("%s: %w", f.name, err)
	}
	return nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }
