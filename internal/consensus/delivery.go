package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// maxUnappliedBudgets limits the entries that the Client has not applied, in units of applyBudget. With more than one,
// the state stage has work while its acknowledgment is in transit.
const maxUnappliedBudgets = 4

// entry is a log entry as the Application sees it.
type entry struct {
	logPosition
	data []byte
	// times is nil unless the entry is a proposal of this node.
	times *EntryTimes
}

// event is a committed entry, or a function that the Client runs after the earlier entries.
type event struct {
	entry
	run func(*Client)
}

// nodeView is what the Client knows about the Node.
type nodeView struct {
	status Status
	// lease and proposalGate are nil unless the node leads.
	lease          *platform.Lease
	proposalGate   *proposalGate
	latestSnapshot *consensuspb.SnapshotManifest
	tickSample
}

// tickSample is the part of a nodeView that changes too often to deliver each change.
type tickSample struct {
	shortestWrite, latestWrite, shortestRoundTrip, wakeDelay time.Duration
	// successorSlots has the bit 1<<slot for each peer to which the node would offer its leadership.
	successorSlots    uint8
	isSendingSnapshot bool
}

// delivery is what the Node passes to the Client after one batch of the log stage. The view takes effect at once.
type delivery struct {
	view   nodeView
	events []event
	// appendedEntries are for Config.Preload and Config.ApplyEarly.
	appendedEntries []entry
}

// deliveryQueue collects the next delivery, and limits the entries that wait for the state stage.
type deliveryQueue struct {
	// receive is called on the state stage.
	receive func(delivery)
	// next has the view of the last delivery.
	next   delivery
	sample tickSample
	// announced holds the entries of announceEntries until their commit, which then need not decompress them again.
	announced earlyEntries
	// budget is charged for each entry. The Client acknowledges each exhausted one.
	budget               applyBudget
	unappliedBudgetCount int
}

func (q *deliveryQueue) isFull() bool { return q.unappliedBudgetCount >= maxUnappliedBudgets }

func (n *Node) buildView() nodeView {
	return nodeView{
		status: n.getStatus(), lease: n.lease.own, proposalGate: n.proposals.gate, tickSample: n.deliveries.sample,
		latestSnapshot: n.snapshots.latest,
	}
}

func (n *Node) takeTickSample() {
	sample := &n.deliveries.sample
	sample.shortestWrite, sample.latestWrite = n.writer.meter.getDurations(n.stage.Now())
	sample.shortestRoundTrip = slices.Min(n.lease.roundTrips[:])
	sample.wakeDelay, sample.successorSlots = n.wakes.getDelay(), n.getSuccessorSlots()
	sample.isSendingSnapshot = len(n.snapshots.outgoing) > 0
}

// deliverCallback makes the Client call run on the state stage, after it has applied the entries up to n.applied.
func (n *Node) deliverCallback(run func(*Client)) {
	n.deliveries.next.events = append(n.deliveries.next.events, event{run: run})
}

func (n *Node) deliverEntry(committed entry) {
	q := &n.deliveries
	q.next.events = append(q.next.events, event{entry: committed})
	q.budget.chargeEntry(committed.data)
	if q.budget.isExhausted() {
		q.budget = newApplyBudget()
		q.unappliedBudgetCount++
		n.deliverCallback(func(c *Client) { c.postToNode(func() { q.unappliedBudgetCount-- }) })
	}
}

// announceEntries passes entries that may never commit to the Client. It leaves errors to applyEntry.
func (n *Node) announceEntries(entries []*raftpb.Entry) {
	next, budget := &n.deliveries.next, newApplyBudget()
	isNeeded := n.readiness.needsPreload || n.config.ApplyEarly != nil && !n.isLeader()
	for _, appended := range entries {
		if !isNeeded || n.deliveries.isFull() || budget.isExhausted() {
			return
		}
		if data, _ := decompressEntry(appended); data != nil {
			budget.chargeEntry(data)
			announced := entry{logPosition: logPosition{term: appended.GetTerm(), index: appended.GetIndex()}, data: data}
			next.appendedEntries = append(next.appendedEntries, announced)
			n.deliveries.announced.addEntry(announced)
		}
	}
}

// getEntryData returns the proposed data of committed, which follows n.applied.
func (n *Node) getEntryData(committed *raftpb.Entry) ([]byte, error) {
	if announced, exists := n.deliveries.announced.findNext(n.applied); exists && announced.term == committed.GetTerm() {
		return announced.data, nil
	}
	return decompressEntry(committed)
}

// sendDelivery wakes the state stage for a new commit index alone only on a follower whose log lags behind that.
func (n *Node) sendDelivery() {
	sent, receive := n.deliveries.next, n.deliveries.receive
	previousView := sent.view
	sent.view = n.buildView()
	if n.isLeader() || n.hardState.commit <= n.writer.durableLast.index {
		previousView.status.CommitIndex = sent.view.status.CommitIndex
	}
	if len(sent.events) > 0 || len(sent.appendedEntries) > 0 || sent.view != previousView {
		n.deliveries.next = delivery{view: sent.view}
		posted := sent // Only this copy escapes to the heap.
		n.stage.PostTo(platform.StageState, func() { receive(posted) })
	}
}
