package checker

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// maxOverdueEntries lets a backlog of timers span a few entries.
const maxOverdueEntries = 4

// transaction is what the committed log and the executors have shown of one ID.
type transaction struct {
	// isOutcomeReported is set once a client has seen the outcome.
	isOutcomeReported bool

	id   string
	home int
	// previousStage is nil in the first stage.
	previousStage       *transaction
	committedStageCount uint32
	// start is nil until it is committed.
	start      *enginepb.Start
	duration   int64
	timerStart timerStart
	// deployments holds the digest of the present deployment and, during an entry, those of its migrations' targets.
	deployments []string
	// groupTimes and commitCount are the time of each group and the number of commits at the start.
	groupTimes  []logTime
	commitCount int

	// content is nil until the transaction starts, or a parent that has reserved its ID commits.
	content           *startContent
	attemptedContents []startContent

	operations map[operationKey]*issuedOperation
	locks      []*issuedOperation
	record     []byte
	choices    []*programpb.Choice
	// markerBytes is the size of the rejection markers that end record. The step that made them ran without them.
	markerBytes int
	// retractedRecords were committed until the program rejected one of their messages. A lagging replica can have one.
	retractedRecords [][]byte
	// isFinished is set once the program has ended, and outcome once the history has the transaction.
	isFinished bool
	outcome    *historypb.Outcome
	audit      *historypb.Audit
	// finishTimes holds the time of each group when the program ended.
	finishTimes []logTime
	// outcomeEntry is a value of Checker.entryCount.
	outcomeEntry int

	// hasLookAheadMarker is set once a failed step is repeated.
	hasLookAheadMarker bool
	// consumedMessages is set at the commit.
	consumedMessages []*message
	// fetchOperations holds the IDs of the committed fetches.
	fetchOperations []uint32

	executions []execution
	// These three record injected faults. Only a leader's execution can issue operations.
	hasAlteredExecution, hasAlteredLeaderExecution bool
	failures                                       []failedTask

	// hasDisabledCancellation is set once an applied step has executed a script.KindDisableCancellation.
	hasDisableInstruction, hasDisabledCancellation bool
	// hasLoggedDisabling is set once a step or a migration, which may be void, has reported a disabled cancellation.
	hasLoggedDisabling bool

	abortState
	// isCancelled is set if the entry of a cancellation has aborted the transaction.
	isCancelled       bool
	overdueEntryCount int
}

// execution is a step that ran with correct code on the machine in slot.
type execution struct {
	slot, recordLength int
	recordHash         uint64
}

func (e execution) ranOnPrefix(record []byte) bool {
	return e.recordLength <= len(record) && xxh3.Hash(record[:e.recordLength]) == e.recordHash
}

// ExecutionFault is a fault that was injected into one task.
type ExecutionFault uint8

// The faults of a task.
const (
	NoExecutionFault ExecutionFault = iota
	AlteredExecution
	// AlteredStepWithCorrectCompletion is an altered execution that still ends with the correct completion, which it may attest.
	AlteredStepWithCorrectCompletion
	ExhaustedWorker
)

func (c *Checker) getTransaction(id string) *transaction {
	t := c.transactions[id]
	if t == nil {
		t = &transaction{id: strings.Clone(id), operations: map[operationKey]*issuedOperation{}}
		t.home = c.moves.owners[keyspace.GetTransactionShard(id)]
		c.transactions[t.id] = t
	}
	return t
}

// findOpen returns nil unless t is open in state, which is that of its home group.
func (t *transaction) findOpen(state *engine.State) *engine.Transaction {
	if number, isOpen := state.FindTransactionNumber(t.getProgramID()); isOpen {
		if stored := state.FindTransaction(number); stored.GetCommittedStageCount() == t.committedStageCount {
			return stored
		}
	}
	return nil
}

