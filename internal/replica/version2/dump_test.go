package version2

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The keys of the items in the set of the leader's work.
const (
	workTransaction    = 0
	workScheduledStart = 1
)

// buildLeaderWork returns the index of everything that waits for an action of the leader.
func (s *State) buildLeaderWork() *memory.Set {
	work := &memory.Set{}
	isFetch := func(operation *version2pb.PendingOperation) bool { return operation.Kind == operationFetch }
	for key, encoded := range visitSorted(&s.transactions.table) {
		var t openTransaction
		t.decodeFields(encoded)
		if t.isRunnable() || t.needsVerdict() || slices.ContainsFunc(t.Pending, isFetch) {
			work.Insert(memory.Item{Key: workTransaction, Rank: decodeNumberKey(key)})
		}
	}
	for key := range visitSorted(&s.scheduledStarts) {
		work.Insert(memory.Item{Key: workScheduledStart, Rank: decodeNumberKey(key)})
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
	root, containers := wire.Encode(s.root), s.listContainers(s.buildLeaderWork())
	version := max(s.root.FormatVersion, initialStateVersion)
	header := dumpHeader{version, ^version, uint32(len(root)), s.hashState(root, containers)}
	// Writes to memory cannot fail.
	dump, _ = binary.Append(nil, binary.LittleEndian, header)
	output := bytes.NewBuffer(append(dump, root...))
	writer := bufio.NewWriter(output)
	for _, container := range containers {
		view := container.FreezeContent()
		_ = view.Dump(writer)
		view.Release()
	}
	_ = writer.Flush()
	return output.Bytes(), header.StateHash
}
