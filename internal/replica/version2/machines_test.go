package version2

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// machine is the state of one group, in either implementation.
type machine interface {
	// applyEntry returns the encoded history block, or nil.
	applyEntry(entry *enginepb.Entry) ([]byte, error)
	// findTransaction returns nil unless id is open.
	findTransaction(id string) (number uint64, transaction *enginepb.Transaction)
	getStream(group int) *enginepb.Stream
	getChunk(group int, sequence uint64) []byte
	getValue(address []byte) []byte
	listScheduledStarts() (sequences []uint64, starts []*enginepb.Start)
	hasWakeUps() bool
}

type frozenMachine struct{ *State }

func newFrozenMachine(group, groupCount int) machine {
	return frozenMachine{New(group, groupCount, newMapData())}
}

func (m frozenMachine) applyEntry(entry *enginepb.Entry) ([]byte, error) {
	entry.FormatVersion = FormatVersion
	_, block, err := m.Apply(wire.Encode(entry))
	return block, err
}

func (m frozenMachine) findTransaction(id string) (uint64, *enginepb.Transaction) {
	number, isOpen := m.findTransactionNumber(id)
	if !isOpen {
		return 0, nil
	}
	return number, decodeNew[enginepb.Transaction](m.transactions.findRecord(number).appendEncoding(nil))
}

func (m frozenMachine) getStream(group int) *enginepb.Stream {
	return decodeNew[enginepb.Stream](wire.Encode(m.root.Streams[group]))
}

func (m frozenMachine) getChunk(group int, sequence uint64) []byte {
	content, _ := m.outbox.Get(new(chunkKey).encodeKey(group, sequence))
	return content
}

func (m frozenMachine) getValue(address []byte) []byte { return m.data.Get(address) }

func (m frozenMachine) listScheduledStarts() (sequences []uint64, starts []*enginepb.Start) {
	for key, encoded := range visitSorted(&m.scheduledStarts) {
		sequences = append(sequences, decodeNumberKey(key))
		starts = append(starts, decodeNew[enginepb.Start](slices.Clone(encoded)))
	}
	return sequences, starts
}

func (m frozenMachine) hasWakeUps() bool { return m.wakeUps.GetCount() > 0 }

// describeContents reports which kinds of content the state has.
func (m frozenMachine) describeContents() map[string]bool {
	return map[string]bool{
		"unacknowledged chunks": m.outbox.GetCount() > 0, "scheduled starts": m.scheduledStarts.GetCount() > 0,
		"wake-ups": m.hasWakeUps(), "prepared transactions": m.prepared.GetCount() > 0,
		"lock waiters": m.lockWaiters.GetCount() > 0, "blocked waiters": m.blockedWaiters.GetCount() > 0,
		"monotonic timers": m.root.MonotonicTimerCount > 0, "idle subscriptions": m.idleSubscriptions.GetCount() > 0,
		"copies of publications": m.copyIndex.GetCount() > 0, "reservations": m.counters.GetCount() > 0,
	}
}

// convertState returns the converted state, with a copy of the data.
func convertState(source *State) (*engine.State, error) {
	data := source.data.(*mapData)
	state := engine.New(source.group, source.shardMap.GetGroupCount())
	state.AttachData(&mapData{maps.Clone(data.values), data.hash})
	importer := state.BeginImport(source.ExportRoot())
	source.ExportRecords(importer)
	if err := importer.Finish(); err != nil {
		return nil, err
	}
	return state, state.CheckInvariants()
}

// convertMachine also requires that a replica which has loaded a snapshot of the state converts it alike.
func (m frozenMachine) convertMachine() (machine, error) {
	converted, err := convertState(m.State)
	if err != nil {
		return nil, err
	}
	dump, _ := m.encodeDump()
	loaded := New(m.group, m.shardMap.GetGroupCount(), m.data)
	if _, err := loaded.Load(bytes.NewReader(dump)); err != nil {
		return nil, err
	}
	peer, err := convertState(loaded)
	if err == nil && peer.GetHash() != converted.GetHash() {
		err = errors.New("the state and its snapshot are converted to different states")
	}
	return engineMachine{converted}, err
}

type engineMachine struct{ *engine.State }

func (m engineMachine) applyEntry(entry *enginepb.Entry) ([]byte, error) {
	entry.FormatVersion = NextFormatVersion
	result := m.Apply(decodeNew[enginepb.Entry](wire.Encode(entry)))
	block, err := slices.Clone(result.EncodedBlock), result.OwnershipError
	// Version 2 does not check the starts of programs, so they are accepted before any other entry.
	if sequences := m.ListStartChecks(); len(sequences) > 0 && err == nil {
		checks := &enginepb.Entry{Time: entry.Time, LatestTime: entry.LatestTime}
		for _, sequence := range sequences {
			checks.StartChecks = append(checks.StartChecks, &enginepb.StartCheck{Sequence: sequence, Deployment: 1})
		}
		nextBlock, err := m.applyEntry(checks)
		return append(block, nextBlock...), err
	}
	return block, cmp.Or(err, m.CheckInvariants())
}

func (m engineMachine) findTransaction(id string) (uint64, *enginepb.Transaction) {
	number, isOpen := m.FindTransactionNumber(id)
	if !isOpen {
		return 0, nil
	}
	return number, &m.FindTransaction(number).Transaction
}

func (m engineMachine) getStream(group int) *enginepb.Stream { return m.GetStream(group) }

func (m engineMachine) getChunk(group int, sequence uint64) []byte {
	return m.GetChunk(group, sequence)
}

func (m engineMachine) getValue(address []byte) []byte { return m.GetValue(address) }

func (m engineMachine) listScheduledStarts() (sequences []uint64, starts []*enginepb.Start) {
	_, sequences = m.ListLeaderWork()
	for _, sequence := range sequences {
		starts = append(starts, m.GetScheduledStart(sequence))
	}
	return sequences, starts
}

func (m engineMachine) hasWakeUps() bool { return m.HasWakeUps() }
