# A distant leader never sent a fetch

Found by an independent check of clients' histories, by a model. With 400 ms of delay in each direction on the leader's links, the
service got no request in 60 s and 20 of 20 contracts aborted, while the status was healthy. A lease counts 750 ms from the request of
its renewal, so each renewal had expired on arrival. Heartbeats are pipelined, so nobody campaigned.

Each status now carries the sender's round trip to a majority. From 500 ms on, a leader offers leadership to a peer with at most two
thirds of its own. Stepping down whenever the lease lapses was rejected: if all links are slow, leaders would change without end.

That alone passed at a round trip of 800 ms and failed at 1,100 ms. Raft lets the transferee campaign only after it has acknowledged
the last entry, and abandons the transfer after one election timeout. So after two thirds of that timeout, an offering leader sends
`MsgTimeoutNow` itself if all entries are on their way. That starts an ordinary election, so Raft's safety is unaffected.

A group in which no node reaches a majority within 750 ms still sends no fetch (`TestKnownIssueGroupWithOnlySlowLinksSendsNoFetch`).
It now raises the alarm `stalled`. Sending would need a longer lease, which was not attempted.

Test: `TestLeaderWhoseLeaseExpiresInTransitHandsOver`.

Two ways to send over slow links were examined later, and not built. A lease that counts from the arrival of its renewal can outlast the followers' grants, so a deposed leader could
write a request whose fetch has ended. A longer lease on demand needs votes that report each grant's length, and a restarted voter must assume the longest. That would delay
ordinary failovers after a restart.
