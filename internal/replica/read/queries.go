package read

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

const (
	// These bound getRoundInterval.
	minRoundInterval                         = time.Millisecond
	minIntervalPerQuery, maxIntervalPerQuery = 50 * time.Microsecond, 200 * time.Microsecond
	// A home that has not answered maxUnansweredQueries gets one query per tick.
	maxUnansweredQueries = 32
	// silenceTimeout is how long a home may be silent before a tick repeats its query, or looks for a way without its answer.
	silenceTimeout = 100 * time.Millisecond
)

// homeQueries is the owner's side of the queries. Concurrent sessions share one round of them.
type homeQueries struct {
	// homes is indexed by group. collecting lists those of the next round.
	homes      []*queriedHome
	collecting []*queriedHome
	// The rounds have the IDs from firstID on. nextID is that of the next one.
	firstID, nextID uint64
	nextSendTime    time.Duration
}

type queriedHome struct {
	group int
	// waits is ordered by query ID, and may hold some without a session.
	waits fifo.Queue[*homeWait]
	// query is the last one, or the next one while isCollecting is set. Its timestamp never decreases.
	query                        peerpb.CommitQuery
	isCollecting                 bool
	queriedSlot, unansweredCount int
	lastQueryTime, lastProbeTime time.Duration
}

// homeWait is the dependency of a session on a home that may commit on its addresses.
type homeWait struct {
	// session is nil once it needs no answer.
	session *readSession
	home    int
	// The answer to the query with queryID, or to a later one, ends the wait.
	queryID   uint64
	startTime time.Duration
	answer    *homeAnswer
	// isSampled means that the wait has begun with the sample, so the home may have decided a commit before the read began.
	// sampledSequence is the last chunk from it that the log had then.
	isSampled       bool
	sampledSequence uint64
	// clearCount addresses of the session are known to have all commits of the home at or below its timestamp.
	clearCount int
	position   streamPosition
}

// queryHome returns a wait for the commits of group at or below the timestamp of session.
func (s *Server) queryHome(session *readSession, group int) *homeWait {
	q := &s.queries
	for len(q.homes) <= group {
		q.homes = append(q.homes, &queriedHome{group: len(q.homes)})
	}
	if q.firstID == 0 {
		// An answer to an earlier Server of this node must match no round.
		q.firstID = s.config.Loop.Random().Uint64()>>1 | 1
		q.nextID = q.firstID
	}
	home := q.homes[group]
	s.addToRound(home)
	home.query.Timestamp = max(home.query.Timestamp, session.timestamp)
	wait := &homeWait{session: session, home: group, queryID: q.nextID, startTime: s.config.Loop.Now()}
	home.waits.Push(wait)
	return wait
}

func (s *Server) addToRound(home *queriedHome) {
	q := &s.queries
	if home.isCollecting {
		return
	}
	if len(q.collecting) == 0 {
		s.config.Loop.After(max(0, q.nextSendTime-s.config.Loop.Now()), s.sendRound)
	}
	// The views of the waiting sessions may precede the chunks that arrive until the round leaves.
	home.isCollecting, home.query.ReceivedSequence = true, s.config.State.GetStream(home.group).LastReceived
	q.collecting = append(q.collecting, home)
}

func (s *Server) sendRound() {
	if s.isClosed {
		return
	}
	q, now := &s.queries, s.config.Loop.Now()
	for _, home := range q.collecting {
		home.isCollecting = false
		if home.unansweredCount < maxUnansweredQueries || now-home.lastQueryTime >= silenceTimeout {
			home.query.Id, home.unansweredCount, home.lastQueryTime = q.nextID, home.unansweredCount+1, now
			home.queriedSlot = s.config.Peers.GetLeaderSlot(home.group)
			s.config.Peers.SendToLeader(home.group, &peerpb.Frame{CommitQueries: []*peerpb.CommitQuery{&home.query}})
		}
	}
	q.nextSendTime = now + s.getRoundInterval(len(q.collecting))
	q.nextID, q.collecting = q.nextID+1, q.collecting[:0]
}

// getRoundInterval returns the pause after a round of queryCount queries. A query that waits for longer than an entry takes to commit
// finds decisions above its timestamp, and causes a second pass. So the pause follows the delay of entries, which also spares a busy owner.
func (s *Server) getRoundInterval(queryCount int) time.Duration {
	count := time.Duration(queryCount)
	return max(minRoundInterval, count*minIntervalPerQuery, min(s.entryDelay*2/5, count*maxIntervalPerQuery))
}

func (s *Server) receiveAnswer(group int, received *peerpb.CommitAnswer) {
	q := &s.queries
	if group >= len(q.homes) || received.Id < q.firstID || received.Id >= q.nextID {
		return
	}
	home := q.homes[group]
	var answer *homeAnswer
	for home.waits.Len() > 0 && home.waits.Peek().queryID <= received.Id {
		wait := home.waits.Pop()
		if wait.session == nil {
			continue
		}
		if answer == nil {
			answer = s.decodeAnswer(group, received)
		}
		s.recordAnswer(wait, answer)
	}
	if home.unansweredCount >= maxUnansweredQueries && home.waits.Len() > 0 {
		s.addToRound(home)
	}
	home.unansweredCount = 0
}

// followLeader repeats the query for the group of from at once, if frame shows that its receiver has been replaced.
func (s *Server) followLeader(from platform.NodeID, frame *peerpb.Frame) {
	if from.Group >= len(s.queries.homes) || s.queries.homes[from.Group].waits.Len() == 0 {
		return
	}
	// A leader is known before it answers queries, and probes all groups once it does.
	home, leaderSlot := s.queries.homes[from.Group], s.config.Peers.GetLeaderSlot(from.Group)
	if leaderSlot != home.queriedSlot || frame.Probe && from.Slot == leaderSlot {
		home.unansweredCount = 0
		s.addToRound(home)
	}
}

// repeatQueries is called at each tick.
func (s *Server) repeatQueries(now time.Duration) {
	for _, home := range s.queries.homes {
		for home.waits.Len() > 0 && home.waits.Peek().session == nil {
			home.waits.Pop()
		}
		if home.waits.Len() == 0 || now-home.waits.Peek().startTime < silenceTimeout {
			continue
		}
		s.addToRound(home)
		if now-home.lastProbeTime >= readResendInterval {
			home.lastProbeTime = now
			s.config.Peers.ProbeGroup(home.group)
		}
	}
}
