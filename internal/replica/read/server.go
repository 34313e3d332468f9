package read

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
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

	leaderChangeFailure = "the leader has changed"
	// These are part of the peer protocol, like ErrNoLeader.
	overloadFailure      = "too many reads are in progress"
	sessionExpiryFailure = "the read session has expired"
)

// State is the applied state of a group. *engine.State implements it.
type State interface {
	GetTime() int64
	GetClock() int64
	GetShardMap() *keyspace.ShardMap
	GetFrozenShards() *keyspace.ShardSet
	// GetValue returns a copy.
	GetValue(address []byte) []byte
	FindPrepared(address []byte, timestamp int64, isAwaited func(home int) bool) (home int, exists bool)
	GetCommitWatermark(home int) int64
	FindAnyPrepared(timestamp int64) (home int, exists bool)
}

// ServerConfig holds the dependencies of a Server.
type ServerConfig struct {
	Self  platform.NodeID
	Loop  platform.Loop
	State State
	// Data is the State's data store.
	Data  *datastore.Store
	Peers Peers
	// ReadIndex calls done once everything committed before the call is applied.
	ReadIndex func(done func(error))
	// AwaitConfirmation calls done once a peer has confirmed the present state, or the term has ended.
	AwaitConfirmation func(done func(isConfirmed bool))
	// RaiseClock has a later log entry raise the group's clock to at least timestamp.
	RaiseClock func(timestamp int64)
}

// Server serves a group's part of snapshot reads and exports, on its leader and for one term.
type Server struct {
	config   ServerConfig
	isClosed bool
	sessions map[uint64]*readSession
	// byAge has all sessions, and byClock the sampled ones except exports. Both may also hold closed sessions.
	byAge, byClock               fifo.Queue[*readSession]
	waiting                      *waitingSessions
	changes                      *changeLogs
	homeClocks                   homeClocks
	addressCount                 int
	smallSessions, largeSessions samplingQueue
	// exports outlive their sessions.
	exports []*valueExport
	// shardMap is that of the state after the last HandleApplied.
	shardMap *keyspace.ShardMap
}

type readPhase uint8

const (
	readConfirming readPhase = iota
	readLoading
	readOpening
	readSampled
	readCompleting
	readClosed
)

type readSession struct {
	id          uint64
	coordinator platform.NodeID
	addresses   [][]byte
	// isOnlyGroup is set if the read has no other session, so that this one chooses its timestamp.
	isOnlyGroup bool
	// export is set instead of coordinator and addresses if the session covers a prefix.
	export   *valueExport
	openTime time.Duration
	phase    readPhase
	// timestamp bounds the prepares to wait for. In the phase readSampled, it is the lowest timestamp that the read may have.
	timestamp, sampledClock int64
	// round has the clocks of the homes of the transactions that were prepared when the session began. It may be nil.
	round *clockRound
	// clearCount addresses are known to have no such prepare. queue is set while the session waits.
	clearCount int
	queue      *waitQueue
	// samples is parallel to addresses.
	samples []sample
}

