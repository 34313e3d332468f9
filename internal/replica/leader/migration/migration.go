// Package migration moves open transactions to another deployment. It runs on the state stage.
//
// Invariant: a migration is proposed only for a record that the target has replayed, and that has not changed since.
//
// Each group works through chunks of at most 1,024 transactions, one at a time, and waits while starts wait for over 25 ms.
// A transaction that advances during its replay is replayed again, up to eight times. A stage that is committing is awaited for
// up to 5 s. Further scans find the follow-ups that have begun meanwhile, and the last one reports those that remain. Once three replays of a chunk have
// exhausted their workers, those that still wait after 10 s are reported as not replayed. A change of leader can drop one
// chunk from the count of migrated transactions; the list of deployments is exact.
package migration

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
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
	// An ending transaction is examined at endingPollInterval, up to maxEndingPollCount times.
	endingPollInterval = 20 * time.Millisecond
	maxEndingPollCount = 250
	// lastScanIndex lets a migration reach the follow-up of a follow-up. A longer chain is reported.
	lastScanIndex = 3
)

// Request asks for the next chunk of a migration.
type Request struct {
	// Cursor is empty, or the Cursor of the previous Result.
	Cursor   string
	IsDryRun bool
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
	target   *enginepb.Deployment
	isDryRun bool
	// cursor is nil for the first chunk.
	cursor *cursor
	// isScanComplete is set once cursor has reached the end of its scan.
	isScanComplete bool
	result         Result
	// unfinishedCount counts the transactions without a result, plus one during the scan.
	unfinishedCount   int
	failedReplayCount int
	done              func(*Result, *request.Error)
}

// cursor is the position of a migration. A follow-up opens on its parent's deployment, so each scan after the first visits
// those that have begun since the start of the previous one, from NextFollowUpNumber to Scan.LastNumber.
type cursor struct {
	Scan                          engine.ScanCursor
	NextFollowUpNumber, ScanIndex uint64
}

// job is the migration of one transaction, through all its stages.
type job struct {
	id, program                   string
	attemptCount, endingPollCount int
}

// Config holds the dependencies of a Migrator.
type Config struct {
	Group int
	State *engine.State
	Tasks *taskqueue.Queue
	// ProposeMigration calls HandleApplied unless the term ends first.
	ProposeMigration func(migration *enginepb.Migration, handleApplied func())
	// After is that of the state stage.
	After func(delay time.Duration, callback func())
}

// Migrator moves open transactions to another deployment.
type Migrator struct {
	Config
	reader   stateview.Reader
	chunks   []*Chunk
	isClosed bool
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
		target: target, isDryRun: migration.IsDryRun, unfinishedCount: 1, done: done,
	}
	if migration.Cursor != "" {
		c.cursor = &cursor{}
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
	c.cursor = cmp.Or(c.cursor, &cursor{Scan: m.State.BeginScan()})
	m.scanTransactions(c)
}

// scanTransactions ends with the finishTransaction for the scan itself.
func (m *Migrator) scanTransactions(c *Chunk) {
	hasSources := slices.ContainsFunc(m.State.GetDeployments(), func(source *enginepb.Deployment) bool {
		return source != c.target && source.OpenTransactionCount > 0 || source.HeldTransactionCount > 0
	})
	var transactionCount, byteCount int
	visit := func(t stateview.MigrationCandidate) bool {
		transactionCount++
		byteCount += len(t.Input) + len(t.Record)
		if t.Deployment != c.target.Number || t.Status == stateview.Held {
			c.unfinishedCount++
			m.advanceJob(c, &job{id: strings.Clone(t.ID), program: strings.Clone(t.Program)})
		}
		return transactionCount < maxChunkTransactions && byteCount < maxChunkBytes
	}
	switch cursor := c.cursor; {
	case !hasSources:
		c.isScanComplete = true
	case cursor.ScanIndex == 0:
		c.isScanComplete = m.reader.ScanCandidates(&cursor.Scan, maxChunkTimers, visit)
	case cursor.ScanIndex < lastScanIndex:
		c.isScanComplete = m.reader.ScanFollowUps(&cursor.NextFollowUpNumber, cursor.Scan.LastNumber, visit)
	default:
		// The last scan has no bound and awaits nothing. It ends in a state in which it has seen the open end of every chain.
		failureCount := len(c.result.Failures)
		c.isScanComplete = m.reader.ScanFollowUps(&cursor.NextFollowUpNumber, math.MaxUint64, visit) || len(c.result.Failures) > failureCount
	}
	m.finishTransaction(c)
}

