package read

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

const (
	// clockQueryTimestamp, as the timestamp of a request, asks a leader for its clock.
	clockQueryTimestamp = -2
	// Two rounds are at least minRoundInterval apart, and intervalPerQuery for each query of the first.
	minRoundInterval = 2 * time.Millisecond
	intervalPerQuery = 200 * time.Microsecond
	// A home that has not answered maxUnansweredQueries gets one query per readResendInterval.
	maxUnansweredQueries = 32
)

// homeClocks asks the homes of prepared transactions for their clocks. Concurrent sessions share one round of queries.
// No query is repeated, because a session also stops waiting for a transaction at its outcome.
type homeClocks struct {
	loop  platform.Loop
	peers Peers
	// homes is indexed by group.
	homes []homeQueries
	// sent holds rounds with consecutive IDs. collecting is the next one, or nil.
	sent         fifo.Queue[*clockRound]
	collecting   *clockRound
	lastID       uint64
	nextSendTime time.Duration
}

type homeQueries struct {
	// answeredID is the highest ID of a round that the home has answered. The answer also counts for earlier rounds.
	answeredID      uint64
	unansweredCount int
	lastQueryTime   time.Duration
}

type clockRound struct {
	id       uint64
	sendTime time.Duration
	// awaitedHomes have not answered. maxClock is the highest answer of the others.
	awaitedHomes []int
	maxClock     int64
}

func (c *homeClocks) getHome(group int) *homeQueries {
	c.homes = append(c.homes, make([]homeQueries, max(0, group+1-len(c.homes)))...)
	return &c.homes[group]
}

// requestClock adds home to the round that is sent next, and returns that round.
func (c *homeClocks) requestClock(home int) *clockRound {
	if c.lastID == 0 {
		// An answer to an earlier Server of this node must match no round.
		c.lastID = c.loop.Random().Uint64()>>1 | 1
	}
	if c.collecting == nil {
		c.lastID++
		c.collecting = &clockRound{id: c.lastID}
		c.loop.After(max(0, c.nextSendTime-c.loop.Now()), c.sendRound)
	}
	if index, exists := slices.BinarySearch(c.collecting.awaitedHomes, home); !exists {
		c.collecting.awaitedHomes = slices.Insert(c.collecting.awaitedHomes, index, home)
	}
	return c.collecting
}

func (c *homeClocks) sendRound() {
	round, now := c.collecting, c.loop.Now()
	c.collecting, round.sendTime = nil, now
	c.nextSendTime = now + max(minRoundInterval, time.Duration(len(round.awaitedHomes))*intervalPerQuery)
	for c.sent.Len() > 0 && (len(c.sent.Peek().awaitedHomes) == 0 || now-c.sent.Peek().sendTime >= sessionTimeout) {
		c.sent.Pop()
	}
	c.sent.Push(round)
	frame := &peerpb.Frame{ReadRequests: []*peerpb.ReadRequest{{Id: round.id, Timestamp: clockQueryTimestamp}}}
	for _, group := range round.awaitedHomes {
		if home := c.getHome(group); home.unansweredCount < maxUnansweredQueries || now-home.lastQueryTime >= readResendInterval {
			home.unansweredCount, home.lastQueryTime = home.unansweredCount+1, now
			c.peers.SendToLeader(group, frame)
		}
	}
}

// recordAnswer reports whether reply is a new answer of group to a round.
func (c *homeClocks) recordAnswer(group int, reply *peerpb.ReadReply) (isNew bool) {
	if c.sent.Len() == 0 || reply.Failure != "" {
		return false
	}
	home, index := c.getHome(group), reply.Id-c.sent.Peek().id
	if index >= uint64(c.sent.Len()) || reply.Id <= home.answeredID {
		return false
	}
	for index := int(index); index >= 0 && c.sent.GetElement(index).id > home.answeredID; index-- {
		round := c.sent.GetElement(index)
		if position, isAwaited := slices.BinarySearch(round.awaitedHomes, group); isAwaited {
			round.awaitedHomes = slices.Delete(round.awaitedHomes, position, position+1)
			round.maxClock = max(round.maxClock, reply.Clock)
		}
	}
	home.answeredID, home.unansweredCount = reply.Id, 0
	return true
}

// hasAnswered reports whether round.maxClock includes the clock of home, which must have been requested for round.
func (r *clockRound) hasAnswered(home int) bool {
	_, isAwaited := slices.BinarySearch(r.awaitedHomes, home)
	return !isAwaited
}

// answerClockQuery returns a clock that is at least the timestamp of each commit that this group has decided by now.
func (s *Server) answerClockQuery(from platform.NodeID, id uint64) {
	s.config.ReadIndex(func(err error) {
		if err == nil {
			s.sendReply(from, &peerpb.ReadReply{Id: id, Clock: s.config.State.GetClock()})
		}
	})
}

// ReceiveReply handles a reply from a node of group. It ignores all but the answers to clock queries.
func (s *Server) ReceiveReply(group int, reply *peerpb.ReadReply) {
	if s.homeClocks.recordAnswer(group, reply) {
		s.waiting.resumeSessions(s.continueWait)
	}
}
