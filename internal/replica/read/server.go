package read

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

const (
	// sessionTimeout is the time in which all passes of a session must end. A retry starts all its waits again, so it has
	// to cover two commits of an overloaded group.
	sessionTimeout = 5 * time.Second
	// closingTimestamp, as the timestamp of a request, closes the session, which would otherwise collect
	// changes until its timeout.
	closingTimestamp = -1
	// maxSessionItems bounds the addresses and the awaited homes of all open sessions.
	maxSessionItems = 1 << 20
	// timestampLead exceeds the time that a read usually takes to reach the homes. The commits that they decide meanwhile
	// would otherwise cost a second pass.
	timestampLead = 4 * time.Millisecond
	// maxCoordinatorLead bounds how far a coordinator raises the clock of an owner beyond the fastest time that the owner knows.
	maxCoordinatorLead = 10 * time.Millisecond
	// maxLeaderLead bounds how far that time is ahead of the owner's own.
	maxLeaderLead = 500 * time.Millisecond

	leaderChangeFailure  = "the leader has changed"
	sessionExpiryFailure = "the read session has expired"
	// overloadFailure is part of the peer protocol, like ErrNoLeader.
	overloadFailure = "too many reads are in progress"
)

// State is the applied state of a group. *engine.State implements it.
type State interface {
	GetTime() int64
	GetClock() int64
	GetShardMap() *keyspace.ShardMap
	GetFrozenShards() *keyspace.ShardSet
	// GetValue returns a copy.
	GetValue(address []byte) []byte
	GetStream(group int) *enginepb.Stream
	GetChunk(group int, sequence uint64) []byte
	GetLastHandled(home int) uint64
	IsStreamDeferred(home int) bool
	HasDeferredCommit(home int, timestamp int64) bool
	VisitPreparedHomes(address []byte, timestamp int64, visit func(home int))
	VisitIntentHomes(address []byte) iter.Seq[int]
	HasIntents(home int) bool
	PreviewChunk(home int, content []byte, visit func(engine.Change)) (lastTimestamp int64, isComplete bool)
}

// ServerConfig holds the dependencies of a Server.
type ServerConfig struct {
	Self  platform.NodeID
	Loop  platform.Loop
	State State
	// Data is the State's data store.
	Data  *datastore.Store
	Peers Peers
	// GetTime returns the present time, in microseconds since the Unix epoch. Two wrong clocks in the group must not change it.
	GetTime func() int64
	// FastestClock has samples of the other leaders' own times. An estimate as a sample would outlive the clock that it is from.
	FastestClock *FastestClock
	// Counters may be nil.
	Counters *Counters
	// GetCommitIndex returns the index of the last entry that this node knows to be committed.
	GetCommitIndex func() uint64
	// ReadIndex calls done once everything committed before the call is applied.
	ReadIndex func(done func(error))
	// AwaitConfirmation calls done once a peer has confirmed the present state, or the term has ended.
	AwaitConfirmation func(done func(isConfirmed bool))
	// RaiseClock has an entry that is not yet proposed raise the group's clock to at least timestamp. It calls done once that
	// entry is applied, or the term has ended. An intent that is applied after the call permits only commits above timestamp.
	RaiseClock func(timestamp int64, done func(isApplied bool))
}

// Server serves a group's part of snapshot reads and exports, on its leader and for one term.
type Server struct {
	config   ServerConfig
	isClosed bool
	sessions map[uint64]*readSession
	// byAge has all sessions, and byClock the sampled ones except exports. Both may also hold closed sessions.
	byAge, byClock fifo.Queue[*readSession]
	// blocked has the sessions that wait for chunks, and may hold others.
	blocked []*readSession
	changes *changeLogs
	queries homeQueries
	// appliedIndex is the argument of the last HandleApplied.
	appliedIndex uint64
	watchers     []arrivalWatcher
	// entryDelay is the moving average of the time that RaiseClock takes.
	entryDelay time.Duration
	// itemCount is what maxSessionItems bounds.
	itemCount                    int
	smallSessions, largeSessions samplingQueue
	// exports outlive their sessions.
	exports []*valueExport
	// shardMap is that of the state after the last HandleApplied.
	shardMap *keyspace.ShardMap
}

