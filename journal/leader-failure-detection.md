# How a client notices a silent leader

## Problem

A paused or cut-off leader keeps its connections open and sends nothing. Commits should resume within 3 s of a silent
partition, and the election takes part of that. A timeout cannot tell this leader from one that is only slow, and
resending batches to a slow leader adds load when it has too much. A long poll has no useful timeout at all.

## Options

`go test ./client -run '^$' -bench PausedLeader -benchtime 10x` pauses the leader of an in-memory group, elects another
0.3 to 1.8 s later, and measures the time from the election to the write's acknowledgment. Ranges cover three runs on a
shared machine.

| Option | Median ms | Maximum ms | A healthy leader that takes 2.5 s |
|---|---|---|---|
| An attempt timeout of 1.5 s, then hints and rotation | 870-876 | 1,370-1,379 | Gets the batch twice |
| **Status probes** | 52-55 | 179-182 (283 in an earlier run) | Gets it once |

The timeout is slow because followers keep naming the paused leader until the election, so the client returns to it and
waits for another full timeout.

HTTP/2 pings were not built as the detector. They would tie the client to the more expensive protocol, and a process whose
replica is stuck still answers them.

## Decision

Once an attempt has waited 200 ms, one monitor per node calls `GetNodeStatus`. While that node does not confirm that it
serves, its peers are asked every 100 ms. The attempts are cancelled when a peer serves, or after 1.5 s without an answer.
The same code covers writes, waits, streams and uploads, in the client and in forwarding nodes. Timeouts remain for a
request that is lost on a healthy node: 10 s for a batch, and 3 s between a stream's heartbeats.

A busy client sends no probe. One with an idle stream or a long poll sends up to two per second and group.

A wrong suspicion costs only a retry. But any attempt that ends without an answer marks its writes as possibly applied,
and such a write can then end only in success or `outcome_unknown`, even if a later attempt is refused outright.
