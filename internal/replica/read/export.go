package read

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	maxConcurrentExports = 4
	// exportIdleTimeout ends an export whose caller has left or does not keep up.
	exportIdleTimeout = time.Minute
	// These bound the changed values and the changes that one export keeps.
	maxExportChanges     = 1 << 21
	maxExportChangeBytes = 256 << 20
)

var errMovingShards = errors.New("shards are moving; wait for the end of the resize, or pause it")

var exportPageLimits = datastore.PageLimits{ShardCount: 256, ItemCount: 8192, ByteCount: 2 << 20}

// valueExport is a snapshot read of all addresses with one prefix. A readSession gives it the timestamp and the
// waits for the commits of other groups. Its sample is copy-on-write: the data store has the sampled value of an address
// unless changed has the address. The changes at or below the timestamp are added to changed when the session
// completes.
type valueExport struct {
	server *Server
	id     uint64
	prefix []byte
	// session is nil once it has completed or failed. timestamp is that of its last reply, or zero.
	session   *readSession
	timestamp int64
	failure   string
	// waiters are called at the session's next reply.
	waiters     []func()
	lastUseTime time.Duration

	// scan is nil until the sample is taken.
	scan *datastore.Scan
	// changed has stored values. It is indexed by shard, and is nil below firstShard.
	changed    [keyspace.ShardCount]map[string][]byte
	firstShard int
	// Only every stride-th shard can belong to the group.
	stride int
	// changes lists the changes since the sample while the session lasts.
	changes []engine.Change
	// These are the number and the size of the values in changed and changes.
	changeCount, changeBytes int
}

// ExportPage holds the values between two positions. Changed takes precedence over Stored, and may hold empty values.
type ExportPage struct {
	Stored  []datastore.Item
	Changed map[string][]byte
	Next    datastore.ScanPosition
	// ShardCount is the number of shards that the page completes.
	ShardCount int
}

// useExport returns the export with id, or nil, and restarts its idle timeout.
func (s *Server) useExport(id uint64) *valueExport {
	index := slices.IndexFunc(s.exports, func(e *valueExport) bool { return e.id == id })
	if index >= 0 {
		s.exports[index].lastUseTime = s.config.Loop.Now()
		return s.exports[index]
	}
	return nil
}

func (s *Server) newExportError(failure string) *request.Error {
	return request.NewError(request.FailedPrecondition,
		"group %d cannot serve the export: %s", s.config.Self.Group, failure)
}

func answerExport[T any](s *Server, answer T, err *request.Error, done func(T, *request.Error)) {
	s.config.AwaitConfirmation(func(isConfirmed bool) {
		if !isConfirmed {
			var zero T
			answer, err = zero, s.newExportError(leaderChangeFailure)
		}
		done(answer, err)
	})
}

// OpenExport samples the values whose addresses begin with prefix, and returns the lowest timestamp that the export may
// have. It may be repeated.
func (s *Server) OpenExport(id uint64, prefix []byte, done func(clock int64, err *request.Error)) {
	e := s.useExport(id)
	if e == nil && (len(s.exports) >= maxConcurrentExports || s.sessions[id] != nil) {
		done(0, request.NewError(request.Overloaded,
			"group %d has reached its limit of %d exports", s.config.Self.Group, maxConcurrentExports))
		return
	} else if e == nil {
		e = &valueExport{
			server: s, id: id, prefix: prefix, lastUseTime: s.config.Loop.Now(), stride: 1,
		}
		if s.shardMap.GetEpoch() == 1 {
			e.firstShard, e.stride = s.config.Self.Group, s.shardMap.GetGroupCount()
		}
		e.session = &readSession{id: id, export: e}
		s.exports = append(s.exports, e)
		s.openSession(e.session)
	}
	e.waitUntil(func() bool { return e.timestamp != 0 }, func(err *request.Error) {
		answerExport(s, e.timestamp, err, done)
	})
}

// maxTimestampLead bounds the timestamp of an export, which comes from a caller and raises the group's clock for good.
const maxTimestampLead = 24 * time.Hour

