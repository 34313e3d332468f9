package datastore

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// Load returns a store with the contents of a checkpoint, or an empty one if checkpointDirectory is "".
// It blocks while it reads all data to compute the hash and to fill the cache, and does not use config.Loop. It
// never modifies the checkpoint, which may be removed afterwards. Other stores of config.Directory may be open, but
// only one Load may run at a time.
//
// The caller must compare GetHash with the hash that it recorded for the checkpoint: some damage to a
// database's metadata makes it open in an earlier state without an error.
func Load(config Config, checkpointDirectory string) (*Store, error) {
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	if config.IsResident == nil {
		config.IsResident = func(_, _ []byte) bool { return false }
	}
	directory, err := allocateDirectory(config)
	if err != nil {
		return nil, fmt.Errorf("prepare working copy in %s: %w", config.Directory, err)
	}
	s := &Store{
		config:    config,
		directory: directory,
		cache:     cache{isResident: config.IsResident, maxBytes: config.CacheBytes, isComplete: flagSet},
		writeback: writeback{open: &batch{number: 1}},
	}
	if checkpointDirectory == "" {
		s.database, err = config.Engine.Open(directory)
	} else {
		s.database, err = config.Engine.Restore(checkpointDirectory, directory)
	}
	if err != nil {
		return nil, err
	}
	if err := s.scanDatabase(); err != nil {
		return nil, errors.Join(fmt.Errorf("load checkpoint %s: %w", checkpointDirectory, err), s.Shutdown())
	}
	return s, nil
}

// allocateDirectory removes the working copies that are not open, and returns an unused path.
func allocateDirectory(config Config) (string, error) {
	if err := config.FileSystem.MakeDirectories(config.Directory); err != nil {
		return "", err
	}
	entries, err := config.FileSystem.List(config.Directory)
	if err != nil {
		return "", err
	}
	lastNumber := 0
	for _, entry := range entries {
		number, err := strconv.Atoi(entry.Name)
		if err != nil {
			continue
		}
		lastNumber = max(lastNumber, number)
		err = config.Engine.Remove(filepath.Join(config.Directory, entry.Name))
		if err != nil && !errors.Is(err, kv.ErrInUse) {
			return "", err
		}
	}
	return filepath.Join(config.Directory, strconv.Itoa(lastNumber+1)), nil
}

// scanDatabase computes the hash, and caches the resident values and as many others as fit.
func (s *Store) scanDatabase() error {
	var formatError error
	var added item
	err := s.database.Scan(nil, nil, func(key, value []byte) bool {
		if len(key) < keyPrefixBytes || key[0] != formatVersion {
			formatError = fmt.Errorf("%w: key %q does not have format version %d",
				platform.ErrUnsupportedFormat, key, formatVersion)
			return false
		}
		address := key[keyPrefixBytes:]
		s.hash += hashItem(xxh3.Hash(address), value)
		if !s.cache.isFull() || s.cache.isResident(address, value) {
			s.cache.addItem(memory.HashKey(address), value, &added)
		} else {
			s.cache.isComplete = flagClear
		}
		return true
	})
	return cmp.Or(err, formatError)
}

// Close discards unwritten changes, removes the working copy and calls done unless it is nil. A checkpoint
// that has started completes; the others fail with ErrClosed. Only Shutdown may be called afterwards.
func (s *Store) Close(done func()) {
	s.writeback.isClosed = true
	s.onLoadsFinished = func() {
		s.config.Loop.Submit(platform.QueueData, func() func() {
			_ = s.Shutdown() // The next Load removes what remains.
			return done
		})
	}
	if s.loadJobCount == 0 {
		s.onLoadsFinished()
	}
}

// Shutdown is the blocking variant of Close, for use when no job of the store can run: after the loop has
// stopped, or before the store was used on it. It may follow Close or another Shutdown.
func (s *Store) Shutdown() error {
	s.shutdownOnce.Do(func() {
		s.shutdownError = errors.Join(s.database.Close(), s.config.Engine.Remove(s.directory))
	})
	return s.shutdownError
}
