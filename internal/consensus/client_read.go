package consensus

// clientReads holds the calls of Client.ReadIndex that have not finished. Those of one Flush share one read of the
// Node.
type clientReads struct {
	// callbacks[i] belongs to call number finishedCount+i.
	callbacks                []func(error)
	finishedCount, sentCount int
}

// ReadIndex calls done on the state stage, after it has returned. A nil error means that this node was the
// leader at some time after the call, and has applied every entry that was committed before the call.
// The other results are ErrNotLeader, ErrBusy and ErrReadTimeout.
func (c *Client) ReadIndex(done func(error)) {
	switch {
	case c.view.status.Role != RoleLeader:
		c.stage.After(0, func() { done(ErrNotLeader) })
	case len(c.reads.callbacks) >= MaxPendingReads:
		c.stage.After(0, func() { done(ErrBusy) })
	default:
		c.reads.callbacks = append(c.reads.callbacks, done)
		c.scheduleWake() // The call may follow this batch's Flush.
	}
}

// GetCommitIndex returns the present commit index of the Node, which is ahead of the applied entries and of GetStatus. If
// this node has applied an entry of its term, and still leads after the call, no replica had applied a later entry before the call.
func (c *Client) GetCommitIndex() uint64 { return c.node.reads.commitIndex.Load() }

// sendReads relies on the Node to end its reads in order, so that a result is never taken for an earlier call.
func (c *Client) sendReads() {
	callCount := c.reads.finishedCount + len(c.reads.callbacks)
	if callCount == c.reads.sentCount {
		return
	}
	c.reads.sentCount = callCount
	c.postToNode(func() {
		c.node.readIndex(func(err error) {
			c.node.deliverCallback(func(c *Client) { c.reads.finishCalls(callCount, err) })
		})
	})
}

func (c *Client) failReads(err error) {
	c.reads.finishCalls(c.reads.finishedCount+len(c.reads.callbacks), err)
}

// finishCalls passes err to those of the first callCount calls that have not finished. The callbacks may add calls.
func (r *clientReads) finishCalls(callCount int, err error) {
	for r.finishedCount < callCount {
		done := r.callbacks[0]
		r.callbacks[0] = nil
		r.callbacks = r.callbacks[1:]
		r.finishedCount++
		done(err)
	}
}
