package consensus

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"go.etcd.io/raft/v3"
)

// readBatch is the reads that share one round of heartbeats.
type readBatch struct {
	callbacks []func(error)
	startTick int
	// context is nil until the batch is requested. No read joins the batch afterwards.
	context []byte
	// index is 0 until a majority has confirmed the batch.
	index uint64
}

// readQueue holds batches in order: confirmed ones, at most one requested one, and at most one that
// still collects reads.
type readQueue struct {
	batches      []*readBatch
	requestCount uint64
	// commitIndex is that of the last Ready. It is stored before the messages of that Ready leave, and loaded on any stage.
	commitIndex atomic.Uint64
}

// readIndex is Client.ReadIndex on the log stage, for the entries up to n.applied. The calls end in order.
func (n *Node) readIndex(done func(error)) {
	q := &n.reads
	if len(q.batches) == 0 || q.batches[len(q.batches)-1].context != nil {
		q.batches = append(q.batches, &readBatch{startTick: n.tickCount})
	}
	batch := q.batches[len(q.batches)-1]
	batch.callbacks = append(batch.callbacks, done)
	if !n.isLeader() {
		n.failReads(ErrNotLeader)
	}
}

// requestReadIndex requests the collecting batch once the previous one is confirmed.
func (n *Node) requestReadIndex() {
	q := &n.reads
	count := len(q.batches)
	if count == 0 || q.batches[count-1].context != nil || count > 1 && q.batches[count-2].index == 0 {
		return
	}
	// The context is unique, because raft can answer a request of an earlier term.
	q.requestCount++
	context := binary.LittleEndian.AppendUint64(nil, q.requestCount)
	q.batches[count-1].context = context
	n.sendReadIndex(context)
}

func (n *Node) sendReadIndex(context []byte) {
	n.callRaft(func(r *raft.RawNode) {
		// A follower would forward the request. The change of role fails the batch.
		if r.BasicStatus().RaftState == raft.StateLeader {
			r.ReadIndex(context)
		}
	})
}

func (n *Node) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		for _, batch := range n.reads.batches {
			if bytes.Equal(batch.context, state.RequestCtx) {
				batch.index = state.Index
			}
		}
	}
}

func (n *Node) finishReads() {
	n.endReadBatches(nil, func(batch *readBatch) bool {
		return batch.index != 0 && batch.index <= n.applied.index && n.haltReason == ""
	})
}

func (n *Node) expireReads() {
	timeoutTicks := n.config.countTicks(n.config.ReadTimeout)
	n.endReadBatches(ErrReadTimeout, func(batch *readBatch) bool { return n.tickCount-batch.startTick > timeoutTicks })
}

func (n *Node) failReads(err error) { n.endReadBatches(err, func(*readBatch) bool { return true }) }

// endReadBatches passes err to the leading batches that satisfy isEnded.
func (n *Node) endReadBatches(err error, isEnded func(*readBatch) bool) {
	q := &n.reads
	endedCount := 0
	for endedCount < len(q.batches) && isEnded(q.batches[endedCount]) {
		endedCount++
	}
	ended := q.batches[:endedCount]
	q.batches = q.batches[endedCount:]
	for _, batch := range ended {
		for _, done := range batch.callbacks {
			done(err)
		}
	}
	clear(ended)
}
