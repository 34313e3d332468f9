// Package migration moves open transactions to another deployment. It runs on the state stage.
//
// Invariant: a migration is proposed only for a record that the target has replayed, and that has not changed since.
//
// Each group works through chunks of at most 1,024 transactions, one at a time, and waits while starts wait for over 25 ms.
// A transaction that advances during its replay is replayed again, up to eight times. Once three replays of a chunk have
// exhausted their workers, those that still wait after 10 s are reported as not replayed. A change of leader can drop one
// chunk from the count of migrated transactions; the list of deployments is exact.
package migration

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/program/readingcheck"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

const (
	// A chunk ends at the first of these limits.
	maxChunkTimers       = 4096
	maxChunkTransactions = 1024
	maxChunkBytes        = 4 << 20
	MaxConcurrentChunks  = 4
	// maxMigrationAttempts bounds the replays of a transaction whose record keeps growing.
	maxMigrationAttempts = 8
	// Once maxFailedReplays of a chunk have exhausted their workers, the others wait for one only for replayTimeout.
	maxFailedReplays = 3
	replayTimeout    = 10 * time.Second
)

// Request asks for the next chunk of a migration.
type Request struct {
	// Cursor is empty, or the Cursor of the previous Result.
	Cursor   string
	IsDryRun bool
	// HasUnchangedTypes is the declaration of readingcheck.Status.
	HasUnchangedTypes bool
}

// Result is the result of one chunk of a migration.
type Result struct {
	// Cursor is empty after the last chunk.
	Cursor string
	// OtherProgramCount counts the transactions whose program the target does not declare.
	MigratedCount, OtherProgramCount uint64
	Failures                         []Failure
}

// Failure is a transaction that stays on its deployment.
type Failure struct{ TransactionID, Program, Reason string }

// Chunk is one request of a migration. The client holds the cursor and asks for one chunk at a time, so
// a migration has no replicated state of its own, and any leader continues it.
type Chunk struct {
	target                      *enginepb.Deployment
	isDryRun, hasUnchangedTypes bool
	// cursor is nil for the first chunk.
	cursor *engine.ScanCursor
	result Result
	// unfinishedCount counts the transactions without a result, plus one during the scan.
	unfinishedCount   int
	failedReplayCount int
	done              func(*Result, *request.Error)
}

// Config holds the dependencies of a Migrator.
type Config struct {
	Group int
	State *engine.State
	Tasks *taskqueue.Queue
	// ProposeMigration calls HandleApplied unless the term ends first.
	ProposeMigration func(migration *enginepb.Migration, handleApplied func())
}

// Migrator moves open transactions to another deployment.
type Migrator struct {
	Config
	reader stateview.Reader
	chunks []*Chunk
}

// New returns a Migrator without requests.
func New(config Config) *Migrator {
	return &Migrator{Config: config, reader: stateview.NewReader(config.State)}
}

// GetChunkCount returns the number of requests in progress.
func (m *Migrator) GetChunkCount() int { return len(m.chunks) }

// AddChunk returns the chunk that the caller passes to RunChunk, or nil after it has rejected the request.
func (m *Migrator) AddChunk(
	target *enginepb.Deployment, migration Request, done func(*Result, *request.Error),
) *Chunk {
	c := &Chunk{
		target: target, isDryRun: migration.IsDryRun, hasUnchangedTypes: migration.HasUnchangedTypes, unfinishedCount: 1, done: done,
	}
	if migration.Cursor != "" {
		c.cursor = &engine.ScanCursor{}
		encoded, hexErr := hex.DecodeString(migration.Cursor)
		_, decodeErr := binary.Decode(encoded, binary.BigEndian, c.cursor)
		if hexErr != nil || decodeErr != nil || len(encoded) != binary.Size(c.cursor) {
			done(nil, request.NewError(request.InvalidArgument,
				"cursor: it is not from a response of MigrateTransactions"))
			return nil
		}
	}
	m.chunks = append(m.chunks, c)
	return c
}

func (m *Migrator) answerChunk(c *Chunk, result *Result, err *request.Error) {
	m.chunks = slices.DeleteFunc(m.chunks, func(other *Chunk) bool { return other == c })
	c.done(result, err)
}

// RunChunk migrates the transactions of c, unless there is a refusal.
func (m *Migrator) RunChunk(c *Chunk, refusal *request.Error) {
	if refusal != nil {
		m.answerChunk(c, nil, refusal)
		return
	}
	cursor := cmp.Or(c.cursor, new(m.State.BeginScan()))
	hasSources := slices.ContainsFunc(m.State.GetDeployments(), func(source *enginepb.Deployment) bool {
		return source != c.target && source.OpenTransactionCount > 0 || source.HeldTransactionCount > 0
	})
	if hasSources {
		isComplete := m.scanTransactions(c, cursor)
		if !isComplete {
			encoded, _ := binary.Append(nil, binary.BigEndian, cursor) // A struct of integers always encodes.
			c.result.Cursor = hex.EncodeToString(encoded)
		}
	}
	m.finishTransaction(c)
}

