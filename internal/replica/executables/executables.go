// Package executables keeps the executables of deployments in a node's data directory, named by their
// SHA-256, and downloads missing ones from the other nodes of the group.
package executables

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/consensus/transfer"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// Subdirectory holds the executables in a data directory.
const Subdirectory = "executables"

// Digest is the SHA-256 of an executable.
type Digest = [sha256.Size]byte

// Config holds the dependencies of a Store.
type Config struct {
	Loop       platform.Loop
	FileSystem platform.FileSystem
	// Directory is the data directory, which Transfer serves.
	Directory string
	Transfer  *transfer.Service
	Executor  platform.Executor
	Logger    *slog.Logger
}

// Store is confined to the loop.
type Store struct {
	config Config
	files  map[Digest]*file
}

type file struct {
	// startFailure is the result of the worker that was started when the file was last installed.
	startFailure error

	path string
	// isChecked is set once the disk has been searched for the file, and isStored once it is known to be
	// durable with the right content.
	isChecked, isStored, isBusy bool
	// additionCount counts the calls of AddExecutable that wait for a worker, which a download would stop.
	additionCount int
}

// New returns a store that has not yet looked at the disk.
func New(config Config) *Store { return &Store{config: config, files: map[Digest]*file{}} }

// GetRelativePath returns the path of an executable in a data directory.
func GetRelativePath(digest Digest) string {
	return filepath.Join(Subdirectory, hex.EncodeToString(digest[:]))
}

func (s *Store) getFile(digest Digest) *file {
	if s.files[digest] == nil {
		s.files[digest] = &file{path: filepath.Join(s.config.Directory, GetRelativePath(digest))}
	}
	return s.files[digest]
}

// FindExecutable returns the path of an executable if it is stored.
func (s *Store) FindExecutable(digest Digest) (path string, isStored bool) {
	f := s.getFile(digest)
	return f.path, f.isStored
}

// GetStartFailure returns why the first worker of an executable did not start, or nil. RecheckFiles starts another.
func (s *Store) GetStartFailure(digest Digest) error { return s.getFile(digest).startFailure }

// ErrNotAProgram is matched by the error of AddExecutable for an executable that does not run as a worker.
var ErrNotAProgram = errors.New("the executable cannot be deployed")

// AddExecutable stores an executable durably and returns its manifest. It keeps no file that fails to run.
func (s *Store) AddExecutable(content []byte, done func(Digest, *programpb.Manifest, error)) {
	s.config.Loop.Submit(platform.QueueTransfer, func() func() {
		digest := sha256.Sum256(content)
		path := filepath.Join(s.config.Directory, GetRelativePath(digest))
		existed, err := s.ensureFile(path, digest, content)
		return func() {
			if err != nil {
				done(digest, nil, err)
				return
			}
			f := s.getFile(digest)
			f.additionCount++
			s.config.Executor.Describe(path, func(manifest *programpb.Manifest, err error) {
				f.additionCount--
				if err == nil {
					f.isStored = true
				} else {
					err = fmt.Errorf("%w: %w", ErrNotAProgram, err)
					if !existed && !f.isStored && f.additionCount == 0 {
						s.config.Loop.Submit(platform.QueueTransfer, func() func() {
							s.removeFile(path)
							return nil
						})
					}
				}
				done(digest, manifest, err)
			})
		}
	})
}

// AcquireExecutable starts the next step toward having an executable: checking the disk, or downloading it from
// source unless its slot is platform.NoSlot. The caller repeats it until the executable is stored.
func (s *Store) AcquireExecutable(digest Digest, source platform.NodeID) {
	f := s.getFile(digest)
	switch {
	case f.isStored || f.isBusy || f.additionCount > 0:
	case !f.isChecked:
		f.isBusy, f.isChecked = true, true
		s.installFile(f, func() error { return s.verifyFile(f.path, digest) })
	case source.Slot != platform.NoSlot:
		f.isBusy = true
		s.config.Executor.Release(f.path) // Its workers may run a damaged file.
		downloadPath := f.path + ".download"
		s.config.Transfer.Download(source, GetRelativePath(digest), downloadPath, func(downloadErr error) {
			s.installFile(f, func() error {
				defer s.removeFile(downloadPath)
				if downloadErr != nil {
					return downloadErr
				}
				content, err := s.readFile(downloadPath, digest)
				if err != nil {
					return err
				}
				_, err = s.ensureFile(f.path, digest, content)
				return err
			})
		})
	}
}

// installFile runs job in the background and, if it succeeds, starts a worker for the first transaction.
func (s *Store) installFile(f *file, job func() error) {
	s.config.Loop.Submit(platform.QueueTransfer, func() func() {
		err := errors.Join(disk.MakeDirectoriesDurably(s.config.FileSystem, filepath.Dir(f.path)), job())
		return func() {
			f.isBusy = false
			if err == nil {
				f.isStored = true
				s.config.Executor.Describe(f.path, func(_ *programpb.Manifest, err error) {
					f.startFailure = err
					s.logFailure(f.path, err)
				})
			} else if !errors.Is(err, fs.ErrNotExist) {
				s.logFailure(f.path, err)
			}
		}
	})
}

// RecheckFiles makes AcquireExecutable verify every file again, after a failure to run one.
func (s *Store) RecheckFiles() {
	for _, f := range s.files {
		f.isChecked, f.isStored = false, false
	}
}

func (s *Store) logFailure(path string, err error) {
	if err != nil {
		s.config.Logger.Warn("executable is not usable", "path", path, "error", err)
	}
}

func (s *Store) readFile(path string, digest Digest) ([]byte, error) {
	content, err := disk.ReadFile(s.config.FileSystem, path)
	if err == nil && sha256.Sum256(content) != digest {
		err = fmt.Errorf("the SHA-256 of %s is not %x", path, digest)
	}
	return content, err
}

// VerifyContent returns an error unless the stored executable at path has the SHA-256 that names it.
func VerifyContent(fileSystem platform.FileSystem, path string) error {
	stored, err := fileSystem.OpenReadOnly(path)
	if err != nil {
		return err
	}
	defer stored.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, io.NewSectionReader(stored, 0, math.MaxInt64)); err != nil {
		return err
	}
	if digest := hex.EncodeToString(hash.Sum(nil)); digest != filepath.Base(path) {
		return fmt.Errorf("the executable %s is damaged: its SHA-256 is %s", path, digest)
	}
	return nil
}

// verifyFile also completes a write that a crash interrupted after the rename.
func (s *Store) verifyFile(path string, digest Digest) error {
	if _, err := s.readFile(path, digest); err != nil {
		return err
	}
	return errors.Join(s.config.FileSystem.MakeExecutable(path), s.config.FileSystem.SyncDirectory(filepath.Dir(path)))
}

// ensureFile leaves an intact file alone, because no worker can start while it is replaced.
func (s *Store) ensureFile(path string, digest Digest, content []byte) (existed bool, err error) {
	if s.verifyFile(path, digest) == nil {
		return true, nil
	}
	return false, s.writeFile(path, content)
}

func (s *Store) writeFile(path string, content []byte) error {
	if err := disk.MakeDirectoriesDurably(s.config.FileSystem, filepath.Dir(path)); err != nil {
		return err
	}
	if err := disk.WriteFileAtomically(s.config.FileSystem, path, content); err != nil {
		return err
	}
	return s.config.FileSystem.MakeExecutable(path)
}

func (s *Store) removeFile(path string) { s.logFailure(path, s.config.FileSystem.RemoveAll(path)) }
