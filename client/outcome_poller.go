package client

import (
	"context"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	// maxGatewayLongPolls leaves most connections to a gateway for other calls.
	maxGatewayLongPolls = rpc.MaxGatewayConnections / 3
	outcomePollInterval = 100 * time.Millisecond
)

// outcomePoller lets any number of waits pass a gateway, at which each long poll occupies a connection. Those beyond
// maxGatewayLongPolls share one look-up per group and outcomePollInterval.
type outcomePoller struct {
	mutex         sync.Mutex
	longPollCount int
	// nextPolls has each group's poll that has not begun. An unavailable group must not delay the others.
	nextPolls map[int]*outcomePoll
}

type outcomePoll struct {
	ids []string
	// ended is closed once transactions and err are set.
	ended        chan struct{}
	transactions []Transaction
	err          error
}

// acquireLongPoll returns when a Wait for id may be sent: if there is a connection for it, or a look-up has not found it open.
// It stores the open states that it sees in last.
func (c *Client) acquireLongPoll(ctx context.Context, id string, last *Transaction) (maxTimeout time.Duration, release func()) {
	p, group := &c.poller, c.GetHomeGroup(id)
	for c.router.HasGateway() {
		p.mutex.Lock()
		if p.longPollCount < maxGatewayLongPolls {
			p.longPollCount++
			p.mutex.Unlock()
			return limits.DefaultWaitTimeout, func() {
				p.mutex.Lock()
				defer p.mutex.Unlock()
				p.longPollCount--
			}
		}
		poll := p.nextPolls[group]
		if poll == nil {
			poll = &outcomePoll{ended: make(chan struct{})}
			p.nextPolls[group] = poll
			time.AfterFunc(outcomePollInterval, func() { c.pollOutcomes(group, poll) })
		}
		index := len(poll.ids)
		poll.ids = append(poll.ids, id)
		p.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-poll.ended:
			if poll.err == nil && poll.transactions[index].Status == StatusOpen && !poll.transactions[index].AwaitsArchive {
				*last = poll.transactions[index]
				continue
			}
		}
		return minWaitTimeout, func() {}
	}
	return limits.DefaultWaitTimeout, func() {}
}

func (c *Client) pollOutcomes(group int, poll *outcomePoll) {
	c.poller.mutex.Lock()
	delete(c.poller.nextPolls, group)
	c.poller.mutex.Unlock()
	poll.transactions, poll.err = c.Lookup(c.lifetime, poll.ids...)
	close(poll.ended)
}
