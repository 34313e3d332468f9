package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// exportRows returns the union of the batches of state, without shared memory.
func exportRows(t testing.TB, state *State) *exportpb.Batch {
	t.Helper()
	rows, data := &exportpb.Batch{}, state.shared.Data.(mapData)
	scanValues := func(visit func(address, stored []byte)) error {
		for _, address := range slices.Sorted(maps.Keys(data)) {
			visit([]byte(address), data[address])
		}
		return nil
	}
	testkit.RequireNoError(t, state.Export(scanValues, func(batch *exportpb.Batch) error { return rows.UnmarshalVT(wire.Encode(batch)) }))
	return rows
}

// convertStates seals the groups as in a backup, and replaces each by the import of its rows, which edit may change. It
// returns the sealed states.
func (c *cluster) convertStates(edit func(*exportpb.Batch)) (sealed []*State) {
	c.Helper()
	testkit.RequireNoError(c, SealCut(c.states, func(group int, _ *Result) error { return c.states[group].CheckInvariants() }))
	sealed = slices.Clone(c.states)
	for group, state := range sealed {
		rows, imported := exportRows(c, state), New(group, len(sealed))
		edit(rows)
		copyParameters(imported, state)
		imported.AttachData(mapData{})
		testkit.RequireNoError(c, imported.Import(func(add func(*exportpb.Batch) error) error {
			testkit.RequireNoError(c, add(&exportpb.Batch{Header: rows.Header}))
			return add(rows)
		}))
		testkit.RequireNoError(c, imported.CheckInvariants())
		next := &enginepb.Entry{FetchClaims: c.next[group].FetchClaims, FetchReplies: c.next[group].FetchReplies}
		c.states[group], c.next[group] = imported, next
		numbers, _ := imported.ListLeaderWork()
		for _, number := range numbers {
			if t := imported.home.FindTransaction(number); t.IsRunnable() {
				next.Steps = append(next.Steps, c.newStep(t))
			}
		}
		imported.registry.FlushRecords()
	}
	return sealed
}

// describeDurableState returns one line for each record, without what an import derives or begins anew.
func describeDurableState(s *State) (lines []string) {
	addLine := func(values ...any) { lines = append(lines, fmt.Sprintln(values...)) }
	root := proto.CloneOf(s.shared.Root)
	root.Upgrade, root.Streams, root.OutputHash, root.FirstAwaitedMark = nil, nil, 0, 0
	root.NextTimerQueue, root.MonotonicTimerCount, root.ExpiredMessageBytes, root.UsesIntents = 0, 0, 0, false
	addLine(root)
	describeMessage := func(m *channel.StoredMessage) {
		stored := proto.CloneOf(&m.StoredMessage)
		stored.Retention, stored.AwaitsOwner = nil, false
		addLine("message", m.Number, stored, s.timers.FindDueTime(timers.New(0, timers.Message, 0, m.Number)))
	}
	describeHolds := func(p *holds.Participation) {
		for _, h := range p.Holds {
			addLine("hold", p.GetReference(), h.ID, h.Kind, h.Address, h.Cases, h.Position, h.Message, h.IsRejected, h.IsWithdrawable())
			switch {
			case h.Position != 0:
				addLine("waiter", h.Exclusive, h.StartTime, s.timers.FindDueTime(timers.New(h.TimeoutTime, timers.Wait, h.ID, p.GetReference())))
				for _, w := range h.TopicWaits {
					addLine("topic wait", w.Owner, w.StartTime, w.Timeout)
				}
			case h.Kind != progress.OperationSelect:
				addLine("grant", h.Exclusive, h.Amount)
			case h.Owned.Content != nil:
				addLine("granted", h.Owned.Content, h.Owned.ExpiryTime, h.Owned.AcceptTime, h.Owned.HasDefaultTTL)
			case !h.IsRejected:
				m := getMessages(s).PeekRecord(h.Message, &channel.StoredMessage{})
				addLine("granted", m.Content, m.ExpiryTime, m.AcceptTime, m.HasDefaultTtl)
			}
		}
	}
	getTransactions(s).ScanShard(tables.AllShards, func(t *home.Transaction) {
		stored := proto.CloneOf(&t.Transaction)
		stored.DeadlineExtensions, stored.RemoteReservations, stored.NeedsPrepare = nil, nil, false
		if stored.Cancellation != nil {
			stored.Cancellation.Sequence = 0
		}
		addLine(t.Number, stored, s.timers.FindDueTime(timers.New(0, timers.Deadline, 0, t.Number)))
		describeHolds(s.home.PeekParticipation(t.Number))
	})
	s.registry.Find("holds.participations").(*tables.RecordTable[holds.RemoteParticipation, *holds.RemoteParticipation]).ScanShard(tables.AllShards, func(p *holds.RemoteParticipation) { describeHolds(&p.Participation) })
	getMessages(s).ScanShard(tables.AllShards, func(m *channel.StoredMessage) {
		if m.Listed {
			describeMessage(m)
		}
	})
	for _, name := range []string{
		"channel.subscriptions", "channel.idleSubscriptions", "children.scheduledStarts", "children.parents", "children.preparedStarts",
		"children.reservedIDs", "lock.waiters", "lock.holders", "restoration.sourceRequests", "restoration.orphans", "restoration.heldIDs", "restoration.sourceAborts",
	} {
		addLine(name, s.registry.Find(name).GetHash())
	}
	for _, address := range slices.Sorted(maps.Keys(s.shared.Data.(mapData))) {
		if value := s.shared.Data.Get([]byte(address)); len(value) > 0 {
			addLine("value", address, value)
		}
	}
	return append(lines, fmt.Sprint(countRows(s, "channel.subscribers")))
}

