package disasters

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/replica/deadlock"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	clusterID     = "cluster"
	groupCount    = 3
	roundDuration = 10 * time.Millisecond
	downtime      = time.Hour
	committed     = "committed"
	open          = ""
)

type cluster struct {
	*testing.T
	runtime *execution.Runtime
	bank    *bank
	// random is nil for a cluster without delays.
	random *rand.Rand
	time   int64
	// source is the cluster that has run last before this one, or nil.
	source *cluster
	groups []*group
	// outcomes, knownIDs and answeredKeys stand for the history.
	outcomes     map[string]string
	knownIDs     map[string]bool
	answeredKeys []string
	// replies holds the replies that are on their way, by idempotency key.
	replies map[string]*programpb.Choice
	// store is nil without an archive.
	store      *store
	timelineID string
	// Unless withholdsConfirmations is set, the clients confirm each transaction that they have not seen abort, after a random delay.
	withholdsConfirmations bool
}

type group struct {
	*engine.State
	data     *checker.MemoryData
	next     *enginepb.Entry
	isCutOff bool
	// host is nil without an archive.
	host *archiveHost
}

func (g *group) isReachable() bool { return !g.isCutOff && g.host.IsLeading() }

func newCluster(t *testing.T, runtime *execution.Runtime, b *bank) *cluster {
	c := &cluster{
		T: t, runtime: runtime, bank: b, time: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro(),
		outcomes: map[string]string{}, knownIDs: map[string]bool{}, replies: map[string]*programpb.Choice{},
	}
	for range groupCount {
		g := c.addGroup(checker.NewMemoryData())
		g.next.DeploymentChanges = []*enginepb.DeploymentChange{{Digest: []byte("d"), Manifest: runtime.GetManifest()}, {Digest: []byte("d")}}
	}
	c.configureGroups()
	return c
}

func (c *cluster) addGroup(data *checker.MemoryData) *group {
	g := &group{State: engine.New(len(c.groups), groupCount), data: data, next: &enginepb.Entry{}}
	g.AttachData(data)
	c.groups = append(c.groups, g)
	return g
}

func (c *cluster) configureGroups() {
	for _, g := range c.groups {
		g.next.Configuration = &enginepb.Configuration{ClusterId: clusterID, Endpoints: []*enginepb.EndpointDeclaration{
			{Name: bankName, Idempotent: c.bank.isIdempotent}, {Name: feedName, Idempotent: true, ReadOnly: true},
		}}
		if g.host != nil {
			g.next.Configuration.ArchiveUrl = "s3://archive"
		}
		c.applyNext(g)
	}
}

// createBackup returns a restored cluster, which starts with startAfter.
func (c *cluster) createBackup() *cluster {
	restored := c.copyCluster()
	for _, g := range restored.groups {
		g.MarkRestored(engine.RestoreOptions{
			BackupID: fmt.Sprint("backup-", c.time), OriginClusterID: clusterID, BackupTime: c.time, AnsweredKeys: slices.Clone(c.answeredKeys),
		})
	}
	return restored
}

func (c *cluster) copyCluster() *cluster {
	restored := *c
	restored.outcomes, restored.knownIDs, restored.answeredKeys = maps.Clone(c.outcomes), maps.Clone(c.knownIDs), slices.Clone(c.answeredKeys)
	restored.groups, restored.replies = nil, map[string]*programpb.Choice{}
	for _, source := range c.groups {
		var dump bytes.Buffer
		frozen, g := source.Freeze(), restored.addGroup(source.data.Clone())
		testkit.RequireNoError(c, frozen.Dump(&dump))
		frozen.Release()
		testkit.RequireNoError(c, g.Load(&dump))
	}
	return &restored
}

func (c *cluster) startAfter(source *cluster) *cluster {
	c.source, c.time = source, source.time+downtime.Microseconds()
	c.configureGroups()
	return c
}

func (c *cluster) restoreCluster() *cluster { return c.createBackup().startAfter(c) }

func (c *cluster) encodeValue(value any) []byte {
	encoded, err := payload.Marshal(value)
	testkit.RequireNoError(c, err)
	return encoded
}

func (c *cluster) startTransaction(id, program string, input any, deadline time.Duration) {
	c.addStart(&enginepb.Start{Id: id, Program: program, Input: c.encodeValue(input), Duration: deadline.Microseconds()})
}

func (c *cluster) addStart(start *enginepb.Start) {
	if entry := c.groups[keyspace.GetHome(start.Id, groupCount)].next; !c.knownIDs[start.Id] {
		step := c.runtime.Execute(&programpb.Task{TransactionId: start.Id, Name: start.Program, Input: start.Input}).Step
		start.Deployment, start.Step = 1, &enginepb.Step{Progress: step}
		c.knownIDs[start.Id], entry.Starts = true, append(entry.Starts, start)
	}
}