// NewServer returns a Server without sessions.
func NewServer(config ServerConfig) *Server {
	s := &Server{
		config: config, shardMap: config.State.GetShardMap(), sessions: map[uint64]*readSession{},
		waiting: newWaitingSessions(config.State), changes: newChangeLogs(),
		homeClocks: homeClocks{loop: config.Loop, peers: config.Peers},
	}
	s.smallSessions = samplingQueue{loop: config.Loop, sample: s.loadValues}
	s.largeSessions = s.smallSessions
	return s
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

// ReceiveRequest answers a clock query, opens a session if request has addresses, and otherwise completes or abandons it.
func (s *Server) ReceiveRequest(from platform.NodeID, request *peerpb.ReadRequest) {
	session := s.sessions[request.Id]
	switch isOpening := len(request.Addresses) > 0; {
	case isOpening && session == nil && s.isFull(len(request.Addresses)):
		s.sendReply(from, &peerpb.ReadReply{Id: request.Id, Failure: overloadFailure})
	case isOpening && session == nil:
		s.openSession(&readSession{
			id: request.Id, coordinator: from, addresses: request.Addresses, isOnlyGroup: request.IsOnlyGroup,
		})
	case isOpening && session.phase == readSampled:
		s.sendReply(from, &peerpb.ReadReply{Id: session.id, Clock: session.timestamp})
	case isOpening:
	case request.Timestamp == clockQueryTimestamp:
		s.answerClockQuery(from, request.Id)
	case request.Timestamp == abandonedTimestamp:
		if session != nil {
			s.failSession(session, "the coordinator has abandoned the read")
		}
	case session == nil:
		s.sendReply(from, &peerpb.ReadReply{Id: request.Id, Failure: sessionExpiryFailure})
	case session.phase == readSampled:
		s.beginCompletion(session, request.Timestamp)
	}
}

// isFull reports whether a new session is refused. Large ones leave half of the capacity to small ones.
func (s *Server) isFull(addressCount int) bool {
	return s.addressCount >= maxSessionAddresses || addressCount > MaxSmallReadAddresses && s.addressCount >= maxSessionAddresses/2
}

func (s *Server) beginCompletion(session *readSession, timestamp int64) {
	// A duplicated opening can create a second session with a later sample, which cannot serve this timestamp.
	if timestamp < session.timestamp {
		s.failSession(session, "the read session is later than the read's timestamp")
		return
	}
	if timestamp > s.config.State.GetClock() {
		s.config.RaiseClock(timestamp)
	}
	s.beginWait(session, readCompleting, timestamp)
}

func (s *Server) openSession(session *readSession) {
	session.openTime = s.config.Loop.Now()
	s.sessions[session.id] = session
	s.byAge.Push(session)
	s.addressCount += len(session.addresses)
	// The homes' answers need not wait for the read index: a prepare that is not yet applied here is undecided.
	session.timestamp = s.config.State.GetClock()
	s.requestHomeClocks(session)
	s.config.ReadIndex(func(err error) {
		if session.phase == readClosed {
			return
		}
		if err != nil {
			s.failSession(session, "the leader cannot reach a majority")
			return
		}
		if len(session.addresses) <= MaxSmallReadAddresses {
			s.smallSessions.addSession(session)
		} else {
			s.largeSessions.addSession(session)
		}
	})
}

func (s *Server) requestHomeClocks(session *readSession) {
	if s.config.State.GetFrozenShards() != nil {
		return // A prepared transaction may already have another home.
	}
	requestClock := func(home int) (isAwaited bool) {
		session.round = s.homeClocks.requestClock(home)
		return false
	}
	for _, address := range session.addresses {
		s.config.State.FindPrepared(address, session.timestamp, requestClock)
	}
}

func (s *Server) beginWait(session *readSession, phase readPhase, timestamp int64) {
	session.phase, session.timestamp, session.clearCount = phase, timestamp, 0
	s.continueWait(session)
}

// continueWait ends the session's phase, unless it has to wait for a later entry.
func (s *Server) continueWait(session *readSession) {
	// The clock comes first: until it has reached the timestamp, a clear address can get another prepare.
	if s.waiting.enqueueIfBlocked(session, waitForClock, nil) {
		return
	}
	kind := waitForEarlierCommits
	if session.phase == readOpening {
		kind = waitForReportedCommits
	}
	for ; session.clearCount < len(session.addresses); session.clearCount++ {
		if s.waiting.enqueueIfBlocked(session, kind, session.addresses[session.clearCount]) {
			return
		}
	}
	switch {
	case session.export != nil && s.waiting.enqueueIfBlocked(session, waitForAllAddresses, nil):
	case session.phase == readOpening:
		s.finishOpening(session)
	default:
		s.completeSession(session)
	}
}

// loadValues samples once the values are cached. A later sample is as valid, since it comes with a later clock.
func (s *Server) loadValues(session *readSession) {
	session.phase = readLoading
	s.config.Data.RunWhenCached(session.addresses, limits.MaxRequestBytes, func(err error) {
		if session.phase == readClosed {
			return
		}
		if err == nil {
			err = s.sampleValues(session)
		}
		switch {
		case errors.Is(err, datastore.ErrTooLarge):
			s.refuseOversizedSession(session)
		case err != nil:
			s.failSession(session, err.Error())
		default:
			s.beginWait(session, readOpening, session.timestamp)
		}
	})
}

// finishOpening chooses a timestamp that no commit exceeds that was reported before the session began. It prefers an early
// one, which the watermarks reach sooner.
func (s *Server) finishOpening(session *readSession) {
	session.phase, session.timestamp = readSampled, s.config.State.GetClock()
	if round := session.round; round != nil && len(round.awaitedHomes) == 0 {
		session.timestamp = max(session.sampledClock, round.maxClock)
	} else if round != nil {
		session.timestamp = max(session.timestamp, round.maxClock)
	}
	switch {
	case session.export != nil && s.config.State.GetFrozenShards() != nil:
		s.failSession(session, errMovingShards.Error()) // The source may have committed the move already.
	case session.isOnlyGroup:
		s.beginCompletion(session, session.timestamp)
	default:
		s.answerSession(session, &peerpb.ReadReply{Clock: session.timestamp})
	}
}

func (s *Server) sampleValues(session *readSession) error {
	if session.export != nil {
		return nil // It samples when the opening has finished.
	}
	session.sampledClock = s.config.State.GetClock()
	s.byClock.Push(session)
	session.samples = make([]sample, 0, len(session.addresses))
	byteCount := 0
	for _, address := range session.addresses {
		value := s.config.State.GetValue(address)
		session.samples = append(session.samples, s.changes.openSample(address, value))
		byteCount += len(value)
		if byteCount > limits.MaxRequestBytes {
			return datastore.ErrTooLarge
		}
	}
	return nil
}

// completeSession measures the values again, because they can have grown since the sample.
func (s *Server) completeSession(session *readSession) {
	values, byteCount := make([][]byte, len(session.samples)), 0
	for i := range values {
		values[i] = session.samples[i].getValueAt(session.timestamp)
		byteCount += len(values[i])
	}
	if byteCount > limits.MaxRequestBytes {
		s.refuseOversizedSession(session)
		return
	}
	s.closeSession(session, &peerpb.ReadReply{Clock: session.timestamp, Values: values})
}

func (s *Server) refuseOversizedSession(session *readSession) {
	failure := fmt.Sprintf("the values have more than the limit of %d bytes per group", limits.MaxRequestBytes)
	s.closeSession(session, &peerpb.ReadReply{Failure: failure, IsFinal: true})
}

// HandleApplied must be called with the changes of each applied entry.
func (s *Server) HandleApplied(changes []engine.Change) {
	if shardMap := s.config.State.GetShardMap(); shardMap != s.shardMap {
		s.shardMap = shardMap
		s.failMovedSessions()
	}
	if oldest := s.findOldestSampled(); oldest != nil {
		s.changes.recordChanges(changes, oldest.sampledClock)
	}
	for _, export := range s.exports {
		export.recordChanges(changes)
	}
	// Sessions advance last: one that completes needs these changes, and a sample already contains them.
	s.waiting.resumeSessions(s.continueWait)
}

// failMovedSessions ends the sessions that would miss the commits of the new owner of an address.
func (s *Server) failMovedSessions() {
	hasMoved := func(address []byte) bool { return s.shardMap.GetOwner(address) != s.config.Self.Group }
	for index := range s.byAge.Len() {
		if session := s.byAge.GetElement(index); slices.ContainsFunc(session.addresses, hasMoved) {
			s.failSession(session, "a key has moved to another group")
		}
	}
	for _, export := range slices.Clone(s.exports) {
		export.failExport(errMovingShards.Error())
	}
}

// findOldestSampled returns the open session with the lowest sampled clock, or nil, and forgets the earlier ones.
func (s *Server) findOldestSampled() *readSession {
	for ; s.byClock.Len() > 0; s.byClock.Pop() {
		if oldest := s.byClock.Peek(); oldest.phase != readClosed {
			return oldest
		}
	}
	return nil
}

// HandleTick ends the sessions and exports that have timed out.
func (s *Server) HandleTick(now time.Duration) {
	s.expireExports(now)
	s.findOldestSampled()
	for s.byAge.Len() > 0 && (s.byAge.Peek().phase == readClosed || now-s.byAge.Peek().openTime >= sessionTimeout) {
		session := s.byAge.Pop()
		if session.queue != nil && session.queue.blockingGroup != noGroup {
			s.failSession(session, fmt.Sprintf("a key waits for the verdict of group %d on a prepared transaction",
				session.queue.blockingGroup))
		} else {
			s.failSession(session, sessionExpiryFailure)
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
	for _, sample := range session.samples {
		s.changes.closeSample(sample)
	}
	delete(s.sessions, session.id)
	s.addressCount -= len(session.addresses)
	// A waitQueue may still list the session by its timestamp.
	*session = readSession{phase: readClosed, timestamp: session.timestamp}
}

// Close fails the open sessions at the end of the term.
func (s *Server) Close() {
	s.isClosed = true
	for s.byAge.Len() > 0 {
		s.failSession(s.byAge.Pop(), leaderChangeFailure)
	}
}