func (m *Migrator) scanTransactions(c *Chunk, cursor *engine.ScanCursor) (isComplete bool) {
	var transactionCount, byteCount int
	return m.reader.ContinueScan(cursor, maxChunkTimers, func(t stateview.Transaction) bool {
		switch {
		case t.Deployment == c.target.Number && t.Status != stateview.Held || !t.CanMigrate():
		case !slices.Contains(c.target.Manifest.Programs, t.Program):
			c.result.OtherProgramCount++
		default:
			c.unfinishedCount++
			m.replayTransaction(c, t.Number, 0)
		}
		transactionCount++
		byteCount += len(t.Input) + len(t.Record)
		return transactionCount < maxChunkTransactions && byteCount < maxChunkBytes
	})
}

// replayTransaction makes the next attempt, unless the previous one has succeeded or none is left.
func (m *Migrator) replayTransaction(c *Chunk, number uint64, attemptCount int) {
	switch t, isOpen := m.reader.FindTransaction(number); {
	case isOpen && t.Deployment == c.target.Number && (attemptCount > 0 || t.Status != stateview.Held):
		c.result.MigratedCount++
		m.finishTransaction(c)
	case !isOpen || !t.CanMigrate():
		m.finishTransaction(c)
	case attemptCount == maxMigrationAttempts:
		m.reportFailure(c, t, fmt.Sprintf(
			"the transaction advanced during each of %d replays; migrate again, or pause its deployment first",
			attemptCount))
	default:
		m.checkTransaction(c, t, attemptCount+1)
	}
}

// checkTransaction replays t on the target, and then compares the values that the two deployments read. Whenever t
// has changed in the meantime, it begins the next attempt instead.
func (m *Migrator) checkTransaction(c *Chunk, t stateview.Transaction, attemptCount int) {
	number, source, recordHash := t.Number, t.Deployment, t.HashRecord()
	continueIfUnchanged := func(next func(stateview.Transaction)) {
		t, isOpen := m.reader.FindTransaction(number)
		if isOpen && t.CanMigrate() && t.Deployment == source && t.HashRecord() == recordHash {
			next(t)
		} else {
			m.replayTransaction(c, number, attemptCount)
		}
	}
	task := t.NewReplayTask()
	task.LoggedFetches = m.reader.ListLoggedFetches(number)
	options := taskqueue.Options{IsNeeded: func(age time.Duration) bool {
		return c.failedReplayCount < maxFailedReplays || age < replayTimeout
	}}
	m.Tasks.AddWithOptions(c.target.Number, task, options, func(result *programpb.TaskResult) {
		if result.FailureCode != "" {
			c.failedReplayCount++
		}
		continueIfUnchanged(func(t stateview.Transaction) {
			if result.FailureCode == taskqueue.CodeWithdrawn {
				m.reportFailure(c, t, "it was not replayed, because the replays of other transactions exhaust the workers")
				return
			}
			migration, reason := m.reader.CheckReplay(number, c.target.Number, result)
			if migration == nil {
				m.reportFailure(c, t, reason)
				return
			}
			sourceDeployment, targetDeployment := m.adaptDeployment(m.State.GetDeployment(source)), m.adaptDeployment(c.target)
			finish := func(reason string) {
				continueIfUnchanged(func(t stateview.Transaction) { m.completeAttempt(c, t, migration, reason, attemptCount) })
			}
			status := readingcheck.Status{
				IsHeld: t.Status == stateview.Held, IsRunnable: migration.NeedsStep, HasUnchangedTypes: c.hasUnchangedTypes,
			}
			readingcheck.Run(t.NewReplayTask(), result, sourceDeployment, targetDeployment, status, finish)
		})
	})
}

func (m *Migrator) adaptDeployment(deployment *enginepb.Deployment) readingcheck.Deployment {
	return readingcheck.Deployment{
		ProtocolVersion: deployment.Manifest.GetProtocolVersion(),
		Execute: func(task *programpb.Task, done func(*programpb.TaskResult)) {
			m.Tasks.Add(deployment.Number, task, done)
		},
	}
}

// completeAttempt proposes migration unless there is a reason to refuse it.
func (m *Migrator) completeAttempt(
	c *Chunk, t stateview.Transaction, migration *enginepb.Migration, reason string, attemptCount int,
) {
	switch {
	case reason != "":
		m.reportFailure(c, t, reason)
	case c.isDryRun:
		c.result.MigratedCount++
		m.finishTransaction(c)
	default:
		m.ProposeMigration(migration, func() { m.replayTransaction(c, migration.Transaction, attemptCount) })
	}
}

func (m *Migrator) reportFailure(c *Chunk, t stateview.Transaction, reason string) {
	c.result.Failures = append(c.result.Failures, Failure{
		TransactionID: strings.Clone(t.ID), Program: strings.Clone(t.Program),
		Reason: strings.ToValidUTF8(reason, "\ufffd"),
	})
	m.finishTransaction(c)
}

func (m *Migrator) finishTransaction(c *Chunk) {
	c.unfinishedCount--
	if c.unfinishedCount == 0 {
		m.answerChunk(c, &c.result, nil)
	}
}

// FailRequests answers the unfinished requests at the end of the term.
func (m *Migrator) FailRequests() {
	for _, chunk := range m.chunks {
		chunk.done(nil, request.NewError(request.OutcomeUnknown,
			"group %d lost its leader during the migration; repeat the call with the same cursor", m.Group))
	}
}
