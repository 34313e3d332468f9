package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	// ReadSessionTimeout is the time in which both phases of a read must end. A retry starts both waits for
	// prepared transactions again, so it has to cover two commits of an overloaded group.
	ReadSessionTimeout = 5 * time.Second
	// AbandonedTimestamp, as the timestamp of a request, closes the session, which would otherwise collect
	// changes until its timeout.
	AbandonedTimestamp = -1
	// maxSessionAddresses bounds the addresses of all open sessions.
	maxSessionAddresses = 1 << 20

	leaderChangeFailure = "the leader has changed"
)

// readServer serves this group's part of snapshot reads, in two phases.
//
// Opening a session confirms leadership, waits for the transactions that are already prepared on its
// addresses, since their commit may have been acknowledged, and only then samples the clock and the values.
// The coordinator picks the highest clock T of all groups. Completing the session raises this group's clock
// to T, so that every later prepare is above T, waits for the prepares at or below T, and returns the
// sampled values plus the changes since with a timestamp at or below T.
type readServer struct {
	*Leader
	sessions map[uint64]*readSession
	// byAge may also hold closed sessions.
	byAge fifo.Queue[*readSession]
	// waiting lists the sessions that wait for an entry.
	waiting []*readSession
	// watchers lists, by address, the sampled sessions that collect its changes.
	watchers     map[string][]readWatcher
	addressCount int
	// exports outlive their sessions.
	exports []*counterExport
}

type readPhase uint8

const (
	readConfirming readPhase = iota
	readOpening
	readSampled
	readCompleting
	readClosed
)

type readSession struct {
	id          uint64
	coordinator platform.NodeID
	addresses   [][]byte
	// export is set instead of coordinator and addresses if the session covers all counters.
	export   *counterExport
	openTime time.Duration
	phase    readPhase
	// timestamp bounds the prepares to wait for. In readSampled it is the sampled clock.
	timestamp int64
	// clearCount addresses are known to have no such prepare. blockingGroup is the home of one that does.
	clearCount, blockingGroup int
	// nextPrepared takes the role of clearCount in an export.
	nextPrepared memory.Item
	values       [][]byte
	changes      []sessionChange
}

type readWatcher struct {
	session  *readSession
	position int
}

type sessionChange struct {
	position int
	change   engine.Change
}

func (r *readServer) attachLeader(l *Leader) {
	r.Leader, r.sessions, r.watchers = l, map[uint64]*readSession{}, map[string][]readWatcher{}
}

func (r *readServer) sendReply(to platform.NodeID, reply *peerpb.ReadReply) {
	r.AwaitConfirmation(func(isConfirmed bool) {
		if !isConfirmed {
			reply = &peerpb.ReadReply{Id: reply.Id, Failure: leaderChangeFailure}
		}
		r.Peers.Send(to, &peerpb.Frame{ReadReplies: []*peerpb.ReadReply{reply}})
	})
}

func (r *readServer) answerSession(session *readSession, reply *peerpb.ReadReply) {
	reply.Id = session.id
	if session.export != nil {
		session.export.handleReply(reply)
	} else {
		r.sendReply(session.coordinator, reply)
	}
}

func (r *readServer) receiveRequest(from platform.NodeID, request *peerpb.ReadRequest) {
	session := r.sessions[request.Id]
	switch isOpening := len(request.Addresses) > 0; {
	case isOpening && session == nil && r.addressCount >= maxSessionAddresses:
		r.sendReply(from, &peerpb.ReadReply{Id: request.Id, Failure: "too many reads are in progress"})
	case isOpening && session == nil:
		r.openSession(&readSession{id: request.Id, coordinator: from, addresses: request.Addresses, openTime: r.Loop.Now(), blockingGroup: -1})
	case isOpening && session.phase == readSampled:
		r.sendReply(from, &peerpb.ReadReply{Id: session.id, Clock: session.timestamp})
	case isOpening:
	case request.Timestamp == AbandonedTimestamp:
		if session != nil {
			r.failSession(session, "the coordinator has abandoned the read")
		}
	case session == nil:
		r.sendReply(from, &peerpb.ReadReply{Id: request.Id, Failure: "the read session has expired"})
	case session.phase == readSampled:
		r.beginCompletion(session, request.Timestamp)
	}
}

func (r *readServer) beginCompletion(session *readSession, timestamp int64) {
	// A duplicated opening can create a second session with a later sample, which cannot serve this timestamp.
	if timestamp < session.timestamp {
		r.failSession(session, "the read session is later than the read's timestamp")
		return
	}
	if timestamp > r.State.GetClock() {
		entry := &r.proposer.reserveBytes(0).entry
		entry.MinimumClock = max(entry.MinimumClock, timestamp)
	}
	r.beginWait(session, readCompleting, timestamp)
}

