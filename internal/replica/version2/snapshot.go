package version2

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A memory dump is a little-endian dumpHeader, the encoded root, and the containers in the order of listContainers.
// The state hash is the hash of the encoded root, the hash of each container, and the hash of the data.
type dumpHeader struct {
	FormatVersion, InvertedVersion uint32
	RootBytes                      uint32
	StateHash                      uint64
}

const (
	// initialStateVersion is in the header of a state that has applied no entry, and so has no format version yet.
	initialStateVersion = 1
	dumpBufferBytes     = 256 << 10
	maxRootBytes        = 64 << 20
)

// DumpPrefixBytes is the number of bytes that IsDump needs.
const DumpPrefixBytes = 8

// IsDump reports whether a memory dump that begins with prefix is for this package to load.
func IsDump(prefix [DumpPrefixBytes]byte) bool {
	version, invertedVersion := binary.LittleEndian.Uint32(prefix[:]), binary.LittleEndian.Uint32(prefix[4:])
	return invertedVersion == ^version && (version == FormatVersion || version == initialStateVersion)
}

func (s *State) listTables() []*memory.Table {
	return []*memory.Table{
		&s.transactions.table, &s.participations.table, &s.messages.table, &s.transactionNumbers,
		&s.counters, &s.locks, &s.subscriptions, &s.subscribers, &s.idleSubscriptions, &s.outbox,
		&s.scheduledStarts, &s.messageWaiters.heads, &s.messageIndex.heads,
	}
}

// listContainers takes the index of the leader's work, which Apply never reads and therefore does not maintain.
func (s *State) listContainers(leaderWork *memory.Set) (containers []memory.Container) {
	for _, table := range s.listTables() {
		containers = append(containers, table)
	}
	return append(containers, leaderWork, &s.timers, &s.messageWaiters.tails, &s.lockWaiters, &s.blockedWaiters,
		&s.messageIndex.tails, &s.copyIndex, &s.wakeUps, &s.prepared)
}

func (s *State) hashState(encodedRoot []byte, containers []memory.Container) uint64 {
	buffer := slices.Clone(encodedRoot)
	for _, container := range containers {
		buffer = binary.LittleEndian.AppendUint64(buffer, container.GetHash())
	}
	return xxh3.Hash(binary.LittleEndian.AppendUint64(buffer, s.data.GetHash()))
}

// Load fills a new State from a memory dump for which IsDump holds. It verifies and returns the state hash, so a dump
// is accepted only with its own data.
func (s *State) Load(source io.Reader) (stateHash uint64, err error) {
	stateHash, err = s.loadDump(bufio.NewReaderSize(source, dumpBufferBytes))
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, memory.ErrMalformed) {
		return 0, fmt.Errorf("%w: reading the memory dump: %w", platform.ErrCorrupt, err)
	}
	return stateHash, err
}

func (s *State) loadDump(reader *bufio.Reader) (stateHash uint64, err error) {
	var header dumpHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return 0, err
	}
	root := make([]byte, min(header.RootBytes, maxRootBytes))
	if _, err := io.ReadFull(reader, root); err != nil {
		return 0, err
	}
	s.root.Reset()
	if err := s.root.UnmarshalVT(root); err != nil {
		return 0, fmt.Errorf("%w: %w", memory.ErrMalformed, err)
	}
	if hasAppliedEntry := s.root.Time != 0; hasAppliedEntry && header.FormatVersion == initialStateVersion {
		return 0, fmt.Errorf("reading the memory dump: %w", formatversion.CheckSupported(header.FormatVersion))
	}
	containers := s.listContainers(&memory.Set{})
	for _, container := range containers {
		if err := container.Load(reader); err != nil {
			return 0, err
		}
	}
	stateHash = s.hashState(root, containers)
	if stateHash != header.StateHash {
		return 0, fmt.Errorf("%w: the snapshot's memory and data have the state hash %016x, expected %016x",
			platform.ErrCorrupt, stateHash, header.StateHash)
	}
	if len(s.root.Streams) != s.shardMap.GetGroupCount() {
		return 0, fmt.Errorf("%w: the snapshot is from a cluster of %d groups, but the topology has %d",
			platform.ErrUnsupportedFormat, len(s.root.Streams), s.shardMap.GetGroupCount())
	}
	s.isGroupCountVerified = true
	s.buildRoutes()
	return stateHash, nil
}