func getMessageID(address []byte, value string) string {
	return "message/" + string(address) + "/" + value
}

// sendMessage uses value as the message's ID too.
func (c *cluster) sendMessage(key, value string, ttl time.Duration) {
	address := keyspace.NewAddress(keyspace.Channel, messages.GetName(), key)
	id := getMessageID(address, value)
	if entry, digest := c.groups[keyspace.GetOwner(address, groupCount)].next, sha256.Sum256([]byte(id)); !c.knownIDs[id] {
		c.knownIDs[id], entry.Messages = true, append(entry.Messages, &enginepb.Message{
			Content: &enginepb.MessageContent{Address: address, Id: value, Payload: c.encodeValue(value)}, Ttl: ttl.Microseconds(), Digest: digest[:16],
		})
	}
}

// findName returns a transaction ID or a key that belongs to a group.
func findName(prefix string, groupIndex int) string {
	for index := 0; ; index++ {
		if name := fmt.Sprint(prefix, index); keyspace.GetHome(name, groupCount) == groupIndex {
			return name
		}
	}
}

func (c *cluster) isDelayed() bool { return c.random != nil && c.random.IntN(3) == 0 }

// runRound reports whether any group had work.
func (c *cluster) runRound() (hasWork bool) {
	c.time += roundDuration.Microseconds()
	c.proposeDeadlockVictims()
	for index, g := range c.groups {
		if g.host != nil {
			g.host.runRound()
		}
		if !g.host.IsLeading() {
			continue
		}
		hasChunks, hasTransactions := c.proposeChunks(index), c.proposeLeaderWork(g)
		hasWork = c.proposeConfirmations(g) || hasWork || hasChunks || hasTransactions || g.next.SizeVT() > 0 || g.HasBacklog() || g.HasDueTimer(c.time)
		c.applyNext(g)
	}
	return hasWork
}

func (c *cluster) runUntilIdle() {
	for roundCount := 0; c.runRound(); roundCount++ {
		if roundCount == 10_000 {
			c.Fatalf("the cluster is not idle after %d rounds", roundCount)
		}
	}
}

// advanceTime skips the intervals without a due timer.
func (c *cluster) advanceTime(duration time.Duration) {
	endTime := c.time + duration.Microseconds()
	for c.runUntilIdle(); c.time < endTime; c.runUntilIdle() {
		nextTime := endTime
		for _, g := range c.groups {
			nextTime = min(nextTime, g.GetNextTimerTime())
		}
		c.time = max(c.time, nextTime)
	}
	for _, g := range c.groups {
		testkit.RequireNoError(c, g.CheckInvariants())
	}
}

// hasClientSeenAbort reports whether any earlier cluster has reported an abort of id.
func (c *cluster) hasClientSeenAbort(id string) bool {
	return c.source != nil && (c.source.outcomes[id] != open && c.source.outcomes[id] != committed || c.source.hasClientSeenAbort(id))
}

func (g *group) listUnconfirmedIDs() []string {
	ids, shard := g.ListUnconfirmedIDs(0)
	for shard != 0 {
		var page []string
		page, shard = g.ListUnconfirmedIDs(shard)
		ids = append(ids, page...)
	}
	return ids
}

func (c *cluster) proposeConfirmations(g *group) (hasWork bool) {
	for _, id := range g.listUnconfirmedIDs() {
		if c.withholdsConfirmations || c.hasClientSeenAbort(id) {
			continue
		}
		hasWork = true
		if c.random == nil || c.random.IntN(10) == 0 {
			g.next.Confirmations = append(g.next.Confirmations, &enginepb.Confirmation{TransactionId: id})
		}
	}
	return hasWork
}

func (c *cluster) proposeDeadlockVictims() {
	reachable := make([]deadlock.Group, groupCount)
	for index, g := range c.groups {
		if g.isReachable() {
			reachable[index] = g.State
		}
	}
	for index, victims := range deadlock.FindVictims(reachable) {
		c.groups[index].next.DeadlockVictims = victims
	}
}

func (c *cluster) proposeChunks(destination int) (hasChunks bool) {
	receiver := c.groups[destination]
	for source, sender := range c.groups {
		sequence := receiver.GetStream(source).LastReceived + 1
		if !sender.isReachable() || !receiver.isReachable() || sequence > sender.GetStream(destination).LastSent {
			continue
		}
		for hasChunks = true; sequence <= sender.GetStream(destination).LastSent && !c.isDelayed(); sequence++ {
			content := bytes.Clone(sender.GetChunk(destination, sequence))
			receiver.next.Chunks = append(receiver.next.Chunks, &enginepb.Chunk{Group: uint32(source), Sequence: sequence, Content: content})
			sender.next.Acknowledgments = append(sender.next.Acknowledgments, &enginepb.Acknowledgment{Group: uint32(destination), Sequence: sequence})
		}
	}
	return hasChunks
}

