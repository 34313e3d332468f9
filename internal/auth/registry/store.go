package registry

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const (
	// FileName is the registry's file in a data directory.
	FileName = "registry"
	// formatVersion is the version of the files and of the exchange.
	formatVersion = 1
)

// StoreConfig locates the files of one node.
type StoreConfig struct {
	ClusterID     string
	DataDirectory string
	// RuntimePath is a file that survives a crash of the process, and is in no backup. It is valid only under BootID.
	RuntimePath, BootID string
	Logger              *slog.Logger
}

// storeVersion is an immutable version of a Store.
type storeVersion struct {
	entries map[string]*reprisev1.RegistryEntry
	sorted  []*reprisev1.RegistryEntry
	digest  []byte
	// replaced is closed when the next version is published.
	replaced chan struct{}
}

// Store is one node's copy of the registry. It is safe for concurrent use. Entries are never modified.
//
// A store is intact if it has every entry that it has ever reported as stored. The data directory cannot
// prove that, because it may be an old copy. The runtime file lists those entries: it is written only by an intact store,
// before each such report, and any other store deletes it before a report. Its entries are compared with those of the data
// directory and are not added to them, because they may be those of an earlier cluster with the same ID.
type Store struct {
	config   StoreConfig
	state    atomic.Pointer[storeVersion]
	isIntact atomic.Bool
	// reachedMicros is a time that a majority of the group's clocks has reached, or zero. Entries expire by it.
	reachedMicros atomic.Int64

	// mutex serializes changes and their writes.
	mutex              sync.Mutex
	isStored, isClosed bool
}

// OpenStore reads a node's files. It replaces a damaged one with the runtime file, if any, and the peers have the rest.
func OpenStore(config StoreConfig) (*Store, error) {
	store := &Store{config: config}
	store.state.Store(newState(map[string]*reprisev1.RegistryEntry{}))
	stored, isDamaged, storedErr := store.readFile(store.getDataPath())
	reported, _, reportedErr := store.readFile(config.RuntimePath)
	if err := errors.Join(storedErr, reportedErr); err != nil {
		return nil, err
	}
	if isDamaged {
		stored = reported
	}
	store.mergeLocked(stored.GetEntries())
	store.isIntact.Store(reported != nil && reported.BootId == config.BootID && !slices.ContainsFunc(reported.Entries, store.lacksEntry))
	return store, nil
}

// readFile returns a nil file if it is absent or damaged.
func (s *Store) readFile(path string) (file *reprisev1.RegistryFile, isDamaged bool, _ error) {
	data, err := disk.ReadFile(disk.OS{}, path)
	if err == nil {
		file, err = decodeFile(data)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, false, nil
	case errors.Is(err, platform.ErrUnsupportedFormat):
		return nil, false, fmt.Errorf("read %s: %w", path, err)
	case err != nil:
		s.config.Logger.Warn("ignoring a damaged registry file", "path", path, "error", err)
		return nil, true, nil
	case file.ClusterId != s.config.ClusterID:
		return nil, false, fmt.Errorf("%w: %s belongs to cluster %q, expected %q", platform.ErrUnsupportedFormat, path, file.ClusterId, s.config.ClusterID)
	}
	return file, false, nil
}

// lacksEntry reports whether the store has neither entry nor one that supersedes it.
func (s *Store) lacksEntry(entry *reprisev1.RegistryEntry) bool {
	present := s.FindEntry(entry.Name)
	return present == nil || compareEntries(entry, present) > 0
}

func (s *Store) getDataPath() string { return filepath.Join(s.config.DataDirectory, FileName) }

func newState(entries map[string]*reprisev1.RegistryEntry) *storeVersion {
	sorted := slices.SortedFunc(maps.Values(entries), func(a, b *reprisev1.RegistryEntry) int { return strings.Compare(a.Name, b.Name) })
	hash := sha256.New()
	for _, entry := range sorted {
		fmt.Fprintf(hash, "%q %d %q %d\n", entry.Name, entry.Revision, entry.Value, entry.ExpiryTimeMicros)
	}
	return &storeVersion{entries: entries, sorted: sorted, digest: hash.Sum(nil), replaced: make(chan struct{})}
}

