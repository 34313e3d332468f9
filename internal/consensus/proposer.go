package consensus

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"github.com/gendry-freight/reprise/internal/platform"
)

// proposalGate lets any stage decide at once whether to accept a proposal of one term.
type proposalGate struct {
	term uint64
	// isOpen is written by the Node.
	isOpen atomic.Bool
	// unappliedBytes counts the data that was accepted and not yet passed to Apply.
	unappliedBytes atomic.Int64
	// defersNotices is the last argument of DeferCommitNotices.
	defersNotices atomic.Bool
}

// proposalBuffers carry proposals to the log stage, which keeps only their compressed form.
var proposalBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Proposer appends the entries of one term from one stage.
type Proposer struct {
	stage platform.Stage
	// gate and lease are nil if the node did not lead.
	gate  *proposalGate
	lease *platform.Lease
	// queue is used only in callbacks on the log stage.
	queue *proposalQueue
}

// NewProposer returns a Proposer for the term of GetStatus, whose methods may be called only on stage.
func (c *Client) NewProposer(stage platform.Stage) *Proposer {
	return &Proposer{stage: stage, gate: c.view.proposalGate, lease: c.view.lease, queue: &c.node.proposals}
}

// Propose is Proposer.Propose on the state stage.
func (c *Client) Propose(data []byte) error { return c.NewProposer(c.stage).Propose(data, 0, nil) }

// GetLease returns the lease of the Proposer's term.
func (p *Proposer) GetLease() *platform.Lease { return p.lease }

// Propose appends data, which it copies, to the log. A nil error does not promise a commit, but the
// accepted proposals are applied in order and without gaps: if one is lost, all later ones are lost.
//
// onCommit, unless nil, runs on the scheduling stage if the entry commits in this term. It does not wait for Apply.
// The followers with the bit 1<<slot in notifiedSlots learn of the commit at once, despite DeferCommitNotices.
func (p *Proposer) Propose(data []byte, notifiedSlots uint32, onCommit func(index uint64)) error {
	switch {
	case len(data) == 0 || len(data) > MaxEntryBytes:
		return fmt.Errorf("the proposal has %d bytes, expected 1 to %d", len(data), MaxEntryBytes)
	case p.gate == nil || !p.gate.isOpen.Load():
		return ErrNotLeader
	case p.gate.unappliedBytes.Load()+int64(len(data)) > MaxUnappliedBytes:
		return ErrBusy
	}
	p.gate.unappliedBytes.Add(int64(len(data)))
	buffer := proposalBuffers.Get().(*bytes.Buffer)
	buffer.Reset()
	buffer.Write(data)
	times := &EntryTimes{ProposeTime: p.stage.Now()}
	p.stage.PostTo(platform.StageLog, func() {
		if p.queue.gate == p.gate {
			p.queue.buffers = append(p.queue.buffers, buffer)
			p.queue.undelivered = append(p.queue.undelivered, acceptedProposal{notifiedSlots, onCommit, times})
		}
	})
	return nil
}

// proposalQueue holds the accepted proposals that Raft has not taken. A proposal can arrive after its gate has closed.
// It then waits until the term ends or the gate opens again, so that it leaves no gap.
type proposalQueue struct {
	// gate is nil unless the node leads.
	gate       *proposalGate
	buffers    []*bytes.Buffer
	compressor entryCompressor
	// undelivered has an element for each proposal that was not yet passed to the Client.
	undelivered []acceptedProposal
}

// acceptedProposal has the arguments of Propose.
type acceptedProposal struct {
	notifiedSlots uint32
	onCommit      func(index uint64)
	times         *EntryTimes
}

// replaceProposalGate is called when the term or the leader changes.
func (n *Node) replaceProposalGate() {
	if n.proposals.gate != nil {
		n.proposals.gate.isOpen.Store(false)
	}
	n.proposals = proposalQueue{}
	if n.isLeader() {
		n.proposals.gate = &proposalGate{term: n.hardState.term}
	}
}

// submitProposals opens or closes the gate, and passes the waiting proposals to Raft.
func (n *Node) submitProposals() {
	q := &n.proposals
	if q.gate == nil {
		return
	}
	isOpen := n.writer.fault == "" && !n.election.isTransferring
	q.gate.isOpen.Store(isOpen)
	for isOpen && len(q.buffers) > 0 && n.submitProposal(q.buffers[0].Bytes()) {
		proposalBuffers.Put(q.buffers[0])
		q.buffers = slices.Delete(q.buffers, 0, 1)
		q.recordAppend(n.stage.Now())
	}
}

func (n *Node) submitProposal(data []byte) (isAppended bool) {
	// Raft copies the data. It cannot lead a later term than the gate's, because a candidacy takes a Ready.
	n.callRaft(func(r *raft.RawNode) { isAppended = r.Propose(n.proposals.compressor.compressData(data)) == nil })
	return isAppended
}

// notifyProposer is called for each committed entry with a payload. Those of the gate's term are its proposals.
func (n *Node) notifyProposer(committed logPosition) (times *EntryTimes) {
	q := &n.proposals
	if q.gate == nil || q.gate.term != committed.term {
		return nil
	}
	if onCommit := q.undelivered[0].onCommit; onCommit != nil {
		n.stage.PostTo(platform.StageScheduling, func() { onCommit(committed.index) })
	}
	times, q.undelivered = q.undelivered[0].times, q.undelivered[1:]
	return times
}