func (r *readServer) openSession(session *readSession) {
	r.sessions[session.id] = session
	r.byAge.Push(session)
	r.addressCount += len(session.addresses)
	r.Log.ReadIndex(func(err error) {
		if session.phase == readClosed {
			return
		}
		if err != nil {
			r.failSession(session, "the leader cannot reach a majority")
			return
		}
		r.beginWait(session, readOpening, r.State.GetClock())
	})
}

func (r *readServer) beginWait(session *readSession, phase readPhase, timestamp int64) {
	session.phase, session.timestamp, session.clearCount, session.nextPrepared = phase, timestamp, 0, memory.Item{}
	if !r.tryAdvance(session) {
		r.waiting = append(r.waiting, session)
	}
}

// tryAdvance reports whether the session's wait has ended.
func (r *readServer) tryAdvance(session *readSession) bool {
	if session.phase == readClosed {
		return true
	}
	if r.State.GetClock() < session.timestamp {
		return false
	}
	for ; session.clearCount < len(session.addresses); session.clearCount++ {
		if home, isBlocked := r.State.FindPrepared(session.addresses[session.clearCount], session.timestamp); isBlocked {
			session.blockingGroup = home
			return false
		}
	}
	if session.export != nil {
		if home, isBlocked := r.State.FindAnyPrepared(&session.nextPrepared, session.timestamp); isBlocked {
			session.blockingGroup = home
			return false
		}
	}
	session.blockingGroup = -1
	if session.phase == readOpening {
		r.sampleValues(session)
	} else {
		r.completeSession(session)
	}
	return true
}

func (r *readServer) sampleValues(session *readSession) {
	session.phase, session.timestamp = readSampled, r.State.GetClock()
	session.values = make([][]byte, len(session.addresses))
	byteCount := 0
	for i, address := range session.addresses {
		if byteCount <= limits.MaxRequestBytes {
			session.values[i] = r.State.GetValue(address)
			byteCount += len(session.values[i])
		}
		r.watchers[string(address)] = append(r.watchers[string(address)], readWatcher{session, i})
	}
	if err := r.Data.Err(); err != nil {
		r.failSession(session, err.Error())
	} else if byteCount > limits.MaxRequestBytes {
		r.closeSession(session, &peerpb.ReadReply{
			Failure: fmt.Sprintf("the values have more than the limit of %d bytes per group", limits.MaxRequestBytes), IsFinal: true,
		})
	} else {
		r.answerSession(session, &peerpb.ReadReply{Clock: session.timestamp})
	}
}

func (r *readServer) completeSession(session *readSession) {
	for _, c := range session.changes {
		if c.change.Timestamp <= session.timestamp {
			session.values[c.position] = c.change.ApplyTo(session.values[c.position])
		}
	}
	r.closeSession(session, &peerpb.ReadReply{Values: session.values})
}

func (r *readServer) handleApplied(result *engine.Result) {
	if len(r.watchers) > 0 {
		for _, change := range result.Changes {
			for _, watcher := range r.watchers[string(change.Address)] {
				session := watcher.session
				change.Address, change.Value = session.addresses[watcher.position], slices.Clone(change.Value)
				session.changes = append(session.changes, sessionChange{watcher.position, change})
			}
		}
	}
	for _, export := range r.exports {
		export.recordChanges(result.Changes)
	}
	r.waiting = slices.DeleteFunc(r.waiting, r.tryAdvance)
}

func (r *readServer) handleTick(now time.Duration) {
	r.expireExports(now)
	for r.byAge.Len() > 0 && (r.byAge.Peek().phase == readClosed || now-r.byAge.Peek().openTime >= ReadSessionTimeout) {
		if session := r.byAge.Pop(); session.blockingGroup >= 0 {
			r.failSession(session, fmt.Sprintf("a key waits for the verdict of group %d on a prepared transaction", session.blockingGroup))
		} else {
			r.failSession(session, "the read session has expired")
		}
	}
}

func (r *readServer) failSession(session *readSession, failure string) {
	r.closeSession(session, &peerpb.ReadReply{Failure: failure})
}

func (r *readServer) closeSession(session *readSession, reply *peerpb.ReadReply) {
	if session.phase == readClosed {
		return
	}
	r.answerSession(session, reply)
	for _, address := range session.addresses[:len(session.values)] {
		remaining := slices.DeleteFunc(r.watchers[string(address)], func(watcher readWatcher) bool { return watcher.session == session })
		if len(remaining) == 0 {
			delete(r.watchers, string(address))
		} else {
			r.watchers[string(address)] = remaining
		}
	}
	delete(r.sessions, session.id)
	r.addressCount -= len(session.addresses)
	*session = readSession{phase: readClosed}
}

func (r *readServer) close() {
	for r.byAge.Len() > 0 {
		r.failSession(r.byAge.Pop(), leaderChangeFailure)
	}
}
