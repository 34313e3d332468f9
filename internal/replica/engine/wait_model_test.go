package engine

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/testing/waitmodel"
)

var modelSeedCount = flag.Int("model-seeds", 200, "the number of seeds of TestRandomWaitsAgreeWithTheReferenceModel")

const (
	modelGroupCount = 3
	// modelKeyOwnerCount groups have one channel key, one topic key and one lock each.
	modelKeyOwnerCount = 2
	modelTick          = 100 * time.Millisecond
)

// modelCluster passes each command of a group's log to the engine and to a waitmodel.Owner, and compares every choice.
type modelCluster struct {
	placementCluster
	random       *rand.Rand
	owners       [modelGroupCount]waitmodel.Owner
	clockOffsets [modelGroupCount]int64
	// holdsTimers simulates a backlog of timers.
	holdsTimers [modelGroupCount]bool
	ids         map[core.Reference]string
	operations  map[modelOperationKey]*modelOperation
	lockWaits   [modelGroupCount][]modelLockWait
	// commitTimes has the clocks of all groups at the commit of a transaction.
	commitTimes map[string][modelGroupCount]int64
	// sends has the only message of a transaction, and preparedMessages its present position.
	sends            map[string]*programpb.Effect
	preparedMessages map[string]*waitmodel.Message
	// publications has those that a transaction has received.
	publications map[modelPublicationKey]*waitmodel.Message
}

type modelPublicationKey struct {
	owner    int
	sequence int64
}

type modelOperationKey struct {
	transaction string
	id          uint32
}

type modelOperation struct {
	*programpb.Operation
	// waits is indexed by owner.
	waits [modelGroupCount]*waitmodel.Wait
}

type modelLockWait struct {
	*waitmodel.Wait
	transaction core.Reference
	operationID uint32
}

func TestRandomWaitsAgreeWithTheReferenceModel(t *testing.T) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newModelCluster(t, seed).runRandomWaits(seed)
		})
	}
}

func TestRandomWaitsWithoutALoadBudgetAgreeWithTheReferenceModel(t *testing.T) {
	for seed := range *modelSeedCount / 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := newModelCluster(t, seed)
			for _, state := range c.states {
				state.shared.Loads.Limit = minLoadLimit
			}
			c.runRandomWaits(seed)
		})
	}
}

func (c *modelCluster) runRandomWaits(seed int) {
	// Under a backlog, a waiter blocks others until its deadline's timer fires. That delays answers, but the
	// model has no delays.
	hasBacklogs := seed%2 == 0
	for range 150 {
		c.addRandomEvent(hasBacklogs)
		c.runTick(modelTick)
	}
	clear(c.isCutOff)
	clear(c.holdsTimers[:])
	for range 60 {
		c.runTick(10 * modelTick)
		c.runUntilIdle()
	}
	if len(c.outcomes) != len(c.bodies) {
		c.Fatalf("%d of %d transactions have ended", len(c.outcomes), len(c.bodies))
	}
	c.requireNoLeak()
}

func newModelCluster(t *testing.T, seed int) *modelCluster {
	c := &modelCluster{
		placementCluster: newPlacementCluster(t, modelGroupCount), random: rand.New(rand.NewPCG(uint64(seed), 0)),
		ids: map[core.Reference]string{}, operations: map[modelOperationKey]*modelOperation{},
		commitTimes: map[string][modelGroupCount]int64{}, publications: map[modelPublicationKey]*waitmodel.Message{},
		sends: map[string]*programpb.Effect{}, preparedMessages: map[string]*waitmodel.Message{},
	}
	c.runUntilIdle()
	c.randomizeAllowances(uint64(seed))
	c.applyEntry, c.checksInvariants = c.applyCommands, false
	for group, state := range c.states {
		c.clockOffsets[group] = c.random.Int64N(3) * 2 * second
		if seed%3 == 0 {
			state.shared.WorkLimit = 1
		}
	}
	return c
}

func (c *modelCluster) runTick(duration time.Duration) {
	c.time += duration.Microseconds()
	for range 1 + c.random.IntN(3) {
		c.runRound()
	}
	if c.random.IntN(8) == 0 {
		testkit.RequireNoError(c, chooseOne(c.random, c.states...).CheckInvariants())
	}
}

