package feed

import (
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// The control API: each path takes a POST. Its body is JSON, except for the mailbox.
const (
	statusPath      = "/v1/status"
	behaviorPath    = "/v1/behavior"
	logRangePath    = "/v1/log/range"
	logBlockPath    = "/v1/log/block"
	barrierPath     = "/v1/barrier"
	heartbeatPath   = "/v1/heartbeat"
	mailboxPutPath  = "/v1/mailbox/put"
	mailboxTakePath = "/v1/mailbox/take"
)

// Status describes a running feed.
type Status struct {
	// Now is the feed's clock, which counts from its start.
	Now       trace.Time `json:"now_ms"`
	PublicKey string     `json:"public_key"`
	Behavior  Behavior   `json:"behavior"`
	CPUTime   trace.Time `json:"cpu_ms"`
	// HTTPS is nil unless the feed also serves quotes over TLS.
	HTTPS *HTTPSService `json:"https,omitzero"`
}

// GetProcessCPUTime returns the user and system time of this process.
func GetProcessCPUTime() trace.Time {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return trace.NewTime(time.Duration(usage.Utime.Nano() + usage.Stime.Nano()))
}

func (s *Server) handleControl(request *fasthttp.RequestCtx) error {
	switch string(request.Path()) {
	case statusPath:
		return json.MarshalWrite(request, Status{
			PublicKey: s.GetPublicKey(), Behavior: *s.behavior.Load(), HTTPS: s.https.Load(),
			CPUTime: GetProcessCPUTime(), Now: s.getTime(),
		})
	case behaviorPath:
		var change trace.FeedChange
		if err := json.Unmarshal(request.PostBody(), &change); err != nil {
			return err
		}
		return s.changeBehavior(change)
	case logRangePath:
		var since trace.Time
		if err := json.Unmarshal(request.PostBody(), &since); err != nil {
			return err
		}
		return json.MarshalWrite(request, s.log.findBlocks(since))
	case logBlockPath:
		var query blockQuery
		if err := json.Unmarshal(request.PostBody(), &query); err != nil {
			return err
		}
		block, err := s.log.selectRecords(query)
		request.Response.SetBodyRaw(block)
		return err
	case barrierPath:
		var poll barrierPoll
		if err := json.Unmarshal(request.PostBody(), &poll); err != nil {
			return err
		}
		return json.MarshalWrite(request, s.barriers.recordPoll(poll, s.getTime()))
	case heartbeatPath:
		var heartbeat Heartbeat
		if err := json.Unmarshal(request.PostBody(), &heartbeat); err != nil {
			return err
		}
		return json.MarshalWrite(request, s.heartbeats.recordHeartbeat(heartbeat, s.getTime()))
	case mailboxPutPath:
		return s.mailbox.putFragment(string(request.QueryArgs().Peek(mailboxKeyParameter)), request.PostBody())
	case mailboxTakePath:
		request.Response.SetBodyRaw(s.mailbox.takeFragment(string(request.QueryArgs().Peek(mailboxKeyParameter))))
		return nil
	}
	return fmt.Errorf("unknown path %.100q; quotes are at %s", request.Path(), QuotePath)
}

func (s *Server) changeBehavior(change trace.FeedChange) error {
	s.behaviorMutex.Lock()
	defer s.behaviorMutex.Unlock()
	behavior := *s.behavior.Load()
	if change.Latency != nil {
		behavior.Latency = *change.Latency
	}
	if change.ErrorPercent != nil {
		behavior.ErrorPercent = *change.ErrorPercent
	}
	if err := behavior.Validate(); err != nil {
		return err
	}
	s.behavior.Store(&behavior)
	return nil
}

// barrierTimeout is how long a player counts as waiting after its latest poll.
const barrierTimeout = 2 * trace.Second

type barrierPoll struct {
	Name  string      `json:"name"`
	Shard trace.Shard `json:"shard"`
	// WaitID identifies one wait of one player across its polls.
	WaitID string `json:"wait_id"`
}

// barriers let the players of one trace wait for each other. A barrier opens when every shard has
// polled recently, so a player that has exited does not count, and its name can then be used again.
type barriers struct {
	mutex   sync.Mutex
	waiters map[barrierPoll]*barrierWaiter
}

type barrierWaiter struct{ polledAt, openedAt trace.Time }

// recordPoll returns the time at which the barrier opened for this wait, or Never.
func (b *barriers) recordPoll(poll barrierPoll, now trace.Time) trace.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waiters == nil {
		b.waiters = map[barrierPoll]*barrierWaiter{}
	}
	if b.waiters[poll] == nil {
		b.waiters[poll] = &barrierWaiter{openedAt: trace.Never}
	}
	b.waiters[poll].polledAt = now
	waitersByShard := map[int]*barrierWaiter{}
	for other, waiter := range b.waiters {
		if waiter.openedAt == trace.Never && now-waiter.polledAt < barrierTimeout &&
			other.Name == poll.Name && other.Shard.Count == poll.Shard.Count {
			if previousWaiter := waitersByShard[other.Shard.Index]; previousWaiter == nil || previousWaiter.polledAt < waiter.polledAt {
				waitersByShard[other.Shard.Index] = waiter
			}
		}
	}
	if len(waitersByShard) >= poll.Shard.Count {
		for _, waiter := range waitersByShard {
			waiter.openedAt = now
		}
	}
	return b.waiters[poll].openedAt
}
