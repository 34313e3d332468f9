package engine

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// The release of format version 3 could lose a map value from its cache when the value's length needed a longer varint
// than before. Transactions then read no value or an older one: a misread. Whether that happened depended on the cache,
// and the log has no values that were read. Its only evidence is the record hash of each step.
//
// Under that version, Apply therefore accepts a step whose hash is that of a misread, and changes the record to match.
// Outcomes stay as they were acknowledged, while the data store keeps the committed values. A log without a misread has
// no such step, and is applied as by that release.

// LostMapValuesRemedy ends the messages about damage that a replica cannot repair.
const LostMapValuesRemedy = `see "Lost map values" in docs/upgrade.md`

const (
	// minLostValueBytes is the smallest length with a varint of two bytes.
	minLostValueBytes = 128
	// maxOlderValueCount bounds the older values of one value, which several addresses may have.
	maxOlderValueCount = 8
	// maxEarlierValueCount bounds the lists of replacedValues and earlierValues.
	maxEarlierValueCount = 64
)

// StepID identifies a step in the log.
type StepID struct {
	Transaction, RecordHash uint64
	// Time is that of the step's entry.
	Time int64
}

// LostValueHandler is the environment that a State needs for data with lost map values.
type LostValueHandler interface {
	// RepairData is called by Load for a dump of format version 3 that no longer has its stateHash. It may change the data
	// store. isExpectedHash reports whether the dump was written with dataHash. Load fails unless isRepaired is set.
	RepairData(stateHash uint64, isExpectedHash func(dataHash uint64) bool) (isRepaired bool, err error)
	// PutKeepingHash is Data.Put without an effect on Data.GetHash.
	PutKeepingHash(address, value []byte)
	// ResetDataHash makes Data.GetHash depend only on the values again.
	ResetDataHash()
	// ReportMisread is called for a step that ran on a misread value.
	ReportMisread(transactionID string)
	// RecordSupersededStep makes IsStepSuperseded true for step, also after a restart.
	RecordSupersededStep(step StepID) error
	IsStepSuperseded(step StepID) bool
}

// lostValueTracker is not replicated. It knows only the entries since the last Load.
type lostValueTracker struct {
	state   *State
	handler LostValueHandler
	// isDamaged is set by the first misread or repair. isSuspect is also set by a write that may have been lost.
	isDamaged, isSuspect bool
	// olderValues maps the hash of each value that may have been lost to the values that it has replaced.
	olderValues valueLists
	// replacedValues maps the hash of an address to its former values. The database of the other release may have had
	// any of them, so earlierValues has them for each hash of olderValues.
	replacedValues, earlierValues valueLists
	// hasShortSuspects is set if olderValues has the hash of a value below minLostValueBytes.
	hasShortSuspects bool
	// suspectCounters has the addresses of the counters that a lost value may have overwritten.
	suspectCounters map[string]bool
	// suspectKeys maps the address of each suspect key to whether it is quarantined; see upgrade_damage.go.
	suspectKeys map[string]bool
	// grownKeys has the addresses whose present values may have been lost.
	grownKeys map[string]bool
	// unprovenCause is for CheckLogProven.
	unprovenCause string
	// stepHistories is indexed by transaction number. term is the Raft term of the present entry.
	stepHistories map[uint64]*stepHistory
	term          uint64
	// unverifiedFailures is the result of GetUnverifiedFailures. Under format version 3, stepHistories has its keys.
	unverifiedFailures map[uint64]*enginepb.Failure
	// successorHashes maps a transaction number to the record hash of the predicted successor of its last stale step.
	successorHashes map[uint64]uint64
	// verifiedRecords has the numbers of runnable transactions that have had no suspect choice since their last step.
	verifiedRecords map[uint64]bool
	// outboxes is indexed by group.
	outboxes []outboxReplay
}

// TrackLostValues must precede Load and Apply for data that the release of format version 3 may have written.
func (s *State) TrackLostValues(handler LostValueHandler) {
	s.accounts.lostValues = &lostValueTracker{
		state: s, handler: handler, suspectCounters: map[string]bool{}, suspectKeys: map[string]bool{}, grownKeys: map[string]bool{},
		stepHistories: map[uint64]*stepHistory{}, unverifiedFailures: map[uint64]*enginepb.Failure{},
		successorHashes: map[uint64]uint64{}, verifiedRecords: map[uint64]bool{},
		outboxes: make([]outboxReplay, s.groupCount),
	}
}

// getLostValueTracker returns nil if no entry can come from the release of format version 3.
func (s *State) getLostValueTracker() *lostValueTracker {
	if s.HasVersion4() {
		return nil
	}
	return s.accounts.lostValues
}

// mayHaveLostMapValues reports whether a replica that runs the release of format version 3 may have another state
// after the same entries.
func (s *State) mayHaveLostMapValues() bool {
	tracker := s.getLostValueTracker()
	return tracker != nil && tracker.isSuspect
}

