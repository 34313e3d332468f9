# Consensus on its own stage

## Problem

Raft ran on the loop that applies entries. An append, its acknowledgment and a heartbeat each waited behind `Apply`, and the
conversion of version 2 state, which takes seconds on all replicas at once, would have ended the term.

## Passing work between stages

Waking a thread costs more than a small batch ([event-loop-timers.md](event-loop-timers.md)). A loop therefore has no goroutine of
its own. A runner that has finished one stage continues with the idle stage that it has posted to. A socket's reader and the log's
writer run an idle log stage themselves, but never another stage, whose batch may be long.

| One group, 1,000/s for 3 s, 32 cores, three runs, steal time at most 0.02 s | CPU per contract, µs | p50, ms |
|---|---|---|
| Every post wakes a runner | 2,601, 2,267, 2,211 | 17.9-18.4 |
| **The poster runs an idle stage** | 2,149, 2,125, 2,235 | 17.8-18.0 |

That is 5% between the medians, and the ranges touch. I had expected more. But the thread that leaves `epoll_wait` must wake another one
to poll before it starts anything long, so most handoffs were needed anyway. The gain of the stage itself was not isolated on a quiet machine.

## The interface

`consensus.Node` runs on the log stage and `consensus.Client` on the state stage.

- **Raft counts an entry as applied when it is delivered.** Waiting for `Apply` would have made membership changes and recovery depend on the
  state stage. At most 256 entries or about 2 MiB are delivered ahead; the rest stays in the log. A snapshot takes its index and
  configuration from the Client.
- **The status overtakes queued entries.** In order, a stalled `Apply` would have hidden the loss of leadership. Reads, snapshots and polls stay in order.
- **`Propose` decides at once,** on two atomic values per term. A proposal that meets a transfer of leadership waits until that succeeds or fails, so it leaves no gap.
- **A hung stage no longer stops the heartbeats,** so the Node polls the stages. A follower withdraws after 0.9 s without an answer, and a leader looks for a successor
  after 1.8 s. With equal limits, an entry that is slow everywhere would move leadership to a follower that is about to report the same stall.
- **The commit index leaves at once.** Its deferral needed the scheduler's state on the log stage.
- **Entries arrive decompressed, but not decoded.** Decoding was 0.9 of about 21 µs per contract on a state stage at 30,000/s (one profile on a busy machine), and it
  reuses one set of structs that stays in that core's cache. Decoding on the log stage was not built.

## Split votes

The simulator's new random delays made `TestFailoverTime` draw a failover of 2.4 s. After a split vote, the candidates drew their next timeouts from six values, so they could
collide again. They now wait by rank.

| 2,400 simulated failovers | Median | p99 | Longest |
|---|---|---|---|
| One loop, random timeouts | 0.92 s | 1.12 s | 1.55 s |
| Stages, random timeouts | 0.92 s | 1.12 s | 2.40 s |
| **Stages, ranks** | 0.92 s | 1.12 s | 1.50 s |
