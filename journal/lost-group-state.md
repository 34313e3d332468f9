# A group that is initialized again

## Problem

In a trial, a model that acted as the operator lost all five disks of one group and ran `node init` on them, which the manual forbids. The cluster reported itself healthy, read
balances of zero and started a committed ID again. The five replicas agreed with each other, so neither Raft nor the state hashes noticed.

## Options

- **An incarnation ID per group, stored by the others.** It is exact, but needs a new format version, and misses a group whose five disks all went back in time.
- **Stream positions.** Another group has applied more chunks than this one has sent. That needs no new state and covers both cases. It was chosen.

An acknowledgment cannot carry the evidence alone: only leaders send it, to the leader with the highest term that they know, and a new group's terms start at 1.
So every node adds its position to its answer to a probe. A deposed leader also sees positions ahead of its own, so the leader confirms with a read index first.

## Limits

A cluster of one group has no witness. Neither has a group that never sent a chunk, or whose witnesses are all down. A new leader serves for one round trip before
it learns of the loss; waiting for the other groups would make each election depend on them.