// NewServer returns a Server without sessions.
func NewServer(config ServerConfig) *Server {
	s := &Server{
		config: config, shardMap: config.State.GetShardMap(), sessions: map[uint64]*readSession{},
		changes: newChangeLogs(),
	}
	s.smallSessions = samplingQueue{loop: config.Loop, sample: s.loadValues}
	s.largeSessions = s.smallSessions
	return s
}

// getPresentTimestamp returns the timestamp for a read that begins now.
func (s *Server) getPresentTimestamp() int64 {
	return s.estimateFastestTime() + timestampLead.Microseconds()
}

// estimateFastestTime returns the present time of the fastest leader, including this one.
func (s *Server) estimateFastestTime() int64 {
	ownTime := s.config.GetTime()
	return min(max(ownTime, s.config.FastestClock.estimateTime(s.config.Loop.Now())), ownTime+maxLeaderLead.Microseconds())
}

func (s *Server) sendReply(to platform.NodeID, reply *peerpb.ReadReply) {
	reply.FastestTime = s.estimateFastestTime()
	s.config.Peers.Send(to, &peerpb.Frame{ReadReplies: []*peerpb.ReadReply{reply}})
}

func (s *Server) answerSession(session *readSession, reply *peerpb.ReadReply) {
	reply.Id = session.id
	switch coordinator := session.coordinator; {
	case session.export != nil:
		session.export.handleReply(reply)
	case reply.IsFinal: // The client gets this failure, which follows from the present state.
		s.config.AwaitConfirmation(func(isConfirmed bool) {
			if !isConfirmed {
				reply = &peerpb.ReadReply{Id: reply.Id, Failure: leaderChangeFailure}
			}
			s.sendReply(coordinator, reply)
		})
	default:
		s.sendReply(coordinator, reply)
	}
}

// ReceiveFrame handles the requests, queries and answers in frame.
func (s *Server) ReceiveFrame(from platform.NodeID, frame *peerpb.Frame) {
	for _, request := range frame.ReadRequests {
		s.receiveRequest(from, request)
	}
	for _, query := range frame.CommitQueries {
		s.answerQuery(from, query)
	}
	for _, answer := range frame.CommitAnswers {
		s.receiveAnswer(from.Group, answer)
	}
	s.followLeader(from, frame)
}

func (s *Server) receiveRequest(from platform.NodeID, request *peerpb.ReadRequest) {
	session := s.sessions[request.Id]
	switch isOpening := len(request.Addresses) > 0; {
	case isOpening && session == nil && s.isFull(len(request.Addresses)):
		s.sendReply(from, &peerpb.ReadReply{Id: request.Id, Failure: overloadFailure})
	case isOpening && session == nil:
		s.openSession(&readSession{
			id: request.Id, coordinator: from, addresses: request.Addresses, closesAtReply: request.IsOnlyGroup,
			timestamp: min(request.Timestamp, s.estimateFastestTime()+maxCoordinatorLead.Microseconds()),
		})
	case isOpening:
		s.requestReply(session, 0)
	case request.Timestamp == closingTimestamp:
		if session != nil {
			s.releaseSession(session)
		}
	case session == nil:
		s.sendReply(from, &peerpb.ReadReply{Id: request.Id, Failure: sessionExpiryFailure})
	default:
		s.requestReply(session, request.Timestamp) // Another group's logged clock has reached it.
	}
}

// requestReply makes session reply again, at minTimestamp or above.
func (s *Server) requestReply(session *readSession, minTimestamp int64) {
	session.minTimestamp, session.isAnswered = max(session.minTimestamp, minTimestamp), false
	s.advanceSession(session)
}

// isFull reports whether a new session is refused. Large ones leave half of the capacity to small ones.
func (s *Server) isFull(addressCount int) bool {
	return s.itemCount >= maxSessionItems || addressCount > MaxSmallReadAddresses && s.itemCount >= maxSessionItems/2
}

func (s *Server) openSession(session *readSession) {
	s.config.Counters.countEvent(SessionOpened)
	session.openTime, session.awaitedCount = s.config.Loop.Now(), 1
	s.sessions[session.id] = session
	s.byAge.Push(session)
	s.itemCount += len(session.addresses)
	if len(session.addresses) <= MaxSmallReadAddresses {
		s.smallSessions.addSession(session)
	} else {
		s.largeSessions.addSession(session)
	}
}

