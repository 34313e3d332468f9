package executables

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/platform"
)

// DeleteUnused stops the workers and deletes the files of every executable that is not in use, including the
// remains of interrupted writes. It calls isInUse on the loop right before each deletion, and calls onIncomplete
// if a file has to be left for a later call.
func (s *Store) DeleteUnused(isInUse func(Digest) bool, onIncomplete func()) {
	directory := filepath.Join(s.config.Directory, Subdirectory)
	s.config.Loop.Submit(platform.QueueTransfer, func() func() {
		entries, err := s.config.FileSystem.List(directory)
		return func() {
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				onIncomplete()
			}
			for _, entry := range entries {
				var digest Digest
				prefix := entry.Name[:min(len(entry.Name), hex.EncodedLen(len(digest)))]
				if byteCount, _ := hex.Decode(digest[:], []byte(prefix)); byteCount < len(digest) || isInUse(digest) {
					continue
				}
				f := s.getFile(digest)
				if f.isBusy {
					onIncomplete()
					continue
				}
				delete(s.files, digest)
				s.config.Executor.Release(f.path)
				// The queue is ordered, so any later write of the same executable follows this job.
				s.config.Loop.Submit(platform.QueueTransfer, func() func() {
					s.removeFile(filepath.Join(directory, entry.Name))
					return nil
				})
			}
		}
	})
}
