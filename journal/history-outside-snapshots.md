# The history is outside Apply and outside snapshots

## Problem

A transaction ID must never execute twice, so every start needs a look-up in all outcomes so far, and every message
one in the recent message IDs. If `Apply` does that look-up, three things follow. Five replicas pay for it. The store
must be checkpointed at exactly the snapshot's index. And an empty replica must copy the whole history before it can
apply anything: 50 million outcomes of about 500 bytes are 25 GB, against a catch-up target of 30 s.

## Decision

Only the leader looks IDs up, before it proposes, and `Apply` only appends to the history. That is safe because a leader
starts only when all earlier entries are applied, and holds each ID in its admission table until the entry is applied.
The history may then run ahead of the snapshot after a crash, or lag behind it after a snapshot transfer.

- Blocks form a hash chain whose head is in the state hash. A replica can therefore fetch old blocks from any peer and
  verify them.
- A replica with a gap votes and attests, but avoids leadership.
- A rebuilt replica is promoted with a gap only if three others report a complete history. Otherwise a series of quick
  replacements could lose the last copy.

## A trap

The admission table must live as long as the term. Raft keeps the term when a leadership transfer fails, and a first
sketch recreated the leader's state at that point. The new table would not have known the starts still in flight.