func TestRandomStatesSurviveExportAndImport(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			generator := stepGenerator{Rand: rand.New(rand.NewPCG(seed, 3))}
			runRandomSteps(t, generator, []int{1, core.DefaultWorkLimit}[seed%2], func(c *cluster) {
				if generator.IntN(10) == 0 {
					c.requireLosslessConversion()
				}
			}).requireNoLeak()
		})
	}
}

func (c *cluster) requireLosslessConversion() {
	for group, sealed := range c.convertStates(func(*exportpb.Batch) {}) {
		actual := describeDurableState(c.states[group])
		for index, expected := range describeDurableState(sealed) {
			if actual[index] != expected {
				c.Fatalf("the import of group %d has\n%s\nexpected\n%s", group, actual[index], expected)
			}
		}
	}
}

func TestRestoreInProgressSurvivesExportAndImport(t *testing.T) {
	c := newCluster(t, 1)
	c.startWithOperations("payment", &programpb.Operation{Kind: progress.OperationFetch, Endpoint: "bank"})
	c.applyNext(0)
	c.next[0].Reset() // The request stays unsent.
	state, random := c.states[0], rand.New(rand.NewPCG(1, 1))
	state.MarkRestored(RestoreOptions{BackupID: "backup", BackupTime: c.time, OriginClusterID: "origin"})
	state.shared.Root.Restoration.HeldEndpoints = []*enginepb.HeldEndpoint{{Name: "bank", BackupTime: 1, IsReconciled: true}}
	state.restoration.Confirm("early", false)
	for kind := range uint32(4) {
		state.restoration.ImportRestoreItem(&exportpb.RestoreItem{Kind: kind, HighHash: random.Uint64(), LowHash: random.Uint64(), BodyHash: random.Uint64()})
	}
	for range 50 {
		state = c.states[0]
		state.shared.Root.Configuration = testkit.NewRandomMessage(random, &enginepb.Configuration{})
		state.shared.Root.PastActivations = []*enginepb.Activation{testkit.NewRandomMessage(random, &enginepb.Activation{})}
		number, _ := state.home.FindTransactionNumber("payment")
		state.modifyOutsideLog([]uint64{number}, func(uint64) {
			t := getTransactions(state).ModifyRecord(number)
			t.Pending[0].Fetch = testkit.NewRandomMessage(random, &enginepb.FetchState{})
			t.Pending[0].Fetch.ClaimCount, t.Pending[0].Fetch.Claimant = 0, 0
		})
		c.requireLosslessConversion()
	}
}

// Format version 2 has stored only the expiry time of a message. The bridge marks each TTL that may be the default.
func TestMessageOfFormat2IsKeptForItsRecipientAndPrecedesLaterWaits(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		id := c.runBody(home, func(tx *reprise.Tx) error {
			tx.Sleep(2 * limits.DefaultMessageTTL)
			return newReceiverBody(keyspace.Channel, tx.ID(), 0, "sender")(tx)
		})
		c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", id), "sender", limits.DefaultMessageTTL.Microseconds())
		c.runUntilIdle()
		c.convertStates(func(rows *exportpb.Batch) {
			for _, row := range rows.Messages {
				row.AcceptTime, row.HasDefaultTtl = 0, true
			}
		})
		c.advanceTime(3 * limits.DefaultMessageTTL)
		c.requireOutcome(id, "committed")
	})
}