// ObserveExecution checks a step that a replica passes to its executor. It must run on the committed record of
// a finished transaction or replay a committed fetch, unless mayDiffer is set:
// for a leader, and for a replica whose state was altered.
func (c *Checker) ObserveExecution(node platform.NodeID, task *programpb.Task, fault ExecutionFault, mayDiffer bool) {
	t := c.findStage(task)
	isFinalReplay := t.isFinished && bytes.Equal(task.Record, t.record) && bytes.Equal(task.Input, t.start.Input)
	if !isFinalReplay && !mayDiffer && !c.isFetchReplay(t, task) && !t.hasFailed(task) {
		Fail(CheckReplay, "node %v replays transaction %q on a record of %d bytes, expected its committed, final "+
			"record and its input (equal input = %t)", node, t.id, len(task.Record), bytes.Equal(task.Input, t.start.GetInput()))
	}
	if fault == NoExecutionFault || fault == AlteredStepWithCorrectCompletion {
		t.executions = append(t.executions, execution{node.Slot, len(task.Record), xxh3.Hash(task.Record)})
	}
	switch fault {
	case NoExecutionFault, ExhaustedWorker:
	case AlteredExecution, AlteredStepWithCorrectCompletion:
		t.hasAlteredExecution, t.hasAlteredLeaderExecution = true, t.hasAlteredLeaderExecution || mayDiffer
	}
}

func (c *Checker) applyStart(g *groupLog, start *enginepb.Start, timerStart timerStart) {
	t := c.getTransaction(start.Id)
	if t.start != nil {
		Fail(CheckExactlyOnce, "index %d of group %d starts transaction %q a second time", g.lastIndex, g.group, t.id)
	}
	if slices.ContainsFunc(c.requestedStarts, func(effect *programpb.Effect) bool {
		return effect.Id == t.id && effect.Duration == start.Duration && bytes.Equal(effect.Value, start.Input)
	}) {
		c.countEvent("start by a transaction")
	} else {
		write := c.getWrite(writeKey{id: t.id})
		write.countApplication()
		if g.state.GetDeployment(start.Deployment).GetActivation() < write.minimumActivations[g.group] {
			Fail(CheckOutcome, "transaction %q starts on deployment %d, but was submitted after the later activation %d", t.id, start.Deployment,
				write.minimumActivations[g.group])
		}
	}
	c.openTransaction(g, t, start, timerStart)
}

func (c *Checker) openTransaction(g *groupLog, t *transaction, start *enginepb.Start, timerStart timerStart) {
	t.deployments = []string{string(g.state.GetDeployment(start.Deployment).GetDigest())}
	t.start, t.duration, t.commitCount = start, cmp.Or(start.Duration, limits.DefaultDeadline.Microseconds()), c.ledger.commitCount
	if start.Duration == 0 && len(g.state.GetDeployment(start.Deployment).GetManifest().GetDeadlines()) > 0 {
		t.duration = limits.NoDeadline.Microseconds() // No simulated program declares a deadline.
	}
	t.groupTimes, t.timerStart = c.listGroupTimes(), timerStart
	t.bindContent(startContent{start.Program, start.Input})
	c.addOperations(t, start.Step, timerStart)
	g.openTransactions, c.transactionIDs = append(g.openTransactions, t), append(c.transactionIDs, t.id)
	t.hasDisableInstruction = containsDisableInstruction(t.decodeScript().Instructions)
}

// addMigrationTargets notes the targets of migrations that may turn out to be void, and returns their transactions.
func (c *Checker) addMigrationTargets(g *groupLog, migrations []*enginepb.Migration) (migrating []*transaction) {
	for _, migration := range migrations {
		stored := g.state.FindTransaction(migration.Transaction)
		if stored == nil {
			continue
		}
		t := c.transactions[stored.Id]
		migrating = append(migrating, t)
		t.hasLoggedDisabling = t.hasLoggedDisabling || migration.CancellationDisabled
		if (!t.isFinished || stored.IsHeld()) && slices.Contains(t.deployments, string(g.state.GetDeployment(migration.Source).GetDigest())) {
			t.deployments = append(t.deployments, string(g.state.GetDeployment(migration.Target).GetDigest()))
			c.countEvent("migration")
		}
	}
	return migrating
}