// HasLostMapValues reports whether this replica has seen a misread or repaired its snapshot, and the group has not
// reached format version 4. Its state hash may then differ from that of a correct peer; see resetHashesAtVersion4.
func (s *State) HasLostMapValues() bool {
	return s.mayHaveLostMapValues() && s.accounts.lostValues.isDamaged
}

// resetHashesAtVersion4 removes the past from the state hash before the first entry of format version 4.
//
// A group's log has no evidence of a misread by another group's transaction. Replicas that have replayed it from
// different snapshots therefore have the same values and outcomes, but different output hashes and data hashes.
func (s *State) resetHashesAtVersion4(entry *enginepb.Entry) {
	if s.HasVersion4() || entry.FormatVersion < formatversion.Version4 {
		return
	}
	s.root.OutputHash = 0
	s.markVersion3Chunks()
	if tracker := s.accounts.lostValues; tracker != nil {
		tracker.handler.ResetDataHash()
		*tracker = lostValueTracker{state: s, handler: tracker.handler, unverifiedFailures: tracker.unverifiedFailures}
	}
}

// observeWrite is called before the data store gets the value of a modified account.
func (l *lostValueTracker) observeWrite(a *account) {
	if l.state.HasVersion4() {
		return
	}
	if len(a.stored.value) > 0 {
		l.replacedValues.addValue(xxh3.Hash(a.address), a.stored.value, maxEarlierValueCount)
	}
	getVarintSize := func(value []byte) int { return protowire.SizeVarint(uint64(len(value))) }
	growth := getVarintSize(a.value) - getVarintSize(a.stored.value)
	if growth > 0 && !l.suspectKeys[string(a.address)] && !l.state.IsQuiesced() {
		l.suspectKeys[string(a.address)] = false // The log proves the new value.
	}
	if growth <= 0 {
		return
	}
	l.isSuspect = true
	valueHash := xxh3.Hash(a.value)
	l.olderValues.addValue(valueHash, a.stored.value, maxOlderValueCount)
	for _, value := range l.replacedValues.byHash[xxh3.Hash(a.address)] {
		if !bytes.Equal(value, a.stored.value) {
			l.earlierValues.addValue(valueHash, value, maxEarlierValueCount)
		}
	}
	// The last bytes of the length overwrote the first bytes of the address.
	length := protowire.AppendVarint(nil, uint64(len(a.value)))
	if prefix := length[len(length)-growth:]; keyspace.GetKind(prefix) == keyspace.Counter {
		l.suspectCounters[string(prefix)+string(a.address[growth:])] = true
	}
}

// isSuspectValue reports whether the other release may have read another value in place of value.
func (l *lostValueTracker) isSuspectValue(value []byte) bool {
	return len(value) >= minLostValueBytes || l.hasShortSuspects && len(value) > 0 && l.olderValues.byHash[xxh3.Hash(value)] != nil
}

// NoteLostValue records that later steps of the log may have read olderValue instead of value. Only
// LostValueHandler.RepairData may call it.
func (s *State) NoteLostValue(value, olderValue []byte) {
	tracker := s.accounts.lostValues
	tracker.olderValues.addValue(xxh3.Hash(value), olderValue, maxOlderValueCount)
	tracker.hasShortSuspects = tracker.hasShortSuspects || len(value) < minLostValueBytes
}

// adoptMisreadValues is called when the program of t has ended. Each map entry that t writes after a misread gets the
// misread value while its account is in use, because the state hash of the other release covers that value.
func (s *State) adoptMisreadValues(t *Transaction) {
	isWrite := func(e effect) bool { return e.kind == effectWrite }
	if s.getLostValueTracker() == nil || !slices.ContainsFunc(t.local.effects, isWrite) {
		return
	}
	isWritten := map[string]bool{}
	for i := range t.local.effects {
		if e := &t.local.effects[i]; e.kind == effectWrite {
			isWritten[string(e.address)] = true
		}
	}
	// An executable without the SDK can repeat an operation ID, which then identifies no address.
	reads, readCounts := listValueReads(t.Record), map[uint32]int{}
	for _, read := range reads {
		readCounts[read.Operation]++
	}
	for _, read := range reads {
		h := t.local.findHold(read.Operation)
		if h == nil || h.kind != operationLock || read.Kind != operationLock || !h.exclusive ||
			readCounts[h.id] > 1 || !isWritten[string(h.address)] {
			continue
		}
		a := s.accounts.getAccount(h.address)
		if len(a.value) >= minLostValueBytes && !a.isModified() && !bytes.Equal(a.value, read.Value) {
			a.value, a.isMisread = bytes.Clone(read.Value), true
			a.stored = a.accountValue
		}
	}
}

// prepareMisreadWrite gives the data store the misread value if this entry has written the account. The other release
// subtracted that value's hash from the hash of the data, and never that of the lost value.
func (l *lostValueTracker) prepareMisreadWrite(a *account) {
	if slices.ContainsFunc(l.state.result.Changes, func(c Change) bool { return bytes.Equal(c.Address, a.address) }) {
		l.handler.PutKeepingHash(a.address, a.stored.value)
		a.isMisread = false
	}
}
