package archive

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/executables"
)

// Executable is that of a deployment which has been active.
type Executable struct {
	Digest executables.Digest
	// Path is empty if this node has not stored the file yet.
	Path string
}

func (t Timeline) getExecutableName(digest executables.Digest) string {
	return t.getSharedName("executables", hex.EncodeToString(digest[:]))
}

func (w *logWriter) uploadExecutables(required []Executable) error {
	for _, executable := range required {
		if w.storedExecutables[executable.Digest] {
			continue
		}
		if err := w.ensureExecutable(w.fileSystem, executable); err != nil {
			return err
		}
		w.storedExecutables[executable.Digest] = true
	}
	return nil
}

// ensureExecutable uploads executable unless the store has it.
func (t Timeline) ensureExecutable(fileSystem platform.FileSystem, executable Executable) error {
	name := t.getExecutableName(executable.Digest)
	isStored, err := t.Store.HasObject(name)
	if err == nil && !isStored {
		err = t.uploadExecutable(fileSystem, name, executable.Path)
	}
	if err != nil {
		return fmt.Errorf("upload the executable of deployment %.6x: %w", executable.Digest[:], err)
	}
	return nil
}

func (t Timeline) uploadExecutable(fileSystem platform.FileSystem, name, path string) error {
	if path == "" {
		return errors.New("this node has not stored it yet")
	}
	file, err := fileSystem.OpenReadOnly(path)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		err = createVerified(t.Store, name, io.NewSectionReader(file, 0, size), func() error { return executables.VerifyContent(fileSystem, path) })
	}
	return errors.Join(err, file.Close())
}

// CopyExecutable writes an executable to output, which is valid only without an error.
func (t Timeline) CopyExecutable(digest executables.Digest, output io.Writer) error {
	return readObject(t.Store, t.getExecutableName(digest), func(content io.Reader) error {
		hasher := sha256.New()
		if _, err := io.Copy(io.MultiWriter(output, hasher), content); err != nil || executables.Digest(hasher.Sum(nil)) == digest {
			return err
		}
		return newDamageError("its SHA-256 is %x", hasher.Sum(nil))
	})
}
