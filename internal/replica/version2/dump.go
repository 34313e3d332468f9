package version2

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The keys of the items in the set of the leader's work.
const (
	workTransaction    = 0
	workScheduledStart = 1
)

func (t *table) listKeys() []string { return slices.Sorted(maps.Keys(t.values)) }

func decodeNumberKey(key string) uint64 {
	number, _ := binary.Uvarint([]byte(key))
	return number
}

// buildLeaderWork returns the index of everything that waits for an action of the leader.
func (s *State) buildLeaderWork() *orderedSet {
	work := &orderedSet{}
	isFetch := func(operation *version2pb.PendingOperation) bool { return operation.Kind == operationFetch }
	for _, key := range s.transactions.table.listKeys() {
		var t openTransaction
		t.decodeFields(s.transactions.table.values[key])
		if t.isRunnable() || t.needsVerdict() || slices.ContainsFunc(t.Pending, isFetch) {
			work.insertItem(setItem{Key: workTransaction, Rank: decodeNumberKey(key)})
		}
	}
	for _, key := range s.scheduledStarts.listKeys() {
		work.insertItem(setItem{Key: workScheduledStart, Rank: decodeNumberKey(key)})
	}
	return work
}

// needsVerdict reports whether the program has ended and its replays have not been judged.
func (t *openTransaction) needsVerdict() bool {
	return t.Phase == phaseFinished && t.Ending.Attesters == 0
}

// EncodeDump returns the memory dump and the state hash that the first release would have for the state.
func (s *State) EncodeDump() (dump []byte, stateHash uint64) {
	s.flushRecords()
	root := wire.Encode(s.root)
	body, hashed := slices.Clone(root), slices.Clone(root)
	addContainer := func(elements [][]byte) {
		var hash uint64
		body = binary.AppendUvarint(body, uint64(len(elements)))
		for _, element := range elements {
			body, hash = append(body, element...), hash+xxh3.Hash(element)
		}
		hashed = binary.LittleEndian.AppendUint64(hashed, hash)
	}
	for _, table := range s.listTables() {
		addContainer(table.encodeElements())
	}
	for _, set := range slices.Insert(s.listSets(), 0, s.buildLeaderWork()) {
		addContainer(set.encodeElements())
	}
	stateHash = xxh3.Hash(binary.LittleEndian.AppendUint64(hashed, s.data.GetHash()))
	version := max(s.root.FormatVersion, initialStateVersion)
	header, _ := binary.Append(nil, binary.LittleEndian, dumpHeader{version, ^version, uint32(len(root)), stateHash})
	return append(header, body...), stateHash
}

func (t *table) encodeElements() (elements [][]byte) {
	for _, key := range t.listKeys() {
		lengths := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(key))), uint64(len(t.values[key])))
		elements = append(elements, slices.Concat(lengths, []byte(key), t.values[key]))
	}
	return elements
}

func (s *orderedSet) encodeElements() (elements [][]byte) {
	for _, item := range s.getTree().Items() {
		element, _ := binary.Append(nil, binary.LittleEndian, []uint64{item.Key, item.Rank, item.Value})
		elements = append(elements, element)
	}
	return elements
}
