package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/replica"
)

// A stream that is further behind than these limits loses its subscription, and reads the history.
const (
	maxSubscribedBlocks = 64
	maxSubscribedBytes  = 1 << 20
)

// blockSubscription implements leader.BlockSubscriber for one outcome stream.
type blockSubscription struct {
	ctx           context.Context
	encodedBlocks chan []byte
	queuedBytes   atomic.Int64
	// replicaDone is closed when the replica has stopped, which does not call EndSubscription.
	replicaDone, stalled <-chan struct{}

	// lastSequence precedes the first of encodedBlocks. It and hasEnded belong to the stream.
	lastSequence uint64
	hasEnded     bool
}

// subscribeBlocks returns a subscription that lasts at most as long as ctx.
func (b backend) subscribeBlocks(ctx context.Context) (subscription *blockSubscription, err error) {
	b.elections.waitForLeader(ctx)
	s := &blockSubscription{ctx: ctx, encodedBlocks: make(chan []byte, maxSubscribedBlocks)}
	s.lastSequence, err = callReplica(ctx, b.node, notLeader, func(r *replica.Replica, done replicaapi.Callback[uint64]) {
		current := b.instance.Load()
		s.replicaDone, s.stalled = current.loop.Done(), current.stalls.getSignal()
		r.Outcomes.SubscribeBlocks(s, replicaapi.ConvertError(done))
	})
	return s, err
}

func (s *blockSubscription) ReceiveBlock(encodedBlock []byte) (isAccepted bool) {
	if len(s.encodedBlocks) == maxSubscribedBlocks || s.queuedBytes.Add(int64(len(encodedBlock))) > maxSubscribedBytes {
		return false
	}
	s.encodedBlocks <- encodedBlock
	return true
}

func (s *blockSubscription) IsActive() bool { return s.ctx.Err() == nil }

func (s *blockSubscription) EndSubscription() { close(s.encodedBlocks) }

// waitForBlocks returns blocks that follow sequence. It returns none at once if the subscription has passed the first of
// them, and at the latest at deadline.
func (s *blockSubscription) waitForBlocks(sequence uint64, deadline time.Time) (blocks []*historypb.Block) {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	takenBytes := 0
	defer func() { s.queuedBytes.Add(-int64(takenBytes)) }()
	for s.lastSequence <= sequence || len(blocks) > 0 && len(s.encodedBlocks) > 0 {
		var encodedBlock []byte
		select {
		case encodedBlock = <-s.encodedBlocks:
		case <-s.replicaDone:
		case <-s.stalled:
		case <-timer.C:
			return blocks
		case <-s.ctx.Done():
			return blocks
		}
		block := &historypb.Block{}
		if encodedBlock == nil || block.UnmarshalVTUnsafe(encodedBlock) != nil || block.Sequence != s.lastSequence+1 {
			s.hasEnded = true
			return blocks
		}
		s.lastSequence, takenBytes = block.Sequence, takenBytes+len(encodedBlock)
		if block.Sequence > sequence {
			blocks = append(blocks, block)
		}
	}
	return blocks
}