// loadValues samples once the values are cached. A later sample is as valid, since it comes with a later clock.
func (s *Server) loadValues(session *readSession) {
	s.config.Data.RunWhenCached(session.addresses, limits.MaxRequestBytes, func(err error) {
		if session.isClosed {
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
			s.beginFirstPass(session)
		}
	})
}

func (s *Server) sampleValues(session *readSession) error {
	session.sampledClock = s.config.State.GetClock()
	if session.export != nil {
		session.export.scan = s.config.Data.BeginScan(session.export.prefix)
		return nil
	}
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

func (s *Server) refuseOversizedSession(session *readSession) {
	failure := fmt.Sprintf("the values have more than the limit of %d bytes per group", limits.MaxRequestBytes)
	s.closeSession(session, &peerpb.ReadReply{Failure: failure, IsFinal: true})
}

// HandleApplied must be called with the index and the changes of each applied entry.
func (s *Server) HandleApplied(index uint64, changes []engine.Change) {
	s.notifyWatchers(index)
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
	// Sessions advance last: a new view needs these changes.
	s.resumeBlockedSessions()
}

// failMovedSessions ends the sessions that would miss the commits of the new owner of an address, or of the new home of a
// prepared transaction.
func (s *Server) failMovedSessions() {
	hasMoved := func(address []byte) bool { return s.shardMap.GetOwner(address) != s.config.Self.Group }
	for index := range s.byAge.Len() {
		if session := s.byAge.GetElement(index); slices.ContainsFunc(session.addresses, hasMoved) {
			s.failSession(session, "a key has moved to another group")
		} else if len(session.waits) > 0 && !session.isAnswered {
			s.failSession(session, "a transaction may have moved to another group")
		}
	}
	for _, export := range slices.Clone(s.exports) {
		export.failExport(errMovingShards.Error())
	}
}

// findOldestSampled returns the open session with the lowest sampled clock, or nil, and forgets the earlier ones.
func (s *Server) findOldestSampled() *readSession {
	for ; s.byClock.Len() > 0; s.byClock.Pop() {
		if oldest := s.byClock.Peek(); !oldest.isClosed {
			return oldest
		}
	}
	return nil
}

// HandleTick ends the sessions and exports that have timed out, and handles silent homes.
func (s *Server) HandleTick(now time.Duration) {
	s.expireExports(now)
	s.findOldestSampled()
	for s.byAge.Len() > 0 && (s.byAge.Peek().isClosed || now-s.byAge.Peek().openTime >= sessionTimeout) {
		session := s.byAge.Pop()
		s.failSession(session, session.describeTimeout())
	}
	for index := 0; index < s.byAge.Len() && now-s.byAge.GetElement(index).openTime >= silenceTimeout; index++ {
		s.dropObsoleteWaits(s.byAge.GetElement(index))
	}
	s.repeatQueries(now)
}

// describeTimeout names the home for which the session waits, if the group's own log has not held it up.
func (r *readSession) describeTimeout() string {
	index := slices.IndexFunc(r.waits, func(wait *homeWait) bool { return wait.answer == nil || wait == r.blocker })
	if index < 0 || !r.hasReachedTimestamp {
		return sessionExpiryFailure
	}
	return fmt.Sprintf("a key waits for the verdict of group %d, which may have committed a change of it", r.waits[index].home)
}

func (s *Server) failSession(session *readSession, failure string) {
	s.closeSession(session, &peerpb.ReadReply{Failure: failure})
}

func (s *Server) closeSession(session *readSession, reply *peerpb.ReadReply) {
	if !session.isClosed {
		s.answerSession(session, reply)
		s.releaseSession(session)
	}
}

func (s *Server) releaseSession(session *readSession) {
	for _, sample := range session.samples {
		s.changes.closeSample(sample)
	}
	s.removeWaits(session, func(*homeWait) bool { return true })
	delete(s.sessions, session.id)
	s.itemCount -= len(session.addresses)
	*session = readSession{isClosed: true}
}

// Close fails the open sessions at the end of the term.
func (s *Server) Close() {
	s.isClosed = true
	for s.byAge.Len() > 0 {
		s.failSession(s.byAge.Pop(), leaderChangeFailure)
	}
}