func chooseOne[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func (c *modelCluster) chooseDuration() time.Duration {
	return chooseOne[time.Duration](c.random, 0, 1, 3, 8, 25) * modelTick
}

func (c *modelCluster) chooseKind() keyspace.Kind {
	return chooseOne(c.random, keyspace.Channel, keyspace.Channel, keyspace.Channel, keyspace.Topic)
}

func (c *modelCluster) addRandomEvent(hasBacklogs bool) {
	switch group, event := c.random.IntN(modelGroupCount), c.random.IntN(20); {
	case event < 10:
		c.queueBody(group, c.newRandomBody(group))
		if starts := c.next[group].Starts; !hasBacklogs && group >= modelKeyOwnerCount && c.random.IntN(2) == 0 {
			starts[len(starts)-1].Duration = c.chooseDuration().Microseconds()
		}
	case event < 12:
		owner := group % modelKeyOwnerCount
		address := keyspace.NewAddress(c.chooseKind(), "orders", c.findKey("key", owner))
		c.sendMessage(address, chooseOne(c.random, "a", "b"), c.chooseDuration().Microseconds())
		message := c.next[owner].Messages[0]
		message.Content.Id, message.Consumers = fmt.Sprint(c.time), chooseOne[uint32](c.random, 1, 1, 2)
	case event < 17:
		c.isCutOff[group] = c.random.IntN(4) == 0
	case event < 19:
		c.holdsTimers[group] = hasBacklogs && c.random.IntN(3) == 0
	default:
		c.clockOffsets[group] += c.chooseDuration().Microseconds()
	}
}

// newRandomBody locks keys in ascending order, so that no deadlock occurs.
func (c *modelCluster) newRandomBody(home int) func(*reprise.Tx) error {
	var actions []func(*reprise.Tx)
	for owner := range modelKeyOwnerCount {
		key, duration := c.findKey("key", owner), c.chooseDuration()
		switch c.random.IntN(4) {
		case 0:
			key = chooseOne(c.random, key, "shared:"+key)
			actions = append(actions, func(tx *reprise.Tx) { _ = lockKey(tx, key, max(duration, time.Millisecond)) })
		case 1:
			actions = append(actions, func(tx *reprise.Tx) { tx.Sleep(duration) })
		default:
			actions = append(actions, c.newRandomReceive(home))
		}
	}
	key := c.findKey("key", c.random.IntN(modelKeyOwnerCount))
	send := chooseOne(c.random, nil, nil, nil, orderChannel.Key(key).Send, orderChannel.Key(key).Send, orderTopic.Key(key).Publish)
	sender, ttl := reprise.WithSender(chooseOne(c.random, "a", "b")), reprise.WithTTL(modelTick+c.chooseDuration())
	result := chooseOne(c.random, nil, nil, errBranchFailed)
	return func(tx *reprise.Tx) error {
		for _, action := range actions {
			action(tx)
		}
		if send != nil {
			send(tx, orderPayload{}, sender, ttl, reprise.WithMessageID(tx.ID()))
		}
		return result
	}
}

// newRandomReceive returns a Select on one key, one across groups, or one that a sleeping branch cancels. The last two use
// no channel of home, because the log does not show the confirmations of local grants.
func (c *modelCluster) newRandomReceive(home int) func(*reprise.Tx) {
	cases := []reprise.Case{reprise.After(c.chooseDuration())}
	if c.random.IntN(5) == 0 {
		cases[0] = reprise.Until(time.UnixMicro(c.time + c.clockOffsets[home]).Add(c.chooseDuration()))
	}
	addCase := func(kind keyspace.Kind, owner int) {
		receiver := getOrderReceiver(kind, c.findKey("key", owner))
		cases = append(cases, chooseOne(c.random, receiver, receiver, receiver.From("a"), receiver.From("b")))
	}
	kind, owner, sleepDuration := c.chooseKind(), c.random.IntN(modelKeyOwnerCount), c.chooseDuration()
	addCase(kind, owner)
	if home >= modelKeyOwnerCount && c.random.IntN(2) == 0 {
		addCase(c.chooseKind(), 1-owner)
	}
	if owner == home || c.random.IntN(2) == 0 {
		return func(tx *reprise.Tx) { tx.Select(cases...) }
	}
	return func(tx *reprise.Tx) {
		done := reprise.NewPrivateChannel[int](tx)
		tx.Go(func() error {
			tx.Sleep(sleepDuration)
			done.Send(0)
			return nil
		})
		tx.Select(append(slices.Clone(cases), done)...)
		_ = tx.Wait()
	}
}

// applyCommands applies each command of an entry, and each message of its chunks, as an entry of its own. The result has
// what cluster.applyNext reads.
func (c *modelCluster) applyCommands(s *State, encoded []byte) *Result {
	var entry enginepb.Entry
	tables.DecodeMessage(encoded, &entry)
	var runnable, replayed []uint64
	combined := &Result{}
	// The model acts at once, so the tasks of a command end before the next one. Only time and timers overtake the backlog.
	applyUntil := func(command *enginepb.Entry, endsBacklog bool) {
		firesTimers := !c.holdsTimers[s.shared.Group]
		hasWork := func() bool {
			return s.tasks.HasTasks(tasks.Control) || endsBacklog && s.HasBacklog() || firesTimers && s.HasDueTimer(s.GetTime())
		}
		for ; command.SizeVT() > 0 || hasWork(); command = (&enginepb.Entry{}) {
			command.FormatVersion, command.Time = entry.FormatVersion, entry.Time+c.clockOffsets[s.shared.Group]
			command.ControlAllowance, command.BacklogAllowance = c.drawAllowances()
			if !firesTimers && !s.tasks.HasTasks(tasks.Control) {
				command.ControlAllowance = 0
			}
			result := s.Apply(command)
			for _, t := range result.Runnable {
				runnable = append(runnable, t.Number)
			}
			for _, t := range result.Replays {
				replayed = append(replayed, t.Number)
			}
			for _, outcome := range result.Block.Outcomes {
				c.observeOutcome(s, outcome.Id, outcome.ErrorCode == "")
			}
			combined.EncodedBlock = append(combined.EncodedBlock, result.EncodedBlock...)
			startPendingSweeps(s)
		}
	}
	apply := func(command *enginepb.Entry) {
		applyUntil(&enginepb.Entry{}, true)
		applyUntil(command, false)
		c.observeLockTimeouts(s)
	}
	now := entry.Time + c.clockOffsets[s.shared.Group]
	c.owners[s.shared.Group].AdvanceTime(now)
	applyUntil(&enginepb.Entry{Time: now, Acknowledgments: entry.Acknowledgments}, true)
	c.observeLockTimeouts(s)
	for _, start := range entry.Starts {
		applyUntil(&enginepb.Entry{}, true) // A task takes sequences.
		c.ids[core.NewReference(s.shared.Group, s.shared.Root.Sequence+1)] = start.Id
		c.observeStep(s, s.shared.Root.Sequence+1, start.Step)
		apply(&enginepb.Entry{Starts: []*enginepb.Start{start}})
	}
	for _, message := range entry.Messages {
		content := message.Content
		m := newModelMessage(&programpb.Effect{Address: content.Address, Id: content.Id, Sender: content.Sender, Consumers: message.Consumers})
		m.ExpiryTime = now + cmp.Or(message.Ttl, time.Hour.Microseconds())
		c.owners[s.shared.Group].AcceptMessage(m)
		apply(&enginepb.Entry{Messages: []*enginepb.Message{message}})
	}
	for _, chunk := range entry.Chunks {
		var content enginepb.ChunkContent
		tables.DecodeMessage(chunk.Content, &content)
		for _, message := range content.Messages {
			c.observeGroupMessage(s, core.NewReference(int(chunk.Group), message.Transaction), message)
			s.shared.Root.Streams[chunk.Group].LastReceived = chunk.Sequence - 1
			chunk.Content = wire.Encode(&enginepb.ChunkContent{Clock: content.Clock, Messages: []*enginepb.GroupMessage{message}})
			apply(&enginepb.Entry{Chunks: []*enginepb.Chunk{chunk}})
		}
	}
	for _, step := range entry.Steps {
		if t := s.home.FindTransaction(step.Transaction); t != nil && t.IsRunnable() && t.HashRecord(t.Record) == step.RecordHash {
			c.observeStep(s, t.Number, step)
		}
		apply(&enginepb.Entry{Steps: []*enginepb.Step{step}})
	}
	for _, decision := range entry.Decisions {
		if t := s.home.FindTransaction(decision.Transaction); t != nil && t.Ending.Failure != nil {
			c.owners[s.shared.Group].EndTransaction(t.Id, false)
		}
		apply(&enginepb.Entry{Decisions: []*enginepb.Decision{decision}})
	}
	slices.Sort(runnable)
	for _, number := range slices.Compact(runnable) {
		if t := s.home.FindTransaction(number); t != nil && t.IsRunnable() {
			c.compareChoices(t)
			combined.Runnable = append(combined.Runnable, t)
		}
	}
	for _, number := range replayed {
		combined.Replays = append(combined.Replays, &home.Transaction{RecordHeader: tables.RecordHeader{Number: number}})
	}
	return combined
}

// startPendingSweeps skips SweepInterval, during which a later command could change a grant that the model has made.
func startPendingSweeps(s *State) {
	for _, timer := range s.listSweepTimers() {
		s.timers.Delete(timer)
		s.channel.StartSweep(timer.Subject)
	}
}

func newModelMessage(send *programpb.Effect) *waitmodel.Message {
	return &waitmodel.Message{
		Key: string(send.Address), ID: send.Id, Sender: send.Sender, IsPublication: progress.IsTopic(send.Address),
		ConsumerCount: int(max(1, send.Consumers)), ExpiryTime: waitmodel.Never,
	}
}

func (c *modelCluster) observeStep(s *State, number uint64, step *enginepb.Step) {
	var progress programpb.Step
	tables.DecodeMessage(step.Progress, &progress)
	transaction := core.NewReference(s.shared.Group, number)
	for _, issued := range progress.Operations {
		c.operations[modelOperationKey{c.ids[transaction], issued.Id}] = &modelOperation{Operation: issued}
		c.beginWait(s, transaction, issued.Id, &enginepb.GroupMessage{})
	}
	var completion programpb.Completion
	tables.DecodeMessage(progress.Completion, &completion)
	for _, send := range completion.Effects {
		c.sends[c.ids[transaction]] = send
	}
}

// beginWait has no effect unless s owns a key of the operation. It takes the timeout from request only if that is repeated.
func (c *modelCluster) beginWait(s *State, transaction core.Reference, operationID uint32, request *enginepb.GroupMessage) {
	issued := c.operations[modelOperationKey{c.ids[transaction], operationID}]
	selected := issued.findCase(s, s.shared.Group)
	if selected == nil {
		return
	}
	timeout := issued.Timeout
	if issued.waits[s.shared.Group] != nil {
		timeout = request.Timeout
	}
	w := &waitmodel.Wait{
		Transaction: c.ids[transaction], Key: string(selected.Address), Sender: selected.Sender,
		IsLock: issued.Kind == progress.OperationLock, IsExclusive: issued.Exclusive,
		IsTentative: len(issued.Cases) > 1, IsWithdrawable: request.Operation.GetAmount() != 0,
		TimeoutTime:  cmp.Or(issued.TimeoutTime, s.shared.Root.Time+timeout),
		DeadlineTime: s.shared.Root.Time + cmp.Or(request.TimeToDeadline, waitmodel.Never),
	}
	w.LatestIssueTime = cmp.Or(request.StartTime, waitmodel.Never) + core.MaxClockDifference.Microseconds()
	w.PreviousPublication, issued.waits[s.shared.Group] = c.publications[modelPublicationKey{s.shared.Group, selected.AfterSequence}], w
	c.owners[s.shared.Group].BeginWait(w)
	if w.IsLock {
		c.lockWaits[s.shared.Group] = append(c.lockWaits[s.shared.Group], modelLockWait{w, transaction, operationID})
	}
}

// findCase returns the key and the filter of o in the group owner, or nil.
func (o *modelOperation) findCase(s *State, owner int) *programpb.SelectCase {
	for _, selected := range append([]*programpb.SelectCase{{Address: o.Address}}, o.Cases...) {
		if len(selected.Address) > 0 && s.shared.GetOwner(selected.Address) == owner {
			return selected
		}
	}
	return nil
}

func (c *modelCluster) observeGroupMessage(s *State, transaction core.Reference, message *enginepb.GroupMessage) {
	owner, id := &c.owners[s.shared.Group], c.ids[transaction]
	w := &waitmodel.Wait{}
	if issued := c.operations[modelOperationKey{id, message.OperationId}]; issued != nil {
		// The owner of a topic does not store its waits.
		if stored := issued.waits[s.shared.Group]; stored != nil && !progress.IsTopic([]byte(stored.Key)) {
			w = stored
		}
	}
	switch kind := message.Kind; {
	case kind == exchange.KindRequest && message.TimeToDeadline <= 0:
		c.Fatalf("the request {%v} has no deadline", message)
	case kind == exchange.KindRequest:
		c.beginWait(s, transaction, message.Operation.Id, message)
	case kind == exchange.KindStart:
		c.beginWait(s, transaction, message.OperationId, message)
	case kind == exchange.KindConfirmGrant:
		owner.ConfirmGrant(w)
	case kind == exchange.KindConfirmReceipt:
		owner.ConfirmReceipt(w)
	case kind == exchange.KindRelease && message.OperationId == exchange.PositionsOperation:
		owner.DiscardMessages(id)
	case kind == exchange.KindExpire && message.OperationId == exchange.PositionsOperation:
		c.prepareMessage(s, id)
	case kind == exchange.KindRelease:
		owner.ReleaseWait(w)
	case kind == exchange.KindPrepare:
		owner.PrepareTransaction(id)
		c.prepareMessage(s, id)
	case kind == exchange.KindCommit:
		c.commitTransaction(s, id, message.StartTime)
	case kind == exchange.KindAbort:
		owner.EndTransaction(id, false)
	}
}

func (c *modelCluster) prepareMessage(s *State, id string) {
	if send := c.sends[id]; send != nil && s.shared.GetOwner(send.Address) == s.shared.Group {
		m := newModelMessage(send)
		m.Preparer, c.preparedMessages[id] = id, m
		c.owners[s.shared.Group].AcceptMessage(m)
	}
}

func (c *modelCluster) commitTransaction(s *State, id string, commitTime int64) {
	if send := c.sends[id]; send != nil && s.shared.GetOwner(send.Address) == s.shared.Group {
		c.owners[s.shared.Group].CommitMessage(c.preparedMessages[id], commitTime, send.Duration)
	}
	c.owners[s.shared.Group].EndTransaction(id, true)
}

func (c *modelCluster) observeOutcome(s *State, id string, isCommitted bool) {
	if isCommitted {
		c.prepareMessage(s, id)
		c.commitTransaction(s, id, s.shared.Root.Time)
		c.commitTimes[id] = [...]int64{c.states[0].shared.Root.Time, c.states[1].shared.Root.Time, c.states[2].shared.Root.Time}
	}
}

// observeLockTimeouts requires that a holder had not committed at the timeout of a wait that a barrier has ended.
func (c *modelCluster) observeLockTimeouts(s *State) {
	for _, w := range c.lockWaits[s.shared.Group] {
		if w.Status != waitmodel.Waiting || s.holds.FindParticipation(w.transaction).FindHold(w.operationID) != nil {
			continue
		}
		wasUndecided := func(holder string) bool {
			commitTimes, isCommitted := c.commitTimes[holder]
			return !isCommitted || commitTimes[s.shared.Group] >= w.TimeoutTime
		}
		if s.shared.Root.Time < w.TimeoutTime || !slices.ContainsFunc(c.owners[s.shared.Group].ListUndecidedHolders(w.Wait), wasUndecided) {
			c.Fatalf("group %d has ended the wait %+v at %d, although no holder was undecided at its timeout", s.shared.Group, w.Wait, s.shared.Root.Time)
		}
		c.owners[s.shared.Group].ConfirmLockTimeout(w.Wait)
	}
}

// compareChoices requires that each grant in the record of t is the model's, and that all owners agree on each timeout.
func (c *modelCluster) compareChoices(t *home.Transaction) {
	var record programpb.Record
	tables.DecodeMessage(t.Record, &record)
	for _, choice := range record.Choices {
		issued := c.operations[modelOperationKey{t.Id, choice.Operation}]
		isTimeout := choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT
		for owner, w := range issued.waits {
			selected := issued.findCase(c.states[owner], owner)
			switch {
			case selected == nil || (!isTimeout && selected.Index != choice.CaseIndex):
			case w != nil && isTimeout && w.Status == waitmodel.TimedOut:
			case w != nil && !isTimeout && w.Status == waitmodel.Granted && (w.IsLock || w.Message.ID == choice.MessageId):
				if choice.Number != 0 {
					c.publications[modelPublicationKey{owner, choice.Number}] = w.Message
				}
			default:
				c.Fatalf("transaction %s has the choice {%v} at %d, but the model of group %d has %+v",
					t.Id, choice, c.states[owner].shared.Root.Time, owner, w)
			}
		}
	}
}
