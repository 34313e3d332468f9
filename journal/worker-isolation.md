# Isolating a task that exhausts its worker

## Problem

A task that loops, blocks, recurses, allocates without bound or exits must abort alone. A worker that is
stopped, starved or killed from outside must abort nothing. Meanwhile the other tasks should hardly wait.

## Who measures

The node could read `/proc` and learn the current task from shared memory. That needs a second
implementation for macOS. Instead a watchdog goroutine in the worker samples CPU time, the run queue and
memory every 10 ms, which is portable. It counts samples and CPU time, never elapsed time, so SIGSTOP and
overload charge nothing. A task counts as blocked only while no goroutine is runnable.

Two cases escape the watchdog:

- A loop that cannot be preempted stops the heartbeats. The node kills the worker, and blames the task
  only if it ran alone and the process used more user time than the limit after its last heartbeat.
- One huge allocation could be filled before the next sample. On Linux, `RLIMIT_AS` refuses it.

A failed heartbeat also ends a looping worker whose node has died. Linux adds a parent-death signal.

## Finding the task

After a crash the node does not know the task, because results are buffered. Bisection needs a process
per level. Instead the rest of the batch runs once more with a write after every task.

Giving a task its full second in the batch and another second alone would delay the batch by 2 s and
occupy a shared worker for 1 s. So a shared worker gives up after 50 ms, and only a new process that
runs the task alone can produce a failure code. A new process also rules out memory that earlier tasks
or cached executions retain. The cost is that a legitimate step above 50 ms pays 50 ms and a process
start (4-8 ms), and that the shared worker loses its cache.

From the second suspect of a batch on, the batch's further tasks of that program leave the shared workers
as a group. Isolated workers have their own limit, so they never take the place of shared ones.

## Measurements

Default limits, on a shared 32-core virtual machine, three runs. The faulty task is the second of three,
and another batch is submitted right after it.

| Task | Next batch | Rest of its batch | Verdict |
|---|---|---|---|
| Loops | 10-11 ms | 86-88 ms | 1.11-1.13 s |
| Blocks | 9-14 ms | 63 ms | 1.10-1.11 s |
| Recurses | 10-13 ms | 156-404 ms | 0.30-0.55 s |
| Allocates 1 MiB slices | 10-13 ms | 21-47 ms | 53-68 ms |
| Allocates 8 GiB at once | 15-17 ms | 15-17 ms | 22-24 ms |
| Allocates a list of 8-byte nodes | 10-11 ms | 84-98 ms | 3.1-4.2 s |
| Calls `os.Exit` | 9-15 ms | 9-14 ms | 9-16 ms |

With 40 looping tasks in one batch, all verdicts took 6.5 s on 8 isolated workers. Other batches
meanwhile had a median latency of 0.3 ms and a maximum of 12 ms.

The column "Rest of its batch" needs `Execute` to deliver results in parts. Its first version returned all
results together, so the rest of the batch waited for the verdict, and sixteen such batches stalled a deployment.

## The task or the machine

The node first read every "out of memory" of the Go runtime as `memory_limit`, because the worker's own `RLIMIT_AS` causes
that. So does an inherited limit or strict overcommit, and a leader with one aborted steps that were within the limit.

| Option | Assessment |
|---|---|
| Check the machine's free memory, cgroup and limits | It races with other processes, and each cause needs its own probe. |
| Let the worker report | No code runs after a fatal error, and suspended transactions keep executables of earlier releases. |
| `ru_maxrss` | A refused allocation never becomes resident. |
| Read the sizes in the runtime's message | Chosen. A task fails only if the refused block exceeds the limit, or with the heap twice the limit. |

Every other refusal of memory, threads or descriptors, and every signal from outside, is now a fault of the machine. If a Go
release rewords the sizes, steps are delayed instead of aborted, and `allocate-once` in the tests fails.

Reclassifying was not enough. A replica gave up leadership only if all batches of a deployment failed for 2 s, and the small
steps beside a large one kept succeeding. That also hid the out-of-memory killer. Five such ends of one task now raise the alarm
at once. A follower abstains from that replay, as it did with `memory_limit`, instead of retrying forever.

Two rules charged the machine's trouble as CPU time. A worker that stopped sending heartbeats was blamed for the CPU time of its
whole life, so one that was paused after 1 s of its permitted 4 s got `cpu_limit`. And system time counted, which includes the
page reclaim of a machine without free memory. The watchdog now reads user time only.

## What remains imprecise

Page faults and marking make small allocations so slow that they can reach the CPU limit before the memory
limit. A worker above an eighth of the memory limit therefore gets four times the CPU time. The list of
8-byte nodes still ended as `cpu_limit` in two runs of three. It aborts alone either way.

The node cannot tell the kernel's out-of-memory killer, or a program that signals itself, from an
operator's `kill`. After five such ends of one task, its batch gets an error and no failure code. If no machine of a
group can supply the limit, such a task passes leadership around until its transaction is cancelled or reaches its deadline.
