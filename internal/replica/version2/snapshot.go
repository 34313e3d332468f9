package version2

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
)

// A memory dump is a dumpHeader, the encoded root, the tables in the order of listTables, the set of the leader's
// work, and the sets in the order of listSets. Each container begins with the uvarint number of its elements. An
// element of a table is the uvarint lengths of key and value, then both. One of a set is three 64-bit integers.
//
// The state hash is the hash of the encoded root, the hash of each container in that order, and the hash of the data.
// A container's hash is the sum of the hashes of its elements. Fixed-size integers are little-endian.
type dumpHeader struct {
	FormatVersion, InvertedVersion uint32
	RootBytes                      uint32
	StateHash                      uint64
}

const (
	// initialStateVersion is in the header of a state that has applied no entry, and so has no format version yet.
	initialStateVersion = 1
	setItemBytes        = 24
	// minTableElementBytes is the size of two lengths and a key of one byte.
	minTableElementBytes = 3
)

// DumpPrefixBytes is the number of bytes that IsDump needs.
const DumpPrefixBytes = 8

// IsDump reports whether a memory dump that begins with prefix is for this package to load.
func IsDump(prefix [DumpPrefixBytes]byte) bool {
	version, invertedVersion := binary.LittleEndian.Uint32(prefix[:]), binary.LittleEndian.Uint32(prefix[4:])
	return invertedVersion == ^version && (version == FormatVersion || version == initialStateVersion)
}

// dumpedTable is a container that a dump has as a table.
type dumpedTable interface {
	// resetElements empties the container, and allocates memory for count elements.
	resetElements(count uint64)
	// loadElement retains key and value.
	loadElement(key, value []byte)
}

func (s *State) listTables() []dumpedTable {
	return []dumpedTable{
		&s.transactions, &s.participations, &s.messages, &s.transactionNumbers,
		&s.counters, &s.locks, &s.subscriptions, &s.subscribers, &s.idleSubscriptions, &s.outbox,
		&s.scheduledStarts, &s.messageWaiters, &s.messageIndex,
	}
}

func (s *State) listSets() []*orderedSet {
	return []*orderedSet{
		&s.timers, &s.messageWaiters.tails, &s.lockWaiters, &s.blockedWaiters, &s.messageIndex.tails,
		&s.copyIndex, &s.wakeUps, &s.prepared,
	}
}

// Load fills a new State from a memory dump for which IsDump holds. The state retains dump, which the caller must not
// modify. Load verifies and returns the state hash, so a dump is accepted only with its own data.
func (s *State) Load(dump []byte) (stateHash uint64, err error) {
	var header dumpHeader
	headerBytes, err := binary.Decode(dump, binary.LittleEndian, &header)
	reader := dumpReader{remaining: dump[headerBytes:], isMalformed: err != nil}
	root := reader.readBytes(uint64(header.RootBytes))
	hashed := slices.Clone(root)
	for _, table := range s.listTables() {
		hashed = binary.LittleEndian.AppendUint64(hashed, reader.readTable(table))
	}
	// Apply never reads the leader's work.
	var leaderWork orderedSet
	for _, set := range slices.Insert(s.listSets(), 0, &leaderWork) {
		hashed = binary.LittleEndian.AppendUint64(hashed, reader.readSet(set))
	}
	stateHash = xxh3.Hash(binary.LittleEndian.AppendUint64(hashed, s.data.GetHash()))

	s.root.Reset()
	switch {
	case reader.isMalformed || s.root.UnmarshalVT(root) != nil:
		return 0, fmt.Errorf("%w: the memory dump of %d bytes is malformed", platform.ErrCorrupt, len(dump))
	case header.FormatVersion != FormatVersion && s.root.Time != 0:
		return 0, fmt.Errorf("reading the memory dump: %w", formatversion.CheckSupported(header.FormatVersion))
	case stateHash != header.StateHash:
		return 0, fmt.Errorf("%w: the snapshot's memory and data have the state hash %016x, expected %016x",
			platform.ErrCorrupt, stateHash, header.StateHash)
	case len(s.root.Streams) != s.shardMap.GetGroupCount():
		return 0, fmt.Errorf("%w: the snapshot is from a cluster of %d groups, but the topology has %d",
			platform.ErrUnsupportedFormat, len(s.root.Streams), s.shardMap.GetGroupCount())
	}
	s.isGroupCountVerified = true
	s.buildRoutes()
	return stateHash, nil
}

// dumpReader returns zero values once isMalformed is set.
type dumpReader struct {
	remaining   []byte
	isMalformed bool
}

func (r *dumpReader) markMalformed() { r.remaining, r.isMalformed = nil, true }

func (r *dumpReader) readBytes(length uint64) (content []byte) {
	if length > uint64(len(r.remaining)) {
		r.markMalformed()
		return nil
	}
	content, r.remaining = r.remaining[:length:length], r.remaining[length:]
	return content
}

func (r *dumpReader) readUvarint() uint64 {
	number, length := binary.Uvarint(r.remaining)
	if length <= 0 {
		r.markMalformed()
		return 0
	}
	r.remaining = r.remaining[length:]
	return number
}

// readCount reads the number of the following elements, each of which has at least minElementBytes.
func (r *dumpReader) readCount(minElementBytes int) uint64 {
	count := r.readUvarint()
	if count > uint64(len(r.remaining)/minElementBytes) {
		r.markMalformed()
		return 0
	}
	return count
}

// readTable fills destination with keys and values that share memory with the dump.
func (r *dumpReader) readTable(destination dumpedTable) (hash uint64) {
	count := r.readCount(minTableElementBytes)
	destination.resetElements(count)
	for ; count > 0 && !r.isMalformed; count-- {
		element := r.remaining
		keyLength, valueLength := r.readCount(1), r.readCount(1)
		key, value := r.readBytes(keyLength), r.readBytes(valueLength)
		destination.loadElement(key, value)
		hash += xxh3.Hash(element[:len(element)-len(r.remaining)])
	}
	return hash
}

func (r *dumpReader) readSet(destination *orderedSet) (hash uint64) {
	for element := range slices.Chunk(r.readBytes(r.readCount(setItemBytes)*setItemBytes), setItemBytes) {
		destination.getTree().Load(setItem{
			Key:   binary.LittleEndian.Uint64(element),
			Rank:  binary.LittleEndian.Uint64(element[8:]),
			Value: binary.LittleEndian.Uint64(element[16:]),
		})
		hash += xxh3.Hash(element)
	}
	return hash
}