func (c *cluster) proposeLeaderWork(g *group) (hasWork bool) {
	numbers, scheduledStarts := g.ListLeaderWork()
	for _, sequence := range g.ListStartChecks() {
		g.next.StartChecks = append(g.next.StartChecks, &enginepb.StartCheck{Sequence: sequence, Deployment: 1})
	}
	for _, sequence := range scheduledStarts {
		c.addStart(g.GetScheduledStart(sequence))
	}
	g.next.ResolvedScheduledStarts = scheduledStarts
	isDue := func() bool { hasWork = true; return !c.isDelayed() }
	for _, number := range numbers {
		t := g.FindTransaction(number)
		if t.IsRunnable() && isDue() {
			g.next.Steps = append(g.next.Steps, &enginepb.Step{
				Transaction: number, Deployment: t.Deployment, RecordHash: t.HashRecord(t.Record), Progress: c.runtime.Execute(t.NewTask(t.Record)).Step,
			})
		}
		if t.NeedsDecision() && isDue() {
			g.next.Decisions = append(g.next.Decisions, &enginepb.Decision{Transaction: number, Attesters: 0b111})
		}
		for _, pending := range t.Pending {
			if !engine.IsFetch(pending) || g.AwaitsResumption() && !pending.Fetch.IsReadOnly && !pending.Claimed && !pending.Fetch.MayBeProcessed {
				continue
			}
			if pending.Fetch.Hold == nil && isDue() {
				c.advanceFetch(g, t, pending)
			}
		}
	}
	return hasWork
}

// advanceFetch claims, sends and answers in separate calls, so that a disaster can lie between any two.
func (c *cluster) advanceFetch(g *group, t *engine.Transaction, pending *enginepb.PendingOperation) {
	switch key := g.GetIdempotencyKey(t, pending); {
	case !pending.Claimed && !pending.Fetch.IsReadOnly:
		g.next.FetchClaims = append(g.next.FetchClaims, &enginepb.FetchClaim{Transaction: t.Number, Operation: pending.Id})
	case c.replies[key] == nil && !pending.Fetch.IsReadOnly && !g.host.maySend(key):
	case c.replies[key] == nil:
		c.replies[key] = c.bank.processRequest(c.T, pending.Endpoint, t.Id, key, pending.Body)
		c.replies[key].Operation = pending.Id
	default:
		g.next.FetchReplies = append(g.next.FetchReplies, &enginepb.FetchReply{Transaction: t.Number, Choice: c.replies[key]})
		delete(c.replies, key)
	}
}

func (c *cluster) applyNext(g *group) *engine.Result {
	const budget = 100
	g.next.FormatVersion, g.next.Time, g.next.ControlAllowance, g.next.BacklogAllowance = formatversion.Latest, c.time, budget, budget
	g.next.ArchiveEpoch = uint64(c.time / epochDuration.Microseconds())
	if g.host != nil {
		g.next.ArchivedAbortCount = g.host.archivedAbortCount
	} else {
		g.next.ArchivedAbortCount = math.MaxInt64
	}
	encoded := wire.Encode(g.next)
	g.next = &enginepb.Entry{}
	entry, result := c.applyEncoded(g, encoded)
	if g.host != nil {
		g.host.handleCommit(g, entry, encoded, result)
	}
	return result
}

func (c *cluster) applyEncoded(g *group, encoded []byte) (*enginepb.Entry, *engine.Result) {
	entry := &enginepb.Entry{}
	testkit.RequireNoError(c, entry.UnmarshalVT(encoded))
	result := g.Apply(entry)
	var block historypb.Block
	testkit.RequireNoError(c, block.UnmarshalVT(result.EncodedBlock))
	for index, outcome := range block.Outcomes {
		var audit historypb.Audit
		testkit.RequireNoError(c, audit.UnmarshalVT(block.Audits[index]))
		c.outcomes[outcome.Id] = cmp.Or(outcome.ErrorCode, committed)
		history := engine.RestoreOptions{OriginClusterID: clusterID, AnsweredKeys: c.answeredKeys}
		history.AddAnsweredKeys(outcome.Id, audit.Record)
		c.answeredKeys = history.AnsweredKeys
	}
	return entry, result
}

func (c *cluster) requireOutcome(id, expected string) {
	c.Helper()
	if c.outcomes[id] != expected {
		c.Fatalf("transaction %s has the outcome %q, expected %q", id, c.outcomes[id], expected)
	}
}