// resolveMigrations binds each transaction that is still open to the one deployment that the entry has left it on.
func (g *groupLog) resolveMigrations(migrating []*transaction) {
	for _, t := range migrating {
		if number, isOpen := g.state.FindTransactionNumber(t.id); isOpen {
			deployment := g.state.FindTransaction(number).Deployment
			digest := string(g.state.GetDeployment(deployment).GetDigest())
			if !slices.Contains(t.deployments, digest) {
				Fail(CheckOutcome, "transaction %q is on deployment %d, which is not the target of a valid migration", t.id, deployment)
			}
			t.deployments = []string{digest}
		}
	}
}

// extendRecord checks the choices that have been added to the committed record.
func (c *Checker) extendRecord(t *transaction, record []byte, now int64) {
	if !bytes.HasPrefix(record, t.record) {
		t.retractedRecords = append(t.retractedRecords, bytes.Clone(t.record))
	}
	c.retractRejectedMessages(t, record)
	if !bytes.HasPrefix(record, t.record) || (t.isFinished && len(record) > len(t.record)) {
		Fail(CheckReplay, "the committed record of transaction %q has changed after %d choices", t.id, len(t.choices))
	}
	var added programpb.Record
	decodeMessage(bytes.Clone(record[len(t.record):]), &added)
	t.record = append(t.record, record[len(t.record):]...)
	for _, choice := range added.Choices {
		c.checkChoice(t, choice, now)
	}
	c.updateDisabledCancellation(t)
}

func (c *Checker) checkDeadlines(g *groupLog, entry *enginepb.Entry) {
	g.openTransactions = slices.DeleteFunc(g.openTransactions, func(t *transaction) bool { return t.outcome != nil })
	mayAwaitLease := g.lastProposal.trueTime-g.termStartTime <= maxLeaseWait.Microseconds()
	if c.config.HasExhaustedWorkBudget(g.state) {
		return
	}
	for _, t := range g.openTransactions {
		overdueTime := t.timerStart.getOverdueTime(t.duration, g.time)
		if overdueTime < 0 {
			continue
		}
		stored := t.findOpen(g.state)
		c.checkUnresolvedCauses(g, t, stored)
		awaitsLease := mayAwaitLease && slices.Contains(entry.DeferredDeadlines, stored.Number) && slices.ContainsFunc(stored.Pending, engine.IsFetch)
		if awaitsLease || stored.Phase == enginepb.Phase_PHASE_ABORTING || t.mayExceedDeadline(stored) || g.state.IsIDFrozen(t.id) {
			continue
		}
		t.overdueEntryCount++
		if t.overdueEntryCount > maxOverdueEntries {
			Fail(CheckTime, "transaction %q is undecided %d entries and %d µs after its deadline", t.id, t.overdueEntryCount, overdueTime)
		}
	}
}

func (c *Checker) recordOutcomes(g *groupLog, encodedBlock []byte) {
	var block historypb.Block
	decodeMessage(encodedBlock, &block)
	for i, outcome := range block.Outcomes {
		t := c.transactions[keyspace.TrimStage(outcome.Id)]
		if t.outcome != nil {
			Fail(CheckExactlyOnce, "transaction %q has a second outcome", t.id)
		}
		t.outcome, t.audit, t.outcomeEntry = outcome, &historypb.Audit{}, c.entryCount
		decodeMessage(block.Audits[i], t.audit)
		g.outcomes = append(g.outcomes, t)
		if outcome.ErrorCode == "" {
			c.addEmittedMessages(t)
		}
		c.openNextStage(g, t, outcome.Id)
	}
	g.blockEnds = append(g.blockEnds, len(g.outcomes))
}