// A new field of the state needs a field of the same name in its row, or must be listed here as renamed or not durable.
func TestRowsCoverEveryField(t *testing.T) {
	for _, test := range []struct {
		record, row proto.Message
		exceptions  string
	}{
		{&enginepb.Root{}, &exportpb.Header{}, "backup_cut restoration upgrade output_hash first_awaited_mark next_timer_queue " +
			"monotonic_timer_count overdue_transaction_count cancellation_count expired_message_bytes uses_intents handover"},
		// No move is undecided in a sealed cluster, and the next one begins with one shard.
		{&enginepb.Placement{}, &exportpb.Placement{}, "move_number is_moving source batch_size next_shard consecutive_failure_count retry_time"},
		// TestSealAwaitsEachPartOfAMove shows that progress and precopy are absent. The next resize repeats the rest.
		{&enginepb.Handover{}, &exportpb.Header{}, "progress precopy move_number history_copy required_digests deployment_source stored_digests " +
			"may_exceed_shares"}, // A sealed group has no request in flight.
		{&enginepb.Deployment{}, &exportpb.Deployment{}, "paused open_transaction_count held_transaction_count"},
		{&enginepb.Restoration{}, &exportpb.Restoration{}, "predecessors"},
		{&enginepb.HeldEndpoint{}, &exportpb.HeldEndpoint{}, ""},
		{&enginepb.Transaction{}, &exportpb.Transaction{}, "duration phase runnable ending deadline_extensions scan_number awaits_archived_abort unreleased_groups pending_releases " +
			"remote_reservations needs_prepare"},
		{&enginepb.Cancellation{}, &exportpb.Cancellation{}, "sequence"},
		{&enginepb.AwaitedOperation{}, &exportpb.AwaitedOperation{}, ""},
		{&enginepb.GroupCut{}, &exportpb.GroupCut{}, ""},
		{&enginepb.MessageContent{}, &exportpb.Message{}, ""},
		{&enginepb.PendingOperation{}, &exportpb.PendingOperation{}, "claimed monotonic_timeout_time"},
		{&enginepb.StoredMessage{}, &exportpb.Message{}, "content listed origin_sequence sequence_offset waking is_prepared awaits_owner retention"},
	} {
		fields := test.record.ProtoReflect().Descriptor().Fields()
		hasRowField := func(name protoreflect.Name) bool {
			return test.row.ProtoReflect().Descriptor().Fields().ByName(name) != nil
		}
		for index := range fields.Len() {
			if field := fields.Get(index); !hasRowField(field.Name()) && !slices.Contains(strings.Fields(test.exceptions), string(field.Name())) {
				t.Errorf("export.proto lacks %s", field.FullName())
			}
		}
	}
}

func TestDrainStopsStepsAndTimersUntilItsTimeout(t *testing.T) {
	c := newPlacementCluster(t, 1)
	id, state := c.runBody(0, newReceiverBody(keyspace.Channel, "key", time.Second, "timeout")), c.states[0]
	c.next[0].PhaseChange = &enginepb.PhaseChange{Phase: core.PhaseDraining, Attempt: 1, Timeout: 10 * second}
	c.advanceTime(9 * time.Second)
	c.requireOutcome(id, "")
	c.requireOutcome(c.runBody(0, newCreditBody(1, "key")), "")
	c.advanceTime(2 * time.Second)
	c.requireOutcome(id, "committed")
	for index, step := range []struct {
		phase     enginepb.UpgradePhase
		attempt   uint64
		isApplied bool
	}{
		{core.PhaseSealed, 1, false}, {core.PhaseDraining, 1, false}, {core.PhaseSealed, 2, false}, {core.PhaseDraining, 2, true}, {core.PhaseCommitted, 2, false},
		{core.PhaseSealed, 2, true}, {core.PhaseServing, 1, false}, {core.PhaseCommitted, 2, true}, {core.PhaseServing, 2, false}, {core.PhaseDraining, 3, false},
	} {
		change := &enginepb.PhaseChange{Phase: step.phase, Attempt: step.attempt}
		if isApplied := state.ApplyPhaseChange(&enginepb.Entry{PhaseChange: change}); isApplied != step.isApplied {
			t.Fatalf("change %d has isApplied=%t, expected %t", index, isApplied, step.isApplied)
		}
	}
}
