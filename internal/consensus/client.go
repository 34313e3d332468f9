package consensus

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Client is the Application's side of consensus. It runs on the state stage, takes what the Node on the log stage
// delivers, and posts requests to it. Its status may lag behind the Node's, which is as safe as a pause of the process.
//
// Except for Receive and Close, its methods may be called only on the state stage.
type Client struct {
	config Config
	stage  platform.Stage
	// node is used only in callbacks on the log stage.
	node *Node

	view          nodeView
	notifiedState roleState
	// events holds the deliveries that have not been handled yet.
	events []event
	reads  clientReads

	applied logPosition
	early   earlyEntries
	// entryTimes belongs to the entry at applied.
	entryTimes EntryTimes
	// applyDuration is the time spent applying entries since the last snapshot was begun or installed.
	applyDuration time.Duration
	// membership is the configuration as of applied.
	membership *consensuspb.Membership
	// preloadedIndex is the last index that was passed to Config.Preload.
	preloadedIndex uint64
	// transferRequestCount is the number of requests for a transfer of leadership that view may not reflect.
	transferRequestCount int
	// isSuspended means that Config.PrepareEntry has refused the first event and not yet called resume.
	isSuspended bool
	// isWakeScheduled means that an empty callback will cause another Flush.
	isWakeScheduled bool
	isHalted        bool
}

// Open opens the replica in config.Directory. It must be called on the state stage, before the other stages run. If
// the directory has no identity or is marked corrupt, Open first quarantines all data in it, so the application opens
// its own stores afterwards. The first call of the Application comes from Flush. If the directory is corrupt, the node
// loads no snapshot, and behaves as after RebuildReplica.
//
// If the error matches platform.ErrUnsupportedFormat, the data is unchanged and a retry is useless.
func Open(config Config) (*Client, error) {
	config.applyDefaults()
	if err := config.validateFields(); err != nil {
		return nil, fmt.Errorf("consensus configuration: %w", err)
	}
	state, err := openOrResetDirectory(&config)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", config.Directory, err)
	}
	c := &Client{config: config, stage: config.Stages[platform.StageState]}
	c.node = newNode(config, state, c.receiveDelivery)
	c.view = c.node.buildView()
	c.notifiedState = c.GetStatus().getRoleState()
	return c, nil
}

// Close releases the files. It is called after the stages and their jobs have stopped, and does not call the
// Application.
func (c *Client) Close() error { return c.node.closeFiles() }

// Receive handles a message on platform.ChannelConsensus or platform.ChannelSnapshot, and takes ownership of payload.
// It is called on the log stage.
func (c *Client) Receive(from platform.NodeID, channel platform.Channel, payload []byte) {
	switch {
	case from.Group != c.config.Self.Group:
	case channel == platform.ChannelSnapshot:
		c.node.transfer.Receive(from, payload)
	default:
		c.node.receiveEnvelope(from, payload)
	}
}

// Flush applies committed entries and sends the calls of ReadIndex. The state stage calls it after each batch of
// events. If more entries are committed than one call applies, it schedules an event that causes another call.
func (c *Client) Flush() {
	c.handleEvents()
	c.applyEarlyEntry()
	c.reportEarlyCommit()
	c.sendReads()
	c.notifyRoleChange()
}

// GetStatus does not allocate.
func (c *Client) GetStatus() Status {
	status := c.view.status
	status.AppliedIndex = c.applied.index
	status.Serving = status.Serving && c.applied.term == status.Term && c.transferRequestCount == 0
	return status
}

// GetLease returns the lease of the present term, or nil if this node does not lead.
func (c *Client) GetLease() *platform.Lease { return c.view.lease }

// GetWriteDurations returns the duration of the fastest of the last eight log writes, and of the slowest of the last
// four, as of the last tick. Each is zero until it is measured. Stalls that have taken half of the last 4 s raise the
// first to their duration. Each stall raises the second for twice its duration.
func (c *Client) GetWriteDurations() (shortest, latest time.Duration) {
	return c.view.shortestWrite, c.view.latestWrite
}

// GetShortestRoundTrip returns the least time in which a majority has answered one of a leader's recent heartbeats, or
// zero. Unlike the round trip of a frame, it includes no wait for Apply.
func (c *Client) GetShortestRoundTrip() time.Duration { return c.view.shortestRoundTrip }