// ReadExport returns the page that begins at or after first, as of timestamp, and forgets the earlier shards.
// It may be repeated.
func (s *Server) ReadExport(id uint64, timestamp int64, first datastore.ScanPosition, done func(*ExportPage, *request.Error)) {
	e := s.useExport(id)
	if e == nil {
		failure := fmt.Sprintf("its leader has changed, or the export was idle for %v", exportIdleTimeout)
		done(nil, s.newExportError(failure))
		return
	}
	// The leader's clock may be slow, and the log's time old. The logical clock gets no lead, or each call could raise it further.
	now := max(s.config.State.GetTime(), s.config.Loop.WallTime().UnixMicro())
	if timestamp > max(s.config.State.GetClock(), now+maxTimestampLead.Microseconds()) {
		done(nil, request.NewError(request.InvalidArgument, "timestamp: %d is over %v ahead of the clocks of group %d",
			timestamp, maxTimestampLead, s.config.Self.Group))
		return
	}
	if e.session != nil && e.timestamp != 0 && !e.session.closesAtReply {
		e.session.closesAtReply = true
		s.requestReply(e.session, timestamp)
	}
	e.waitUntil(func() bool { return e.session == nil }, func(err *request.Error) {
		for ; err == nil && e.firstShard < min(first.Shard, keyspace.ShardCount); e.firstShard += e.stride {
			e.forgetShard(e.firstShard)
		}
		if err == nil && (timestamp != e.timestamp || e.firstShard >= first.Shard+e.stride) {
			err = s.newExportError(fmt.Sprintf("it is at timestamp %d and shard %d, not at %d and %d",
				e.timestamp, e.firstShard, timestamp, first.Shard))
		}
		if err != nil {
			done(nil, err)
		} else {
			e.readPage(first.Address, done)
		}
	})
}

// CloseExport ends an export, if it exists.
func (s *Server) CloseExport(id uint64) {
	e := s.useExport(id)
	if e != nil {
		e.failExport("it was closed")
		s.exports = slices.DeleteFunc(s.exports, func(other *valueExport) bool { return other == e })
	}
}

func (s *Server) expireExports(now time.Duration) {
	index := slices.IndexFunc(s.exports, func(e *valueExport) bool { return now-e.lastUseTime >= exportIdleTimeout })
	if index >= 0 {
		s.CloseExport(s.exports[index].id)
	}
}

// waitUntil calls done once the export has failed or isReady holds.
func (e *valueExport) waitUntil(isReady func() bool, done func(*request.Error)) {
	switch {
	case e.failure != "":
		done(e.server.newExportError(e.failure))
	case isReady():
		done(nil)
	default:
		e.waiters = append(e.waiters, func() { e.waitUntil(isReady, done) })
	}
}

func (e *valueExport) failExport(failure string) {
	if e.session != nil {
		e.server.failSession(e.session, failure)
	} else {
		e.handleReply(&peerpb.ReadReply{Failure: failure})
	}
}

// handleReply follows the session, which replies to OpenExport, to the first ReadExport, and when it fails.
func (e *valueExport) handleReply(reply *peerpb.ReadReply) {
	switch {
	case reply.Failure != "":
		e.session, e.failure, e.changes = nil, reply.Failure, nil
		clear(e.changed[:])
	case !e.session.closesAtReply:
		e.timestamp = reply.Timestamp
	default:
		e.timestamp = reply.Timestamp
		slices.SortStableFunc(e.changes, func(a, b engine.Change) int { return a.Compare(&b) })
		for _, change := range e.changes {
			e.changeCount, e.changeBytes = e.changeCount-1, e.changeBytes-len(change.Value)
			if change.Timestamp <= e.timestamp {
				values := e.changed[keyspace.GetShard(change.Address)]
				e.setValue(values, change.Address, change.ApplyTo(values[string(change.Address)]))
			}
		}
		e.session, e.changes = nil, nil
	}
	waiters := e.waiters
	e.waiters = nil
	for _, waiter := range waiters {
		waiter()
	}
}

