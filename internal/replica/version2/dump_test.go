package version2

import (
	"encoding/binary"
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

// buildLeaderWork returns the index of everything that waits for an action of the leader.
func (s *State) buildLeaderWork() *orderedSet {
	work := &orderedSet{}
	isFetch := func(operation *version2pb.PendingOperation) bool { return operation.Kind == operationFetch }
	for number, encoded := range s.transactions.encoded {
		var t openTransaction
		t.decodeFields(encoded)
		if t.isRunnable() || t.needsVerdict() || slices.ContainsFunc(t.Pending, isFetch) {
			work.insertItem(setItem{Key: workTransaction, Rank: number})
		}
	}
	for key := range s.scheduledStarts.values {
		work.insertItem(setItem{Key: workScheduledStart, Rank: decodeNumberKey([]byte(key))})
	}
	return work
}

// needsVerdict reports whether the program has ended and its replays have not been judged.
func (t *openTransaction) needsVerdict() bool {
	return t.Phase == phaseFinished && t.Ending.Attesters == 0
}

// encodeDump returns the memory dump and the state hash that the first release would have for the state.
func (s *State) encodeDump() (dump []byte, stateHash uint64) {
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
		addContainer(encodeTableElements(table))
	}
	for _, set := range slices.Insert(s.listSets(), 0, s.buildLeaderWork()) {
		addContainer(set.encodeElements())
	}
	stateHash = xxh3.Hash(binary.LittleEndian.AppendUint64(hashed, s.data.GetHash()))
	version := max(s.root.FormatVersion, initialStateVersion)
	header, _ := binary.Append(nil, binary.LittleEndian, dumpHeader{version, ^version, uint32(len(root)), stateHash})
	return append(header, body...), stateHash
}

func encodeTableElements(source dumpedTable) (elements [][]byte) {
	addElement := func(key, value []byte) {
		lengths := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(key))), uint64(len(value)))
		elements = append(elements, slices.Concat(lengths, key, value))
	}
	source.(interface{ visitElements(func(key, value []byte)) }).visitElements(addElement)
	return elements
}

func (t *table) visitElements(visit func(key, value []byte)) {
	for key, value := range t.values {
		visit([]byte(key), value)
	}
}

func (t *numberedTable[T, P]) visitElements(visit func(key, value []byte)) {
	for number, value := range t.encoded {
		visit(binary.AppendUvarint(nil, number), value)
	}
}

func (m *multimap) visitElements(visit func(key, value []byte)) {
	for key, h := range m.heads {
		value := binary.AppendUvarint(binary.AppendUvarint(nil, h.item.Rank), h.item.Value)
		if h.hasTail {
			value = append(value, 1)
		}
		visit(binary.LittleEndian.AppendUint64(nil, key), value)
	}
}

func (s *orderedSet) encodeElements() (elements [][]byte) {
	for _, item := range s.getTree().Items() {
		element, _ := binary.Append(nil, binary.LittleEndian, []uint64{item.Key, item.Rank, item.Value})
		elements = append(elements, element)
	}
	return elements
}