// GetWakeDelay returns the mean time by which the timers of the last second were late, or zero until it is measured.
func (c *Client) GetWakeDelay() time.Duration { return c.view.wakeDelay }

// IsSendingSnapshot reports whether a follower was fetching or loading this leader's snapshot at the last tick. A change of
// leader makes it begin again.
func (c *Client) IsSendingSnapshot() bool { return c.view.isSendingSnapshot }

// StepDown transfers leadership, if this node has it, to the most suitable peer. The node then behaves
// for a few seconds as if Application.CanLead returned false. ChangeRole reports the result. reason is for the log.
func (c *Client) StepDown(reason string) { c.requestTransfer(func() { c.node.stepDown(reason) }) }

// OfferLeadership transfers leadership, if this node has it, to the peer in slot, provided that the peer can lead and
// is not behind. It returns whether that was so at the last tick. ChangeRole reports the result.
func (c *Client) OfferLeadership(slot int, reason string) (isOffered bool) {
	isOffered = c.view.successorSlots&(1<<slot) != 0
	if isOffered {
		c.requestTransfer(func() { c.node.transferLeadership(false, slot, reason) })
	}
	return isOffered
}

// requestTransfer ends Status.Serving at once, so that the application accepts no request that the transfer would lose.
func (c *Client) requestTransfer(startTransfer func()) {
	c.transferRequestCount++
	c.postToNode(func() {
		startTransfer()
		c.node.deliverCallback(func(c *Client) { c.transferRequestCount-- })
	})
}

// RequestSnapshot causes a snapshot at or after the last applied entry, whatever the size of the log.
func (c *Client) RequestSnapshot() {
	index := c.applied.index
	c.postToNode(func() { c.node.requestSnapshot(index) })
}

// RebuildReplica halts the replica: no further entry is applied, and the status is at once that of a node that has left
// Raft. Once its peers have a valid copy, it marks its data as corrupt, restarts empty and rejoins. If cause matches
// platform.ErrIrreproducibleState, it keeps its data instead, and later restarts from it.
func (c *Client) RebuildReplica(cause error) {
	status := c.view.status
	status.Role, status.LeaderSlot, status.Serving, status.IsHalted = RoleWaiting, platform.NoSlot, false, true
	status.Reason, status.VoterSlots = describeHalt(cause), status.VoterSlots&^(1<<c.config.Self.Slot)
	c.view, c.isHalted = nodeView{status: status}, true
	index := c.applied.index
	c.postToNode(func() { c.node.haltReplica(cause, index) })
}

func (c *Client) postToNode(callback func()) { c.stage.PostTo(platform.StageLog, callback) }

func (c *Client) receiveDelivery(received delivery) {
	if c.isHalted {
		return
	}
	c.view, c.events = received.view, append(c.events, received.events...)
	c.notifyRoleChange()
	for _, appended := range received.appendedEntries {
		if c.config.NeedsPreload != nil && c.config.NeedsPreload() {
			c.preloadEntry(appended)
		}
		if c.config.ApplyEarly != nil {
			c.early.addEntry(appended)
		}
	}
}

// notifyRoleChange reports a new roleState to the application. It must not be called from a method
// that the application calls, because the application is not reentrant.
func (c *Client) notifyRoleChange() {
	for state := c.GetStatus().getRoleState(); state != c.notifiedState; state = c.GetStatus().getRoleState() {
		previous := c.notifiedState
		c.notifiedState = state
		c.config.Application.ChangeRole()
		if state.endsLeadership(previous) {
			c.failReads(ErrNotLeader)
		}
	}
}

// reportReadiness answers the Node's poll.
func (c *Client) reportReadiness() {
	report := readinessReport{canLead: c.config.Application.CanLead(), canVote: c.config.Application.CanVote()}
	if !report.canLead && c.config.ExplainCannotLead != nil {
		report.cannotLeadCause = c.config.ExplainCannotLead()
	}
	report.applyDuration = c.applyDuration
	report.needsPreload = c.config.NeedsPreload != nil && c.config.NeedsPreload()
	report.hasValidState, report.appliedIndex = c.config.HasValidState == nil || c.config.HasValidState(), c.applied.index
	c.postToNode(func() { c.node.receiveReadiness(report) })
}