func (e *valueExport) setValue(values map[string][]byte, address, value []byte) {
	e.changeBytes += len(value) - len(values[string(address)])
	values[string(address)] = value
}

func (e *valueExport) forgetShard(shard int) {
	e.changeCount -= len(e.changed[shard])
	for _, address := range slices.Sorted(maps.Keys(e.changed[shard])) {
		e.changeBytes -= len(e.changed[shard][address])
	}
	e.changed[shard] = nil
}

// copyPreviousValue returns the stored value that change has replaced.
func copyPreviousValue(change engine.Change) []byte {
	return engine.Change{Address: change.Address, Delta: change.PreviousAmount, Value: bytes.Clone(change.PreviousValue)}.ApplyTo(nil)
}

// recordChanges saves the sampled value of each address that the entry just applied has changed for the first time.
func (e *valueExport) recordChanges(changes []engine.Change) {
	if e.scan == nil || e.failure != "" {
		return
	}
	for _, change := range changes {
		shard := keyspace.GetShard(change.Address)
		if shard < e.firstShard || !bytes.HasPrefix(change.Address, e.prefix) {
			continue
		}
		if e.changed[shard] == nil {
			e.changed[shard] = map[string][]byte{}
		}
		if _, exists := e.changed[shard][string(change.Address)]; !exists {
			if change.LacksPreviousValue {
				e.failExport(fmt.Sprintf("one log entry has replaced more than the limit of %d bytes of large values", engine.MaxPreviousValueBytes))
				return
			}
			e.setValue(e.changed[shard], change.Address, copyPreviousValue(change))
			e.changeCount++
		}
		if e.session != nil {
			change.Address, change.Value, change.PreviousValue = bytes.Clone(change.Address), bytes.Clone(change.Value), nil
			change.WriterID = bytes.Clone(change.WriterID)
			e.changes = append(e.changes, change)
			e.changeCount, e.changeBytes = e.changeCount+1, e.changeBytes+len(change.Value)
		}
	}
	if e.changeCount > maxExportChanges || e.changeBytes > maxExportChangeBytes {
		e.failExport(fmt.Sprintf("more than the limit of %d values or %d bytes have changed before they were exported",
			maxExportChanges, maxExportChangeBytes))
	}
}

func (e *valueExport) readPage(firstAddress []byte, done func(*ExportPage, *request.Error)) {
	s, first := e.server, datastore.ScanPosition{Shard: e.firstShard, Address: firstAddress}
	handleItems := func(items []datastore.Item, next datastore.ScanPosition, err error) {
		for i := 0; i < len(items) && err == nil; i++ {
			err = engine.CheckStoredValue(items[i].Address, items[i].Value)
		}
		// changed covers whatever the scan may have seen only if it has been maintained until now.
		switch {
		case err != nil:
			done(nil, s.newExportError(err.Error()))
		case s.isClosed:
			done(nil, s.newExportError(leaderChangeFailure))
		case e.failure != "":
			done(nil, s.newExportError(e.failure))
		case e.firstShard != first.Shard:
			done(nil, s.newExportError("a later page was requested meanwhile"))
		default:
			shardCount := 0
			for shard := first.Shard; shard < min(next.Shard, keyspace.ShardCount); shard++ {
				if s.shardMap.GetGroup(shard) == s.config.Self.Group {
					shardCount++
				}
			}
			answerExport(s, &ExportPage{items, e.listChanged(first, next), next, shardCount}, nil, done)
		}
	}
	e.scan.ReadPage(first, e.stride, exportPageLimits, handleItems)
}

// listChanged returns the part of changed from first up to next.
func (e *valueExport) listChanged(first, next datastore.ScanPosition) map[string][]byte {
	values := map[string][]byte{}
	for shard := first.Shard; shard <= min(next.Shard, keyspace.ShardCount-1); shard += e.stride {
		for _, address := range slices.Sorted(maps.Keys(e.changed[shard])) {
			position := datastore.ScanPosition{Shard: shard, Address: []byte(address)}
			if position.Compare(first) >= 0 && position.Compare(next) < 0 {
				values[address] = e.changed[shard][address]
			}
		}
	}
	return values
}
