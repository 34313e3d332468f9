# Monitoring: who counts, and how nothing waits

## Problem

Five replicas apply each entry, and a restarted one applies it again, so counters in `Apply` would count each outcome
five times or more. The loop is the bottleneck at 30,000 contracts/s per group, so a metric may cost it almost nothing.
And monitoring is needed most when a loop, a disk or a node hangs.

All figures are from a shared 32-core AMD EPYC virtual machine, on 16 cores that were also running builds and tests.
Only the chosen options were built; the others were rejected by argument.

## Counting

| Option | Verdict |
|---|---|
| Counters in the replicated state | Exact, but they change the state format, and programs' error codes would grow the state. |
| Every replica counts entries above its index at start | Every query needs `max by (group)` of rates, and a replica that catches up shows a burst. |
| **Only the leader counts** | `sum` is right, and a replay counts nothing, because a leader exists only after earlier terms are applied. It misses the entries in flight at a change of leader. |

A sum of leaders' counters falls when a node dies, which a plot in a browser would have to handle per node. The node that
answers `GetClusterStatus` therefore adds up each node's increases, and returns totals that never decrease.

## Latency from resumption to outcome

A time in each transaction would change the replicated format. One sample per entry would under-represent mass wake-ups,
which are the slow case. A fixed one in 16 leaves an idle group without data. The sample is therefore chosen by the ID's hash, with
a period that keeps it between 256 and 1,024 resumptions per second, and each observation is weighted by the period so that
groups with different loads can be added. `Result.Runnable` could not identify a resumption: it also lists fetch replies,
which would have left the fetch out of the latency. `Result.Resumed` was added for that.

At 5,000 contracts/s, 8 s of the histogram had a weighted count of 39,648 for 40,267 eligible outcomes, and a mean of 45 ms with the
median between 40 and 50 ms. The load generator's median from proof to commit over the whole trial was 45.3 ms.

## Cost

| What | Method | Result |
|---|---|---|
| Counting and sampling on the leader | `BenchmarkRecordEntry`, three runs | 75, 86 and 95 ns per contract, no allocation |
| Measuring a fetch | `BenchmarkMeasuredFetch`, three runs | 161, 166 and 167 ns, no allocation |
| All metrics | CPU profile of a leader at 5,000 contracts/s | About 4 of 610 samples, three of them label look-ups off the loop |

The first two are 0.25 µs of the 33 µs that the loop has per contract at 30,000 per second. Wrapping the fetch's callback in a closure
would allocate per contract, so the wrappers are reused.

## Not waiting

A loop that published its state periodically would never block a scrape, but would do work while nobody looks, and
`/safe-to-stop` would be stale just after a stop. The statuses that replicas exchange have the same flaw: a dead peer looks alive for 2 s.
So each source is read on demand, with one read in flight that callers share, and a deadline after which they use the previous
value. The same type reads the loop, the disk and other nodes.

With 240 idle nodes on the 16 cores (load average about 60), polled once a second for 10 s in JSON (158 kB):

| Cluster | Response time | CPU of the answering node, which uses 12 ms/s without polls |
|---|---|---|
| Healthy | 52 to 216 ms | 57 ms/s |
| One node stopped by SIGSTOP | 815 ms once, then 46 to 108 ms | 51 ms/s |

That was cheap enough to leave out a cache, which would let `cluster status --wait` report a node as healthy just after it was stopped.

A follower's commit index is limited by its own log, so a follower that is far behind has a commit index equal to its applied index. Readiness
uses the index of the leader's latest state hash instead.