// compareEntries is a total order of the entries with one name.
func compareEntries(a, b *reprisev1.RegistryEntry) int {
	// The subtraction makes zero, which stands for never, the latest expiry.
	return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(uint64(a.ExpiryTimeMicros-1), uint64(b.ExpiryTimeMicros-1)), strings.Compare(a.Value, b.Value))
}

// FindEntry returns nil if no entry has the given name. It takes no lock.
func (s *Store) FindEntry(name string) *reprisev1.RegistryEntry { return s.state.Load().entries[name] }

// ListEntries returns the entries whose names start with prefix, sorted by name.
func (s *Store) ListEntries(prefix string) []*reprisev1.RegistryEntry {
	return slices.DeleteFunc(slices.Clone(s.state.Load().sorted), func(entry *reprisev1.RegistryEntry) bool { return !strings.HasPrefix(entry.Name, prefix) })
}

// GetChangeSignal returns a channel that is closed at the next change. Call it before reading the entries.
func (s *Store) GetChangeSignal() <-chan struct{} { return s.state.Load().replaced }

// Merge adds entries and stores the result durably. They take effect in memory even if storing fails.
func (s *Store) Merge(entries []*reprisev1.RegistryEntry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mergeLocked(entries)
	return s.storeLocked()
}

// Close makes every later write fail.
func (s *Store) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
}

func (s *Store) mergeLocked(added []*reprisev1.RegistryEntry) {
	current, now := s.state.Load(), s.reachedMicros.Load()
	isExpired := func(entry *reprisev1.RegistryEntry) bool {
		return entry.ExpiryTimeMicros != 0 && entry.ExpiryTimeMicros < now
	}
	supersedes := func(entry, present *reprisev1.RegistryEntry) bool {
		return !isExpired(entry) && (present == nil || compareEntries(entry, present) > 0)
	}
	if !slices.ContainsFunc(current.sorted, isExpired) &&
		!slices.ContainsFunc(added, func(entry *reprisev1.RegistryEntry) bool { return supersedes(entry, current.entries[entry.Name]) }) {
		return
	}
	entries := maps.Clone(current.entries)
	maps.DeleteFunc(entries, func(_ string, entry *reprisev1.RegistryEntry) bool { return isExpired(entry) })
	for _, entry := range added {
		if supersedes(entry, entries[entry.Name]) {
			entries[entry.Name] = entry
		}
	}
	s.state.Store(newState(entries))
	close(current.replaced)
	s.isStored = false
}

// storeLocked writes nothing to the data directory for an empty registry, so that a node which is started
// on the wrong directory leaves it unchanged.
func (s *Store) storeLocked() error {
	if s.isClosed {
		return errors.New("another process has taken over the files of the registry")
	}
	if s.isStored {
		return nil
	}
	entries := s.state.Load().sorted
	var err error
	if len(entries) > 0 {
		err = disk.WriteFileAtomically(disk.OS{}, s.getDataPath(), encodeFile(s.config.ClusterID, "", entries))
	}
	if s.isIntact.Load() {
		err = errors.Join(err, disk.WriteFileAtomically(disk.OS{}, s.config.RuntimePath, encodeFile(s.config.ClusterID, s.config.BootID, entries)))
	} else if len(entries) > 0 {
		if removalErr := os.Remove(s.config.RuntimePath); !errors.Is(removalErr, fs.ErrNotExist) {
			err = errors.Join(err, removalErr)
		}
	}
	s.isStored = err == nil
	return err
}

// MarkIntact records that the store has every acknowledged entry: after a synchronization, or because an operator has
// marked its disk as current.
func (s *Store) MarkIntact() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isIntact.Swap(true) {
		s.isStored = false
	}
	return s.storeLocked()
}

func encodeFile(clusterID, bootID string, entries []*reprisev1.RegistryEntry) []byte {
	payload, _ := (&reprisev1.RegistryFile{ClusterId: clusterID, BootId: bootID, Entries: entries}).MarshalVT() // It cannot fail.
	return disk.EncodeChecksummed(formatVersion, payload)
}

func decodeFile(data []byte) (*reprisev1.RegistryFile, error) {
	payload, _, err := disk.DecodeChecksummed(data, formatVersion)
	if err != nil {
		return nil, err
	}
	file := new(reprisev1.RegistryFile)
	return file, file.UnmarshalVT(payload)
}
