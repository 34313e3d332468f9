# One scheduler and one admission rule

## Problem

Six throttles on the leader each counted other work. In earlier probes, new starts displaced the chunks that would finish contracts, budgets per entry
left cores idle during a backlog, and goodput halved at twice the capacity.

## Design

A window limits the active items, deficit round robin divides it, and a write is refused by the expected wait of its queue. These options were rejected
by argument, without a build:

| Option | Why not |
|---|---|
| A window from the least active time of a transaction | That time depends on the mix. On distant replicas, a change from starts to proofs would shrink the window to its minimum. The unit is now one write, step or decision. |
| A minimum window of 256 | A delay that the window does not cause lowers the rate, and so the window. |
| Chunks as a class | A contract has up to about ten messages, so chunks would need nearly all the weight. They have a limit of their own. |
| A program's cost from the elapsed time of its batches | On busy cores, a cheap program would get smaller batches, and then look more expensive. The pool reads each worker's CPU clock. |
| Charging that cost in the round robin | It protects nobody while the window has room. An expensive program gets a limit of tasks and its own batches instead. |
| Refusing a message without a waiter at 50 ms | Only the look-up knows the waiter, and it follows the queue. |

Reads, scrubbing and backfill do not pass the scheduler.

## Measurements

`freight bench --case NAME`, two groups at 30,000/s on 32 cores, with 150,000 to 600,000 suspended. Each figure is one run, and every run passed the check.
The last column also includes the task queue in `Apply` and changes of the log, so it does not isolate the window.

| Case | Throttles | Window of 2,048, backlog weight 4 | Window of 4,096, backlog weight 1 and a third of the window |
|---|---|---|---|
| Goodput at 2.5 times the capacity, for 3 to 4.5 s | 34,300/s | 51,700/s (90.1%) | 48,200/s (90.3%) |
| Wake-up of 80,000; p99 of the others | 3.7 s; 303 ms | 2.4 s; 874 ms | 3.2 s; 173 ms |
| Partition of 4.5 s: recovery; p99 of unaffected contracts | 7.7 s; 829 ms | 5.4 s; 805 ms | |
| Partition of 15 s | | | Drained after 13.4 s, not recovered after 24 s; 3.3 s |
| Feed outage of 10 s: recovery | | | 11.0 s (ideal 11.9 s at an assumed 55,000/s) |
| 40,000 sleeps: p99 of the others | | | 133 ms |
| 120 steps of 50 ms: p99 of the others | | | 473 ms |

Without a fault, in three alternating runs of the first and the last column, the p99 was 69, 73 and 89 ms before, and 71, 77 and 81 ms after.
CPU per contract rose from 513-526 to 528-550 µs. That rise is not attributed to a single change.

## What failed

- **A backlog with twice the weight of starts.** The wake-up ended sooner, but starts were refused, and a contract cannot settle before its start.
- **A smaller window for lower latency.** On a host with much steal time, a window of 1,024 stayed full while 20 of 32 cores were unused, and 2,048 was no better.
  A limit for background work alone gives the latency without that risk.
- **Own batches alone for a slow program.** The others had a p99 of 2,049 ms (5,000/s, on a busy machine). Its tasks ended the shared workers, and a follower
  attests an entry only after its slowest replay. Own workers, own entries and a low priority for further workers together gave 377 ms.
- **Counting a backlog of steps towards the wait of starts from 5 s.** This probably caused the 3.3 s after the long partition. The limit is now 30 s, which is not measured.
- **One queue for suspects and for the untried rest of their batches.** A fast step waited a full CPU limit for each slow one. It now waits only for their trials of 50 ms,
  on up to eight workers. No order avoids those, because only a trial tells the two apart.

## A published refusal outlived its cause

Refusals are published for the goroutines that decode requests, and were renewed only by an admitted request or a tick. Near a limit, a client's next start could thus be refused for its previous,
answered one: 52 of 1,000 repeated starts with `max_open_transactions = 2`. Clients retry, so it showed only as a rare second refusal in the test of the metrics. That test's timeout named `/metrics`,
and I first looked for a deadlock there. The leader now renews a refusal before it answers a request, and none of 1,000 is refused.
