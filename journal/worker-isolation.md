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
  only if it ran alone and the process used more CPU time than the limit.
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

## What remains imprecise

Page faults and marking make small allocations so slow that they can reach the CPU limit before the memory
limit. A worker above an eighth of the memory limit therefore gets four times the CPU time. The list of
8-byte nodes still ended as `cpu_limit` in two runs of three. It aborts alone either way.

The node cannot tell the kernel's out-of-memory killer, or a program that signals itself, from an
operator's `kill`. After five such ends of one task, its batch gets an error and no failure code.
