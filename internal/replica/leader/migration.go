package leader

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/program/readingcheck"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

const (
	// A chunk ends at the first of these limits.
	maxChunkTimers       = 4096
	maxChunkTransactions = 1024
	maxChunkBytes        = 4 << 20
	maxConcurrentChunks  = 4
	// maxMigrationAttempts bounds the replays of a transaction whose record keeps growing.
	maxMigrationAttempts = 8
)

// MigrationRequest asks for the next chunk of a migration.
type MigrationRequest struct {
	// Cursor is empty, or the Cursor of the previous MigrationResult.
	Cursor   string
	IsDryRun bool
}

// MigrationResult is the result of one chunk of a migration.
type MigrationResult struct {
	// Cursor is empty after the last chunk.
	Cursor string
	// OtherProgramCount counts the transactions whose program the target does not declare.
	MigratedCount, OtherProgramCount uint64
	Failures                         []MigrationFailure
}

// MigrationFailure is a transaction that stays on its deployment.
type MigrationFailure struct{ TransactionID, Program, Reason string }

// migrationChunk is one request of a migration. The client holds the cursor and asks for one chunk at a time, so
// a migration has no replicated state of its own, and any leader continues it.
type migrationChunk struct {
	target   *enginepb.Deployment
	isDryRun bool
	result   MigrationResult
	// unfinishedCount counts the transactions without a result, plus one during the scan.
	unfinishedCount int
	done            func(*MigrationResult, *request.Error)
}

type migratorConfig struct {
	group     int
	state     *engine.State
	tasks     *taskqueue.Queue
	proposals *proposalQueue
	// hasStart reports whether an admitted start that is not yet applied satisfies matches.
	hasStart func(matches func(*enginepb.Start) bool) bool
	// checkLoad returns an error if the group cannot run a request in addition to requestCount others.
	checkLoad func(requestCount int) *request.Error
}

// migrator moves open transactions to another deployment.
type migrator struct {
	migratorConfig
	chunks []*migrationChunk
}

func newMigrator(config migratorConfig) *migrator { return &migrator{migratorConfig: config} }

func (m *migrator) migrateTransactions(
	target *enginepb.Deployment, migration MigrationRequest, done func(*MigrationResult, *request.Error),
) {
	cursor := m.state.BeginScan()
	if migration.Cursor != "" {
		encoded, hexErr := hex.DecodeString(migration.Cursor)
		_, decodeErr := binary.Decode(encoded, binary.BigEndian, &cursor)
		if hexErr != nil || decodeErr != nil || len(encoded) != binary.Size(cursor) {
			done(nil, request.NewError(request.InvalidArgument,
				"cursor: it is not from a response of MigrateTransactions"))
			return
		}
	}
	if err := m.checkCapacity(migration); err != nil {
		done(nil, err)
		return
	}
	c := &migrationChunk{target: target, isDryRun: migration.IsDryRun, unfinishedCount: 1, done: done}
	m.chunks = append(m.chunks, c)
	hasSources := slices.ContainsFunc(m.state.GetDeployments(), func(source *enginepb.Deployment) bool {
		return source != target && source.OpenTransactionCount > 0
	})
	if hasSources {
		isComplete := m.scanTransactions(c, &cursor)
		if !isComplete {
			encoded, _ := binary.Append(nil, binary.BigEndian, cursor) // A struct of integers always encodes.
			c.result.Cursor = hex.EncodeToString(encoded)
		}
	}
	m.finishTransaction(c)
}

func (m *migrator) checkCapacity(migration MigrationRequest) *request.Error {
	// The scan would miss a start that was admitted before the activation and is applied after the scan began.
	hasOldRoute := func(start *enginepb.Start) bool {
		return start.Deployment != 0 &&
			start.Deployment != m.state.FindRoute(programpb.TaskKind_TASK_KIND_STEP, start.Program)
	}
	if migration.Cursor == "" && m.hasStart(hasOldRoute) {
		return request.NewError(request.Unavailable,
			"group %d still has starts in flight for the previous deployment", m.group)
	}
	return m.checkLoad(len(m.chunks))
}

