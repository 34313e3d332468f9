package checker

import (
	"bytes"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

const (
	// maxTimeLead and maxTimeLag bound the difference between an entry's time and the true time of its
	// proposal. The lead is the tolerance within which clocks agree; the lag adds the age of a sample.
	maxTimeLead = 500 * time.Millisecond
	maxTimeLag  = 1500 * time.Millisecond
	// maxTimeGain bounds how much more log time than true time passes between two entries, and therefore how
	// early a deadline, timeout or TTL ends.
	maxTimeGain = 700 * time.Millisecond
	// Within a term, an entry's elapsed time may omit 1/maxDriftDivisor of the true interval, and roundingMicroseconds.
	maxDriftDivisor      = 10_000
	roundingMicroseconds = 2
	// seedFragmentBytes of an entry's random seed identify the entry.
	seedFragmentBytes = 8
)

// groupLog is the committed log of one group, and the state that results from it.
type groupLog struct {
	// claimants has each transaction that has claimed a fetch, by number.
	claimants map[uint64]*transaction
	group     int
	state     *engine.State
	data      *MemoryData
	// cuts is in order of epoch.
	cuts []*backupCut
	// entries holds every index that a replica has applied, up to lastIndex.
	entries   map[uint64]committedEntry
	lastIndex uint64
	// stateHash is the hash at lastIndex, and stateHashes holds every earlier one too.
	stateHash   uint64
	stateHashes map[uint64]bool
	// proposals is keyed by the hash of the entry's data.
	proposals map[uint64]proposal
	// syncedTails holds what each machine has synced to its log behind the last committed entry.
	syncedTails [platform.GroupSize][]byte
	// minimumLead is the lowest lead of an entry over the true time, by the time from which its timers count.
	minimumLead time.Duration
	// lastProposal belongs to the last entry, and time is that entry's.
	lastProposal proposal
	time         logTime
	// termStartTime is the true time of the first proposal in the term of lastProposal.
	termStartTime int64

	openTransactions []*transaction
	// outcomes is in order of the history, and blockEnds[n] is their number after the block with sequence n.
	outcomes  []*transaction
	blockEnds []int
	// activation is the highest Deployment.activation that was acknowledged.
	activation uint64
}

type committedEntry struct{ dataHash, stateHash, attestedHash uint64 }

type proposal struct {
	trueTime int64
	term     uint64
	TimeAllowance
}

// TimeAllowance is how late timers may end because a restarted leader cannot tell which clocks are wrong.
// Nothing allows a timer to end early.
type TimeAllowance struct {
	// Lag is added to maxTimeLag for Entry.time, and Lead to maxTimeLead for Entry.latest_time.
	Lag, Lead time.Duration
}

func newGroupLog(group int, state *engine.State) *groupLog {
	g := &groupLog{
		group: group, state: state, blockEnds: []int{0}, claimants: map[uint64]*transaction{},
		entries: map[uint64]committedEntry{}, proposals: map[uint64]proposal{}, minimumLead: maxTimeLead,
	}
	g.data = NewMemoryData()
	g.state.AttachData(g.data)
	g.stateHash = g.state.GetHash()
	g.stateHashes = map[uint64]bool{g.stateHash: true}
	return g
}

// MemoryData implements engine.Data with the hash function of package datastore.
type MemoryData struct {
	values map[string][]byte
	hash   uint64
}

// NewMemoryData returns an empty store.
func NewMemoryData() *MemoryData { return &MemoryData{values: map[string][]byte{}} }

// Clone returns an independent copy.
func (d *MemoryData) Clone() *MemoryData { return &MemoryData{maps.Clone(d.values), d.hash} }

// Get implements engine.Data.
func (d *MemoryData) Get(address []byte) []byte { return d.values[string(address)] }

// GetHash implements engine.Data.
func (d *MemoryData) GetHash() uint64 { return d.hash }

// ListAddresses implements engine.Data.
func (d *MemoryData) ListAddresses(shards *keyspace.ShardSet) [][]byte {
	return shards.SelectAddresses(d.values)
}

// Put implements engine.Data.
func (d *MemoryData) Put(address, value []byte) {
	if previous := d.Get(address); len(previous) > 0 {
		d.hash -= xxh3.HashSeed(previous, xxh3.Hash(address))
		delete(d.values, string(address))
	}
	if len(value) > 0 {
		d.hash += xxh3.HashSeed(value, xxh3.Hash(address))
		d.values[string(address)] = bytes.Clone(value)
	}
}

// GetState returns the state after the last committed entry of a group. The caller must not modify it.
func (c *Checker) GetState(group int) *engine.State { return c.groups[group].state }

// GetLastIndex returns the highest index that a replica of the group has applied.
func (c *Checker) GetLastIndex(group int) uint64 { return c.groups[group].lastIndex }

// ObserveLogSync records bytes that have become durable in the log files of a machine.
func (c *Checker) ObserveLogSync(node platform.NodeID, data []byte) {
	tail := &c.groups[node.Group].syncedTails[node.Slot]
	*tail = append(*tail, data...)
}

// ObserveProposal records that the leader of term proposes an entry.
func (c *Checker) ObserveProposal(group int, term uint64, data []byte, allowance TimeAllowance) {
	c.groups[group].proposals[xxh3.Hash(data)] = proposal{c.getTrueTime(), term, allowance}
}

// ObserveEntry checks that a replica applies the committed entry, and reports whether it is the first to do so.
func (c *Checker) ObserveEntry(node platform.NodeID, index uint64, data []byte) (isFirst bool) {
	g, dataHash := c.groups[node.Group], xxh3.Hash(data)
	if index <= g.lastIndex {
		if committed, exists := g.entries[index]; !exists || committed.dataHash != dataHash {
			Fail(CheckLogAgreement, "node %v applies an entry at index %d that differs from the one that was applied first", node, index)
		}
		return false
	}
	g.lastIndex = index
	if len(data) > 0 {
		entry := &enginepb.Entry{}
		decodeMessage(bytes.Clone(data), entry)
		g.checkMajoritySync(node, entry)
		g.checkEntryTime(entry, g.proposals[dataHash])
		g.checkElapsedTime(entry, g.proposals[dataHash])
		c.proposalTime = g.proposals[dataHash].trueTime
		c.applyEntry(g, entry)
		g.checkInvariants()
		g.stateHash = g.state.GetHash()
		g.stateHashes[g.stateHash] = true
		if index%reloadInterval == 0 {
			c.checkRebuiltIndexes(g)
		}
	}
	g.entries[index] = committedEntry{dataHash, g.stateHash, g.state.GetAttestedHash()}
	return true
}

func (g *groupLog) checkInvariants() {
	err := g.state.CheckInvariants()
	if err != nil {
		Fail(CheckInvariant, "after index %d: %v", g.lastIndex, err)
	}
}

// ObserveStateHash checks the hash of a replica after the entry at index.
func (c *Checker) ObserveStateHash(node platform.NodeID, index, stateHash uint64) {
	if expected := c.groups[node.Group].entries[index].stateHash; stateHash != expected {
		Fail(CheckStateHash, "node %v has the state hash %016x at index %d, expected %016x", node, stateHash, index, expected)
	}
}

// ObserveAttestedHash checks the hash of a replica's uncached containers after the entry at index.
func (c *Checker) ObserveAttestedHash(node platform.NodeID, index, attestedHash uint64) {
	if expected := c.groups[node.Group].entries[index].attestedHash; attestedHash != expected {
		Fail(CheckStateHash, "node %v has the attested hash %016x at index %d, expected %016x", node, attestedHash, index, expected)
	}
}

// ObserveSnapshot checks the hash of a state that a replica has loaded.
func (c *Checker) ObserveSnapshot(node platform.NodeID, stateHash uint64) {
	if !c.groups[node.Group].stateHashes[stateHash] {
		Fail(CheckStateHash, "node %v has loaded a snapshot with the state hash %016x, which the group never had", node, stateHash)
	}
}

// findSeed returns the position in tail of the first intact seedFragmentBytes of seed, or len(tail). The framing and the
// compression of the log can each split the seed at any byte.
func findSeed(tail, seed []byte) int {
	for ; len(seed) >= seedFragmentBytes; seed = seed[1:] {
		if position := bytes.Index(tail, seed[:seedFragmentBytes]); position >= 0 {
			return position
		}
	}
	return len(tail)
}

// checkMajoritySync finds an entry in the log files by its random seed. A log is written in order, so the bytes before
// the entry, and a tail without it, hold no entry that commits later.
func (g *groupLog) checkMajoritySync(node platform.NodeID, entry *enginepb.Entry) {
	copyCount := 0
	for slot, tail := range g.syncedTails {
		position := findSeed(tail, entry.RandomSeed)
		if position < len(tail) {
			copyCount++
		}
		g.syncedTails[slot] = tail[:copy(tail, tail[position:])]
	}
	if copyCount < platform.Majority {
		Fail(CheckDurability, "node %v applies index %d, which only %d machines have synced; %d are required", node, g.lastIndex, copyCount, platform.Majority)
	}
}

func (g *groupLog) checkEntryTime(entry *enginepb.Entry, proposed proposal) {
	lead := time.Duration(max(entry.Time, g.state.GetTime())-proposed.trueTime) * time.Microsecond
	if lead > maxTimeLead || -lead > maxTimeLag+proposed.Lag {
		Fail(CheckTime, "the time of group %d at index %d differs from the true time by %v; the limits are -%v and %v",
			g.group, g.lastIndex, lead, maxTimeLag+proposed.Lag, maxTimeLead)
	}
	if gain := lead - g.minimumLead; gain > maxTimeGain {
		Fail(CheckTime, "the time of group %d at index %d has gained %v on the true time, so deadlines end early; the limit is %v",
			g.group, g.lastIndex, gain, maxTimeGain)
	}
	timerLead := max(lead, time.Duration(entry.LatestTime-proposed.trueTime)*time.Microsecond)
	if timerLead > maxTimeLead+proposed.Lead || -timerLead > maxTimeLag {
		Fail(CheckTime, "the timers of group %d at index %d count from a time that differs from the true time by %v; the limits are -%v and %v",
			g.group, g.lastIndex, timerLead, maxTimeLag, maxTimeLead+proposed.Lead)
	}
	g.minimumLead = min(g.minimumLead, timerLead)
}

// checkElapsedTime requires that the monotonic time never gains on the true time, and loses only between leaders.
func (g *groupLog) checkElapsedTime(entry *enginepb.Entry, proposed proposal) {
	interval := proposed.trueTime - g.lastProposal.trueTime
	var minimum int64
	if proposed.term == g.lastProposal.term {
		minimum = interval - interval/maxDriftDivisor - roundingMicroseconds
	} else {
		g.termStartTime = proposed.trueTime
	}
	if entry.ElapsedTime < minimum || entry.ElapsedTime > interval {
		Fail(CheckTime, "index %d of group %d has an elapsed time of %d µs, expected %d to %d", g.lastIndex, g.group, entry.ElapsedTime, minimum, interval)
	}
	g.lastProposal = proposed
}

// maxLeaseWait is the longest time for which a new leader may defer timers, while an earlier one has a lease.
const maxLeaseWait = 1650 * time.Millisecond

// applyEntry passes a committed entry to the state machine and to the models.
func (c *Checker) applyEntry(g *groupLog, entry *enginepb.Entry) {
	if g.state.BeginsBackupEpoch(entry) {
		g.recordCut(entry.BackupCut.Epoch)
	}
	c.entryCount++
	now := max(entry.Time, g.state.GetTime())
	g.time = logTime{now, g.time.monotonic + entry.ElapsedTime}
	c.markOverdueLockWaits(g)
	c.markOverdueTransactions(g)
	timerStart := c.newTimerStart(entry, g.time)
	c.raisedTime = findRaisedTime(g, entry.Chunks)
	c.noteArrivals(g, entry.Chunks, timerStart)
	for _, start := range entry.Starts {
		if c.isServed(g, keyspace.GetTransactionShard(start.Id)) {
			c.applyStart(g, start, timerStart)
		}
	}
	for _, accepted := range entry.Messages {
		if c.isServed(g, keyspace.GetShard(accepted.Content.Address)) {
			c.applyClientMessage(accepted, now, timerStart)
		}
	}
	for _, step := range entry.Steps {
		if step.StartPosition != 0 {
			if id := entry.Starts[step.StartPosition-1].Id; c.isServed(g, keyspace.GetTransactionShard(id)) {
				c.addOperations(c.transactions[id], step, timerStart)
			}
		} else if stored := g.state.FindTransaction(step.Transaction); stored != nil && stored.Ending == nil {
			t := c.transactions[stored.Id]
			c.addOperations(t, step, timerStart)
			c.checkUnresolvedCauses(g, t, stored)
			t.hasHeldPanic = t.isHeldPanic(stored, entry, step)
		} else {
			c.countEvent("voided step")
		}
	}
	for _, decision := range entry.Decisions {
		c.checkNamedIntents(g, decision)
	}
	migrating := c.addMigrationTargets(g, entry.Migrations)
	if timerStart.logTime > now {
		c.countEvent("timer margin")
	}
	if len(entry.ReplayRequests) > 0 {
		c.countEvent("repeated replay")
	}
	if len(entry.Exclusion.GetDeployments()) > 0 {
		c.countEvent("exclusion")
	}

	entryBytes, outboxBytes := entry.SizeVT(), g.state.GetUsage().OutboxBytes
	result := g.state.Apply(entry)
	c.checkEntryBound(g, entryBytes, outboxBytes, result)
	c.recordIntents(g, entry, result)

	// The commit of a move raises the time of its target to that of its source.
	c.entryTime, now, g.time.wall = now, g.state.GetTime(), g.state.GetTime()
	c.followMoves(g, result.PreviousShardMap)
	g.resolveMigrations(migrating)
	if g.state.HasBacklog() {
		c.countEvent("wake-up spans entries")
	}
	for _, stored := range result.Runnable {
		if c.getTransaction(stored.Id).start == nil {
			c.addFollowUp(g, stored, timerStart)
		}
	}
	c.applyFetchCommands(g, entry, result)
	c.applyCancellations(entry, result.Cancellations)
	for _, fetch := range result.Claimed {
		c.getFetch(fetch.Operation.Body).claimCount++
		t := c.transactions[fetch.Transaction.Id]
		t.hasClaim = t.hasClaim || script.HasEffects(fetch.Operation.Endpoint)
	}
	// A transaction can receive a message from one that commits in the same entry.
	outcomeCount := len(g.outcomes)
	if result.EncodedBlock != nil {
		c.recordOutcomes(g, result.EncodedBlock)
	}
	for _, stored := range result.Runnable {
		c.extendRecord(c.transactions[stored.Id], stored.Record, now)
	}
	// A transaction that takes its step in the entry of its choice is not in result.Runnable.
	for _, step := range entry.Steps {
		if stored := g.state.FindTransaction(step.Transaction); stored != nil && stored.IsSuspended() {
			c.extendRecord(c.transactions[stored.Id], stored.Record, now)
		}
	}
	for _, stored := range result.Replays {
		c.extendRecord(c.transactions[stored.Id], stored.Record, now) // The last step may have rejected a message.
		if t := c.transactions[stored.Id]; !t.isFinished {
			t.isFinished, t.finishTimes = true, c.listGroupTimes()
		}
	}
	for _, t := range g.outcomes[outcomeCount:] {
		c.checkOutcome(t, g.time)
	}
	c.checkDeadlines(g, entry)
}
