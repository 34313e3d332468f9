# The cost of a worker exchange

All figures come from a shared 32-core AMD EPYC virtual machine with expensive wake-ups: a Go process
that only sleeps for 1 ms in a loop uses 98 µs of CPU per iteration. The benchmark is
`go test -bench ThroughPool ./examples/freight/settlement`. It reports CPU time per contract (nine
tasks). Ranges cover three or four alternating runs.

## Problem

The first version used 82-98 µs of worker CPU per contract at 126 tasks per batch, twice the time of
the same tasks in process. `perf stat` counted 23 context switches per exchange over both processes.

## Waiting for the next batch

With `GOMAXPROCS=1`, a blocking read makes the runtime hand its P to another thread and park its monitor
thread. The return undoes both, and the monitor then polls at its shortest interval. The worker now
waits in a raw `ppoll` for up to 20 ms, which keeps the P, and only then falls back to an ordinary read.
A raw `read` alone would not do: the kernel restarts it after each preemption signal, so an idle worker
would be signalled forever.

| Worker CPU per contract, 1 ms between batches | 9 tasks | 126 tasks | 504 tasks |
|---|---|---|---|
| Ordinary read | 402-445 µs | 85-93 µs | 69-75 µs |
| Raw `ppoll` (chosen, Linux only) | 181-227 µs | 56-68 µs | 45-53 µs |

## Garbage collection: a wrong guess

`gctrace` showed mark phases of 12-16 ms and a heap goal between 16 and 30 MB, which suggested write
barriers and page faults as the next cost. Collecting explicitly between batches removes both, but the
gain was within the noise, so it was dropped.

| Variant, 126 tasks | Worker CPU per contract |
|---|---|
| `GOGC=100` | 62-66 µs |
| `GOGC=400` (chosen) | 65-66 µs |
| `GOGC=800` | 61-67 µs |
| `runtime.GC` between batches, each 8 MiB | 57-64 µs |
| The same, each 3 MiB | 55-63 µs |

`GOGC=400` stays on weak evidence: in process it measured 37-47 µs against 52 µs with `GOGC=100`
(two runs each, not alternated).

## The node's side

`Execute` writes to the pipe directly without blocking, and starts a goroutine only for what does not
fit. A batch of 504 tasks did not fit into the default 64 KiB. Enlarging the request pipe to 256 KiB cut
the node's CPU from 13.7-15.1 to 9.1-11.8 µs per contract. Most of the rest is the kernel's wake-up path.

Limits cost no system call per task. A watchdog goroutine samples the worker every 10 ms while batches
arrive, and the node checks its timeouts every 100 ms.

## Result

With `-cpu 4`; the second row includes the benchmark's own sleep:

| Node + worker per contract | 9 tasks | 126 tasks | 504 tasks |
|---|---|---|---|
| Back to back | 131-139 + 71-96 µs | 18 + 46-52 µs | 11-12 + 43-46 µs |
| 1 ms between batches | 328-361 + 160-202 µs | 32-33 + 47-54 µs | 13-14 + 42-45 µs |

At full batches a contract costs about 55 µs, twice the starting design's 26 µs. The worker's part equals
the cost in process (see step-function.md). An exchange adds a fixed 0.2-0.4 ms here, so batches below
about 100 tasks are dominated by it. Shared memory would not help, because the cost is waking the other
process and not copying.

## A raw write of the results: no gain

In an overloaded cluster the runtime's monitor thread took a fifth of the workers' time. I guessed that it was
retaking the P from the write of the results, and made that a raw call too. In three alternating runs at 12,000
contracts/s, the monitor had 54-76 samples before and 68-77 after, of about 1,000 in all workers. The change was dropped.

## Saturation must not isolate a task

A task in a batch is run again alone after 50 ms. That counts CPU time and samples without a runnable goroutine, never
elapsed time. A stall by the hypervisor or inside the kernel can still appear as CPU time, so one sample now charges 30 ms at
most. This is a precaution; I did not observe such a stall. A pool that shared one core with 12 busy loops for 35 s
ran 357 batches of 1,800 tasks, and no worker ended.

## Yielding between batches, and reused frames

`BenchmarkThroughPool` with 140 tasks and 1 ms between batches. The three variants ran at the same time on the same three cores,
on four sets of cores.

| Node + worker per contract | No document | Document of 4,000 bytes |
|---|---|---|
| Before | 21-23 + 31-35 µs | 99-111 + 62-66 µs |
| `runtime.Gosched` after each batch | 21-23 + 30-34 µs | 102-109 + 57-62 µs |
| The pool also reuses its frames | 16-21 + 28-33 µs | 36-43 + 55-59 µs |

The yield saved the worker 1-8% in each of the eight pairs. The benchmark overstates the gain of reused frames, because its small heap is
collected often. In a cluster with `--document-bytes 4000` at 8,000 contracts/s, submitting batches fell from 26 to 17 µs per contract.

In the same two profiles (steal 4.4 and 8.4 s), workers took 142 µs before this section and the last one of step-function.md, and 129 µs after.
Every task carries the documents again: reading the pipe takes 38 µs, copying the strings 19 and checking their UTF-8 10. For such payloads
shared memory would help. It needs a new worker protocol and was not built.

## A leader's batches overlap

A partial batch waited up to 10 ms for the running one, and a second worker started only after a batch had been queued for 5 ms. So one
worker did most of a leader's tasks. Now the pacer alone delays a leader's batch while fewer than four run, and the pool grows
after 1 ms per existing worker. Three alternating runs at 25,000 contracts/s on 16 cores:

| | Before | After |
|---|---|---|
| From queuing a task to its result, p50 | 2.06, 1.35, 1.26 ms | 1.16, 1.12, 1.00 ms |
| p90 | 5.3, 3.0, 3.0 ms | 2.4, 2.4, 1.9 ms |
| p99 | 11.1, 5.5, 5.6 ms | 4.7, 5.4, 3.5 ms |
| Proof to commit, p50 | 56, 44, 44 ms | 45, 45, 38 ms |
| Proof to commit, p99 | 146, 76, 79 ms | 92, 489, 79 ms |
| Steal time | 9.3, 4.9, 4.3 s | 4.6, 4.5, 2.8 s |

Tasks finish sooner, but end to end the gain is within the noise, and the cause of the 489 ms is unknown. The change stays because
one worker's core no longer bounds a leader's partial batches. In the overloaded runs of step-function.md the workers took 39.0, 38.7 and 40.8 µs with it,
and 41.0, 36.9 and 38.3 µs without.