func (t *transaction) decodeCompletion() *programpb.Completion {
	completion := &programpb.Completion{}
	decodeMessage(t.audit.Completion, completion)
	return completion
}

func (c *Checker) checkOutcome(t *transaction, now logTime) {
	c.extendRecord(t, t.audit.Record, now.wall)
	if !slices.Contains(t.deployments, string(t.audit.Deployment)) || !bytes.Equal(t.audit.Input, t.start.Input) {
		Fail(CheckOutcome, "transaction %q ends with another input, or on another deployment than that of its start or last migration", t.id)
	}
	t.checkFollowUp()
	t.checkProcessedRequests()
	if t.outcome.ErrorCode == "" {
		c.checkCommit(t, now)
	} else {
		c.checkAbort(t, now.wall)
	}
}

func (c *Checker) checkCommit(t *transaction, now logTime) {
	c.countEvent("commit of " + t.start.Program)
	if overdueTime := t.timerStart.getOverdueTime(t.duration, now); overdueTime >= 0 && !t.hasRequestAtDeadline || t.isCancelled || t.isTerminated {
		Fail(CheckOutcome, "transaction %q commits with %d µs left until its deadline and cancelled = %t",
			t.id, -overdueTime, t.isCancelled)
	}
	completion := c.checkCompletion(t)
	if !bytes.Equal(t.outcome.Result, completion.Result) {
		Fail(CheckOutcome, "the result of transaction %q is not that of its completion", t.id)
	}
	for _, e := range t.executions {
		if !e.ranOnPrefix(t.record) {
			c.countEvent("mispredicted step")
		}
	}
	var report script.Report
	if t.start.Program == script.ProgramName {
		if err := payload.Unmarshal(completion.Result, &report); err != nil {
			Fail(CheckOutcome, "the result of transaction %q does not decode: %v", t.id, err)
		}
	}
	c.consumeMessages(t, report.Receipts)
	c.ledger.checkProgramReads(t, report)
	c.ledger.applyCommit(t, completion.Effects)
	c.commitStarts(t, completion)
}

func (t *transaction) newTask() *programpb.Task {
	return &programpb.Task{TransactionId: t.getProgramID(), Name: t.start.Program, Input: t.start.Input, Record: t.record}
}

// checkCompletion requires that correct code gives the logged completion, and that a majority has run it.
func (c *Checker) checkCompletion(t *transaction) *programpb.Completion {
	var step programpb.Step
	decodeMessage(c.config.Execute(t.audit.Deployment, t.newTask()).Step, &step)
	completion := t.decodeCompletion()
	if !bytes.Equal(step.Completion, t.audit.Completion) || len(step.Completion) == 0 || completion.ErrorCode != t.outcome.ErrorCode {
		Fail(CheckAttestation, "transaction %q ends with the code %q and a completion that its record does not give", t.id, t.outcome.ErrorCode)
	}
	var executors uint32
	for _, e := range t.executions {
		if e.recordLength >= len(t.record)-t.markerBytes && e.ranOnPrefix(t.record) {
			executors |= 1 << e.slot
		}
	}
	if attesters := t.audit.Attesters; bits.OnesCount32(attesters) < platform.Majority || attesters&^executors != 0 {
		Fail(CheckAttestation, "transaction %q has the attesters %05b, and the slots %05b have executed its record; %d are required", t.id, attesters, executors, platform.Majority)
	}
	return completion
}

