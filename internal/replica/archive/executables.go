package archive

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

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
		name := w.getExecutableName(executable.Digest)
		if w.storedExecutables[name] {
			continue
		}
		isStored, err := hasObject(w.Store, name)
		if err == nil && !isStored {
			err = w.uploadExecutable(name, executable.Path)
		}
		if err != nil {
			return fmt.Errorf("upload the executable of deployment %.6x: %w", executable.Digest[:], err)
		}
		w.storedExecutables[name] = true
	}
	return nil
}

func (w *logWriter) uploadExecutable(name, path string) error {
	if path == "" {
		return errors.New("this node has not stored it yet")
	}
	if err := executables.VerifyContent(w.fileSystem, path); err != nil {
		return err
	}
	file, err := w.fileSystem.OpenReadOnly(path)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		err = ignoreExisting(w.Store.Create(name, io.NewSectionReader(file, 0, size)))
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