// advanceJob makes the next attempt, unless the previous one has succeeded or none is left.
func (m *Migrator) advanceJob(c *Chunk, j *job) {
	isLastScan := c.cursor.ScanIndex >= lastScanIndex
	switch t, isOpen := m.reader.FindCandidate(j.id); {
	case isOpen && t.Deployment == c.target.Number && (j.attemptCount > 0 || t.Status != stateview.Held):
		c.result.MigratedCount++
		m.finishTransaction(c)
	case !isOpen || t.IsFinal:
		m.finishTransaction(c)
	case t.IsEnding && j.endingPollCount < maxEndingPollCount && !isLastScan:
		j.endingPollCount++
		m.After(endingPollInterval, func() {
			if !m.isClosed {
				m.advanceJob(c, j)
			}
		})
	case !slices.Contains(c.target.Manifest.Programs, t.Program):
		c.result.OtherProgramCount++
		m.finishTransaction(c)
	case isLastScan:
		m.reportFailure(c, t.Transaction, "it continues a chain of follow-ups that has outlasted each scan; migrate again, or pause its deployment first")
	case t.IsEnding:
		m.reportFailure(c, t.Transaction, "it waits for an outcome that may begin a next stage or a follow-up; migrate again, or pause its deployment first")
	case j.attemptCount == maxMigrationAttempts:
		m.reportFailure(c, t.Transaction, fmt.Sprintf(
			"the transaction advanced during each of %d replays; migrate again, or pause its deployment first",
			j.attemptCount))
	default:
		j.attemptCount++
		m.checkTransaction(c, j, t.Transaction)
	}
}

// checkTransaction replays t on the target, and then compares the values that the two deployments read. Whenever t
// has changed in the meantime, it begins the next attempt instead.
func (m *Migrator) checkTransaction(c *Chunk, j *job, t stateview.Transaction) {
	number, source, recordHash := t.Number, t.Deployment, t.HashRecord()
	continueIfUnchanged := func(next func(stateview.Transaction)) {
		t, isOpen := m.reader.FindCandidate(j.id)
		if isOpen && t.Number == number && !t.IsEnding && t.Deployment == source && t.HashRecord() == recordHash {
			next(t.Transaction)
		} else {
			m.advanceJob(c, j)
		}
	}
	task := m.reader.NewReplayTask(number)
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
			finish := func(reason string) {
				continueIfUnchanged(func(t stateview.Transaction) { m.completeAttempt(c, j, t, migration, reason) })
			}
			status := readingcheck.Status{IsHeld: t.Status == stateview.Held, IsRunnable: migration.NeedsStep}
			readingcheck.Run(m.reader.NewReplayTask(number), result, m.adaptDeployment(source), m.adaptDeployment(c.target.Number), status, finish)
		})
	})
}

// completeAttempt proposes migration unless there is a reason to refuse it.
func (m *Migrator) completeAttempt(c *Chunk, j *job, t stateview.Transaction, migration *enginepb.Migration, reason string) {
	switch {
	case reason != "":
		m.reportFailure(c, t, reason)
	case c.isDryRun:
		c.result.MigratedCount++
		m.finishTransaction(c)
	default:
		m.ProposeMigration(migration, func() { m.advanceJob(c, j) })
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
	switch {
	case c.unfinishedCount > 0:
	case !c.isScanComplete:
		encoded, _ := binary.Append(nil, binary.BigEndian, c.cursor) // A struct of integers always encodes.
		c.result.Cursor = hex.EncodeToString(encoded)
		m.answerChunk(c, &c.result, nil)
	case c.isDryRun || c.cursor.ScanIndex >= lastScanIndex:
		m.answerChunk(c, &c.result, nil)
	default:
		c.cursor, c.unfinishedCount = &cursor{m.State.BeginScan(), c.cursor.Scan.LastNumber + 1, c.cursor.ScanIndex + 1}, 1
		m.scanTransactions(c)
	}
}

// FailRequests answers the unfinished requests at the end of the term.
func (m *Migrator) FailRequests() {
	m.isClosed = true
	for _, chunk := range m.chunks {
		chunk.done(nil, request.NewError(request.OutcomeUnknown,
			"group %d lost its leader during the migration; repeat the call with the same cursor", m.Group))
	}
}

func (m *Migrator) adaptDeployment(number uint32) readingcheck.Deployment {
	return func(task *programpb.Task, done func(*programpb.TaskResult)) { m.Tasks.Add(number, task, done) }
}
