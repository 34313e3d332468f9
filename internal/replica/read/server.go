package read

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	// sessionTimeout is the time in which both phases of a read must end. A retry starts both waits for
	// prepared transactions again, so it has to cover two commits of an overloaded group.
	sessionTimeout = 5 * time.Second
	// abandonedTimestamp, as the timestamp of a request, closes the session, which would otherwise collect
	// changes until its timeout.
	abandonedTimestamp = -1
	// maxSessionAddresses bounds the addresses of all open sessions.
	maxSessionAddresses = 1 << 20
	// noGroup is the blockingGroup of a session that waits for no prepared transaction.
	noGroup = -1

	leaderChangeFailure = "the leader has changed"
)

// State is the applied state of a group. *engine.State implements it.
type State interface {
	GetClock() int64
	GetValue(address []byte) []byte
	FindPrepared(address []byte, timestamp int64) (home int, exists bool)
	FindAnyPrepared(next *memory.Item, timestamp int64) (home int, exists bool)
}

// ServerConfig holds the dependencies of a Server.
type ServerConfig struct {
	Self       platform.NodeID
	GroupCount int
	Loop       platform.Loop
	State      State
	// Data is the State's data store.
	Data  *datastore.Store
	Peers Peers
	// ReadIndex calls done once everything committed before the call is applied.
	ReadIndex func(done func(error))
	// AwaitConfirmation calls done once a peer has confirmed the present state, or the term has ended.
	AwaitConfirmation func(done func(isConfirmed bool))
	// ReserveEntry returns the next log entry, to which the caller adds one command of about byteCount bytes.
	ReserveEntry func(byteCount int) *enginepb.Entry
	// RaiseClock has a later log entry raise the group's clock to at least timestamp.
	RaiseClock func(timestamp int64)
}

// Server serves a group's part of snapshot reads and exports, on its leader and for one term.
type Server struct {
	config   ServerConfig
	isClosed bool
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
	// values share memory with the cache of the data store. checksums has their hashes at the time of the sample.
	values    [][]byte
	checksums []uint64
	changes   []sessionChange
}

type readWatcher struct {
	session  *readSession
	position int
}

type sessionChange struct {
	position int
	change   engine.Change
}

// NewServer returns a Server without sessions.
func NewServer(config ServerConfig) *Server {
	return &Server{config: config, sessions: map[uint64]*readSession{}, watchers: map[string][]readWatcher{}}
}

func (s *Server) sendReply(to platform.NodeID, reply *peerpb.ReadReply) {
	s.config.AwaitConfirmation(func(isConfirmed bool) {
		if !isConfirmed {
			reply = &peerpb.ReadReply{Id: reply.Id, Failure: leaderChangeFailure}
		}
		s.config.Peers.Send(to, &peerpb.Frame{ReadReplies: []*peerpb.ReadReply{reply}})
	})
}

func (s *Server) answerSession(session *readSession, reply *peerpb.ReadReply) {
	reply.Id = session.id
	if session.export != nil {
		session.export.handleReply(reply)
	} else {
		s.sendReply(session.coordinator, reply)
	}
}

// ReceiveRequest opens a session if request has addresses, and otherwise completes or abandons it.
func (s *Server) ReceiveRequest(from platform.NodeID, request *peerpb.ReadRequest) {
	session := s.sessions[request.Id]
	switch isOpening := len(request.Addresses) > 0; {
	case isOpening && session == nil && s.addressCount >= maxSessionAddresses:
		s.sendReply(from, &peerpb.ReadReply{Id: request.Id, Failure: "too many reads are in progress"})
	case isOpening && session == nil:
		s.openSession(&readSession{id: request.Id, coordinator: from, addresses: request.Addresses})
	case isOpening && session.phase == readSampled:
		s.sendReply(from, &peerpb.ReadReply{Id: session.id, Clock: session.timestamp})
	case isOpening:
	case request.Timestamp == abandonedTimestamp:
		if session != nil {
			s.failSession(session, "the coordinator has abandoned the read")
		}
	case session == nil:
		s.sendReply(from, &peerpb.ReadReply{Id: request.Id, Failure: "the read session has expired"})
	case session.phase == readSampled:
		s.beginCompletion(session, request.Timestamp)
	}
}

func (s *Server) beginCompletion(session *readSession, timestamp int64) {
	// A duplicated opening can create a second session with a later sample, which cannot serve this timestamp.
	if timestamp < session.timestamp {
		s.failSession(session, "the read session is later than the read's timestamp")
		return
	}
	if timestamp > s.config.State.GetClock() && s.config.RaiseClock != nil {
		s.config.RaiseClock(timestamp)
	} else if timestamp > s.config.State.GetClock() {
		entry := s.config.ReserveEntry(0)
		entry.MinimumClock = max(entry.MinimumClock, timestamp)
	}
	s.beginWait(session, readCompleting, timestamp)
}

func (s *Server) openSession(session *readSession) {
	session.openTime, session.blockingGroup = s.config.Loop.Now(), noGroup
	s.sessions[session.id] = session
	s.byAge.Push(session)
	s.addressCount += len(session.addresses)
	s.config.ReadIndex(func(err error) {
		if session.phase == readClosed {
			return
		}
		if err != nil {
			s.failSession(session, "the leader cannot reach a majority")
			return
		}
		s.beginWait(session, readOpening, s.config.State.GetClock())
	})
}