func (m *migrator) scanTransactions(c *migrationChunk, cursor *engine.ScanCursor) (isComplete bool) {
	var transactionCount, byteCount int
	return m.state.ContinueScan(cursor, maxChunkTimers, func(t *engine.Transaction) bool {
		switch {
		case t.Deployment == c.target.Number || !t.CanMigrate():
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
func (m *migrator) replayTransaction(c *migrationChunk, number uint64, attemptCount int) {
	switch t := m.state.FindTransaction(number); {
	case t != nil && t.Deployment == c.target.Number:
		c.result.MigratedCount++
		m.finishTransaction(c)
	case t == nil || !t.CanMigrate():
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
func (m *migrator) checkTransaction(c *migrationChunk, t *engine.Transaction, attemptCount int) {
	number, source, recordHash := t.Number, t.Deployment, t.HashRecord(t.Record)
	continueIfUnchanged := func(next func(*engine.Transaction)) {
		t := m.state.FindTransaction(number)
		if t != nil && t.CanMigrate() && t.Deployment == source && t.HashRecord(t.Record) == recordHash {
			next(t)
		} else {
			m.replayTransaction(c, number, attemptCount)
		}
	}
	m.tasks.Add(c.target.Number, t.NewReplayTask(), func(result *programpb.TaskResult) {
		continueIfUnchanged(func(t *engine.Transaction) {
			migration, reason := t.CheckReplay(c.target.Number, result)
			if migration == nil {
				m.reportFailure(c, t, reason)
				return
			}
			finish := func(reason string) {
				continueIfUnchanged(func(t *engine.Transaction) {
					m.proposeMigration(c, t, migration, reason, attemptCount)
				})
			}
			readingcheck.Run(t.NewReplayTask(), result, m.adaptDeployment(m.state.GetDeployment(source)),
				m.adaptDeployment(c.target), t.IsHeld(), finish)
		})
	})
}

func (m *migrator) adaptDeployment(deployment *enginepb.Deployment) readingcheck.Deployment {
	return readingcheck.Deployment{
		ProtocolVersion: deployment.Manifest.GetProtocolVersion(),
		Execute: func(task *programpb.Task, done func(*programpb.TaskResult)) {
			m.tasks.Add(deployment.Number, task, done)
		},
	}
}

// proposeMigration proposes migration unless there is a reason to refuse it.
func (m *migrator) proposeMigration(
	c *migrationChunk, t *engine.Transaction, migration *enginepb.Migration, reason string, attemptCount int,
) {
	switch {
	case reason != "":
		m.reportFailure(c, t, reason)
	case c.isDryRun:
		c.result.MigratedCount++
		m.finishTransaction(c)
	default:
		entry := m.proposals.reserveEntryWithCallback(0, func(isApplied bool) {
			if isApplied {
				m.replayTransaction(c, migration.Transaction, attemptCount)
			}
		})
		entry.Migrations = append(entry.Migrations, migration)
	}
}

func (m *migrator) reportFailure(c *migrationChunk, t *engine.Transaction, reason string) {
	c.result.Failures = append(c.result.Failures, MigrationFailure{
		TransactionID: strings.Clone(t.Id), Program: strings.Clone(t.Program),
		Reason: strings.ToValidUTF8(reason, "\ufffd"),
	})
	m.finishTransaction(c)
}

func (m *migrator) finishTransaction(c *migrationChunk) {
	c.unfinishedCount--
	if c.unfinishedCount == 0 {
		m.chunks = slices.DeleteFunc(m.chunks, func(other *migrationChunk) bool { return other == c })
		c.done(&c.result, nil)
	}
}

// failRequests answers the unfinished requests at the end of the term.
func (m *migrator) failRequests() {
	for _, chunk := range m.chunks {
		chunk.done(nil, request.NewError(request.OutcomeUnknown,
			"group %d lost its leader during the migration; repeat the call with the same cursor", m.group))
	}
}