func (c *Checker) checkAbort(t *transaction, now int64) {
	code := t.outcome.ErrorCode
	c.countEvent("abort with " + code)
	if t.outcome.ReleasePending {
		c.countEvent("abort before release")
	}
	c.checkUnresolvedRequests(t)
	isJustified := true
	switch code {
	case abortcode.Deadline:
		if !c.hasElapsed(t.timerStart, t.duration, now) {
			Fail(CheckTime, "transaction %q aborts %d µs before its deadline", t.id, t.timerStart.logTime+t.duration-now)
		}
		if now < t.timerStart.logTime+t.duration {
			c.countEvent("deadline by monotonic time")
		}
	case abortcode.Cancelled:
		isJustified = t.hasCancellationRequest && !t.disablesCancellation()
	case abortcode.Terminated:
		isJustified = t.isTerminated
	case abortcode.ReplayMismatch:
		isJustified = t.hasAlteredExecution
	case abortcode.CPULimit, abortcode.WorkerCrash:
		isJustified = t.hasReproducedFailure()
	case abortcode.Overflow:
		isJustified = t.hasLargeCredit()
	case abortcode.StartConflict:
		isJustified = slices.ContainsFunc(listStartEffects(t.decodeCompletion()), c.isConflictingStart)
	case abortcode.InvalidArgument:
		if !slices.ContainsFunc(listStartEffects(t.decodeCompletion()), isInvalidStart) {
			c.checkCompletion(t)
		}
	case abortcode.Panic:
		// A panic beside an unresolved request first holds the transaction, and so has no completion.
		if len(t.audit.Completion) > 0 || !t.hasHeldPanic {
			c.checkCompletion(t)
		} else {
			c.countEvent("abort after a held panic")
		}
	default:
		c.checkCompletion(t)
	}
	if !isJustified || (t.isCancelled && code != abortcode.Cancelled) || (t.isTerminated && code != abortcode.Terminated) {
		Fail(CheckOutcome, "transaction %q aborts without that cause (cancelled = %t): %s: %s", t.id, t.isCancelled, code, t.outcome.ErrorMessage)
	}
}

func (t *transaction) disablesCancellation() bool {
	return t.hasDisabledCancellation || t.decodeScript().DisablesCancellation
}

func containsDisableInstruction(instructions []script.Instruction) bool {
	return slices.ContainsFunc(instructions, func(instruction script.Instruction) bool {
		return instruction.Kind == script.KindDisableCancellation || slices.ContainsFunc(instruction.Branches, containsDisableInstruction)
	})
}

// updateDisabledCancellation replays t if a step has been applied on its whole record.
func (c *Checker) updateDisabledCancellation(t *transaction) {
	if !t.hasDisableInstruction || t.hasDisabledCancellation {
		return
	}
	if stored := t.findOpen(c.groups[t.home].state); stored != nil && !stored.Runnable && stored.Phase != enginepb.Phase_PHASE_ABORTING {
		t.hasDisabledCancellation = c.replayDisablesCancellation(t)
	}
}

// replayDisablesCancellation reports whether correct code disables cancellation on the present or final record of t.
func (c *Checker) replayDisablesCancellation(t *transaction) bool {
	deployment, task := t.audit.GetDeployment(), t.newTask()
	if stored := t.findOpen(c.groups[t.home].state); stored != nil {
		deployment, task = []byte(t.deployments[0]), stored.NewReplayTask()
	}
	var step programpb.Step
	decodeMessage(c.config.Execute(deployment, task).Step, &step)
	return step.CancellationDisabled
}

// mayHaveDisabledCancellation requires that the script reaches its instruction, and that the log has reported this.
func (c *Checker) mayHaveDisabledCancellation(t *transaction) bool {
	return t.disablesCancellation() || t.hasLoggedDisabling && c.replayDisablesCancellation(t)
}

// decodeScript returns an empty script for another program or an invalid input.
func (t *transaction) decodeScript() (input script.Script) {
	if t.start.Program == script.ProgramName {
		_ = payload.Unmarshal(t.start.Input, &input)
	}
	return input
}

// LargeCredit is the least amount that workloads use to provoke an overflow.
const LargeCredit = 1 << 61

func (t *transaction) hasLargeCredit() bool {
	completion := t.decodeCompletion()
	return completion.ErrorCode == abortcode.Overflow ||
		slices.ContainsFunc(completion.Effects, func(effect *programpb.Effect) bool { return effect.Delta >= LargeCredit })
}