func (s *Server) beginWait(session *readSession, phase readPhase, timestamp int64) {
	session.phase, session.timestamp, session.clearCount, session.nextPrepared = phase, timestamp, 0, memory.Item{}
	if !s.tryAdvance(session) {
		s.waiting = append(s.waiting, session)
	}
}

// tryAdvance reports whether the session's wait has ended.
func (s *Server) tryAdvance(session *readSession) bool {
	if session.phase == readClosed {
		return true
	}
	if s.config.State.GetClock() < session.timestamp {
		return false
	}
	for ; session.clearCount < len(session.addresses); session.clearCount++ {
		home, isBlocked := s.config.State.FindPrepared(session.addresses[session.clearCount], session.timestamp)
		if isBlocked {
			session.blockingGroup = home
			return false
		}
	}
	if session.export != nil {
		home, isBlocked := s.config.State.FindAnyPrepared(&session.nextPrepared, session.timestamp)
		if isBlocked {
			session.blockingGroup = home
			return false
		}
	}
	session.blockingGroup = noGroup
	if session.phase == readOpening {
		s.sampleValues(session)
	} else {
		s.completeSession(session)
	}
	return true
}

func (s *Server) sampleValues(session *readSession) {
	session.phase, session.timestamp = readSampled, s.config.State.GetClock()
	session.values, session.checksums = make([][]byte, len(session.addresses)), make([]uint64, len(session.addresses))
	byteCount := 0
	for i, address := range session.addresses {
		if byteCount <= limits.MaxRequestBytes {
			session.values[i] = s.config.State.GetValue(address)
			session.checksums[i] = xxh3.Hash(session.values[i])
			byteCount += len(session.values[i])
		}
		s.watchers[string(address)] = append(s.watchers[string(address)], readWatcher{session, i})
	}
	if err := s.config.Data.Err(); err != nil {
		s.failSession(session, err.Error())
	} else if byteCount > limits.MaxRequestBytes {
		s.closeSession(session, &peerpb.ReadReply{
			Failure: fmt.Sprintf("the values have more than the limit of %d bytes per group", limits.MaxRequestBytes),
			IsFinal: true,
		})
	} else {
		s.answerSession(session, &peerpb.ReadReply{Clock: session.timestamp})
	}
}

// copyValues detaches the sample from the cache, since the reply waits for a confirmation and for the other groups.
// It panics with platform.ErrDamagedMemory if a value has changed in place since the sample.
func (session *readSession) copyValues() {
	for i, value := range session.values {
		session.values[i] = slices.Clone(value)
		if xxh3.Hash(session.values[i]) != session.checksums[i] {
			panic(fmt.Errorf("%w: the sampled value at address %q does not match its checksum",
				platform.ErrDamagedMemory, session.addresses[i]))
		}
	}
}

func (s *Server) completeSession(session *readSession) {
	session.copyValues()
	for _, c := range session.changes {
		if c.change.Timestamp <= session.timestamp {
			session.values[c.position] = c.change.ApplyTo(session.values[c.position])
		}
	}
	s.closeSession(session, &peerpb.ReadReply{Values: session.values})
}

// HandleApplied must be called with the changes of each applied entry.
func (s *Server) HandleApplied(changes []engine.Change) {
	if len(s.watchers) > 0 {
		for _, change := range changes {
			for _, watcher := range s.watchers[string(change.Address)] {
				session := watcher.session
				change.Address, change.Value = session.addresses[watcher.position], slices.Clone(change.Value)
				session.changes = append(session.changes, sessionChange{watcher.position, change})
			}
		}
	}
	for _, export := range s.exports {
		export.recordChanges(changes)
	}
	// Sessions advance last: one that completes needs these changes, and a sample already contains them.
	s.waiting = slices.DeleteFunc(s.waiting, s.tryAdvance)
}

// HandleTick ends the sessions and exports that have timed out.
func (s *Server) HandleTick(now time.Duration) {
	s.expireExports(now)
	for s.byAge.Len() > 0 && (s.byAge.Peek().phase == readClosed || now-s.byAge.Peek().openTime >= sessionTimeout) {
		session := s.byAge.Pop()
		if session.blockingGroup != noGroup {
			s.failSession(session, fmt.Sprintf("a key waits for the verdict of group %d on a prepared transaction",
				session.blockingGroup))
		} else {
			s.failSession(session, "the read session has expired")
		}
	}
}

func (s *Server) failSession(session *readSession, failure string) {
	s.closeSession(session, &peerpb.ReadReply{Failure: failure})
}

func (s *Server) closeSession(session *readSession, reply *peerpb.ReadReply) {
	if session.phase == readClosed {
		return
	}
	s.answerSession(session, reply)
	for _, address := range session.addresses[:len(session.values)] {
		remaining := slices.DeleteFunc(s.watchers[string(address)], func(watcher readWatcher) bool {
			return watcher.session == session
		})
		if len(remaining) == 0 {
			delete(s.watchers, string(address))
		} else {
			s.watchers[string(address)] = remaining
		}
	}
	delete(s.sessions, session.id)
	s.addressCount -= len(session.addresses)
	*session = readSession{phase: readClosed}
}

// Close fails the open sessions at the end of the term.
func (s *Server) Close() {
	s.isClosed = true
	for s.byAge.Len() > 0 {
		s.failSession(s.byAge.Pop(), leaderChangeFailure)
	}
}
