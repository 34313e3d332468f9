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
	*releaseManager
	target   *enginepb.Deployment
	isDryRun bool
	response MigrationResult
	// unfinishedCount counts the transactions without a result, plus one during the scan.
	unfinishedCount int
	done            func(*MigrationResult, *request.Error)
}

// MigrateTransactions moves the next chunk of open transactions to target or, in a dry run, only replays them.
func (l *Leader) MigrateTransactions(target *enginepb.Deployment, migration MigrationRequest,
	done func(*MigrationResult, *request.Error)) {
	cursor := l.State.BeginScan()
	if migration.Cursor != "" {
		encoded, err := hex.DecodeString(migration.Cursor)
		if _, decodeErr := binary.Decode(encoded, binary.BigEndian, &cursor); err != nil || decodeErr != nil || len(encoded) != binary.Size(cursor) {
			done(nil, request.NewError(request.InvalidArgument, "cursor: it is not from a response of MigrateTransactions"))
			return
		}
	}
	if err := l.releases.checkCapacity(migration); err != nil {
		done(nil, err)
		return
	}
	chunk := &migrationChunk{releaseManager: &l.releases, target: target, isDryRun: migration.IsDryRun, unfinishedCount: 1, done: done}
	l.releases.chunks = append(l.releases.chunks, chunk)
	hasSources := slices.ContainsFunc(l.State.GetDeployments(), func(source *enginepb.Deployment) bool {
		return source != target && source.OpenTransactionCount > 0
	})
	if hasSources && !chunk.scanTransactions(&cursor) {
		encoded, _ := binary.Append(nil, binary.BigEndian, cursor) // A struct of integers always encodes.
		chunk.response.Cursor = hex.EncodeToString(encoded)
	}
	chunk.finishTransaction()
}

// checkCapacity makes a migration yield to other work before starts are refused.
func (m *releaseManager) checkCapacity(migration MigrationRequest) *request.Error {
	// The scan would miss a start that was admitted before the activation and is applied after the scan began.
	if migration.Cursor == "" && m.admission.hasStart(func(start *enginepb.Start) bool {
		return start.Deployment != 0 && start.Deployment != m.State.FindRoute(programpb.TaskKind_TASK_KIND_STEP, start.Program)
	}) {
		return request.NewError(request.Unavailable, "group %d still has starts in flight for the previous deployment", m.Self.Group)
	}
	return m.findExceeded(1,
		gauge{"migration requests", len(m.chunks), maxConcurrentChunks},
		gauge{"transactions waiting for a step or a verdict", m.getBusyTransactionCount(), max(1, m.Settings.MaxBacklog/2)})
}

func (c *migrationChunk) scanTransactions(cursor *engine.ScanCursor) (isComplete bool) {
	var transactionCount, byteCount int
	return c.State.ContinueScan(cursor, maxChunkTimers, func(t *engine.Transaction) bool {
		switch {
		case t.Deployment == c.target.Number || !t.CanMigrate():
		case !slices.Contains(c.target.Manifest.Programs, t.Program):
			c.response.OtherProgramCount++
		default:
			c.unfinishedCount++
			c.replayTransaction(t.Number, 0)
		}
		transactionCount++
		byteCount += len(t.Input) + len(t.Record)
		return transactionCount < maxChunkTransactions && byteCount < maxChunkBytes
	})
}

// replayTransaction makes the next attempt, unless the previous one has succeeded or none is left.
func (c *migrationChunk) replayTransaction(number uint64, attemptCount int) {
	switch t := c.State.FindTransaction(number); {
	case t != nil && t.Deployment == c.target.Number:
		c.response.MigratedCount++
		c.finishTransaction()
	case t == nil || !t.CanMigrate():
		c.finishTransaction()
	case attemptCount == maxMigrationAttempts:
		c.reportFailure(t, fmt.Sprintf("the transaction advanced during each of %d replays; migrate again, or pause its deployment first", attemptCount))
	default:
		c.checkTransaction(t, attemptCount+1)
	}
}

// checkTransaction replays t on the target, and then compares the values that the two deployments read. Whenever t
// has changed in the meantime, it begins the next attempt instead.
func (c *migrationChunk) checkTransaction(t *engine.Transaction, attemptCount int) {
	number, source, recordHash := t.Number, t.Deployment, t.HashRecord(t.Record)
	continueIfUnchanged := func(next func(*engine.Transaction)) {
		t := c.State.FindTransaction(number)
		if t != nil && t.CanMigrate() && t.Deployment == source && t.HashRecord(t.Record) == recordHash {
			next(t)
		} else {
			c.replayTransaction(number, attemptCount)
		}
	}
	c.Tasks.Add(c.target.Number, t.NewReplayTask(), func(result *programpb.TaskResult) {
		continueIfUnchanged(func(t *engine.Transaction) {
			migration, reason := t.CheckReplay(c.target.Number, result)
			if migration == nil {
				c.reportFailure(t, reason)
				return
			}
			finish := func(reason string) {
				continueIfUnchanged(func(t *engine.Transaction) { c.proposeMigration(t, migration, reason, attemptCount) })
			}
			readingcheck.Run(t.NewReplayTask(), result, c.adaptDeployment(c.State.GetDeployment(source)),
				c.adaptDeployment(c.target), t.IsHeld(), finish)
		})
	})
}

func (c *migrationChunk) adaptDeployment(deployment *enginepb.Deployment) readingcheck.Deployment {
	return readingcheck.Deployment{
		ProtocolVersion: deployment.Manifest.GetProtocolVersion(),
		Execute: func(task *programpb.Task, done func(*programpb.TaskResult)) {
			c.Tasks.Add(deployment.Number, task, done)
		},
	}
}

// proposeMigration proposes migration unless there is a reason to refuse it.
func (c *migrationChunk) proposeMigration(t *engine.Transaction, migration *enginepb.Migration, reason string,
	attemptCount int) {
	switch {
	case reason != "":
		c.reportFailure(t, reason)
	case c.isDryRun:
		c.response.MigratedCount++
		c.finishTransaction()
	default:
		next := c.proposer.reserveBytes(0)
		next.entry.Migrations = append(next.entry.Migrations, migration)
		next.callbacks = append(next.callbacks, func(isApplied bool) {
			if isApplied {
				c.replayTransaction(migration.Transaction, attemptCount)
			}
		})
	}
}

func (c *migrationChunk) reportFailure(t *engine.Transaction, reason string) {
	c.response.Failures = append(c.response.Failures, MigrationFailure{
		TransactionID: strings.Clone(t.Id), Program: strings.Clone(t.Program), Reason: strings.ToValidUTF8(reason, "\ufffd"),
	})
	c.finishTransaction()
}

func (c *migrationChunk) finishTransaction() {
	c.unfinishedCount--
	if c.unfinishedCount == 0 {
		c.chunks = slices.DeleteFunc(c.chunks, func(other *migrationChunk) bool { return other == c })
		c.done(&c.response, nil)
	}
}

func (m *releaseManager) close() {
	for _, chunk := range m.chunks {
		chunk.done(nil, request.NewError(request.OutcomeUnknown,
			"group %d lost its leader during the migration; repeat the call with the same cursor", m.Self.Group))
	}
}
