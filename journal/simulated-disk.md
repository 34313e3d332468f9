# The simulated disk

## Problem

The simulator must reach the states that a real power loss leaves, also in the middle of a background
job, and stay single-threaded and fast.

## Decisions

These were made by reasoning, without building the alternatives.

- **Interrupting a job.** Goroutines that stop at each file operation would cost a context switch per
  operation, and a panic would unwind through code that is not written for it. Instead the disk counts
  operations. At the chosen one the machine fails, the rest of the job gets errors from a detached file
  system, and its completion is dropped. Marker writes count too, so a crash can fall between a sync
  and the marker.
- **Two copies of each file.** An undo log would halve the memory, but cannot easily express a failed
  sync, after which the cache and the medium differ with nothing pending. Each file has cached and
  durable contents, and a list of written sectors between them.
- **Survival rates are drawn per file**, from 0, 0.5, 0.9, 0.99 and 1. With a fixed rate of one half,
  a long write would almost never be wholly lost or lack exactly one sector.
- **Directory operations are undone independently**, except that those on one name keep their order.
  Without that rule, two renames could leave one directory under two names.
- **A full disk refuses overwrites too**, as a copy-on-write file system can. Otherwise pre-written log
  segments would hide the fault from most schedules.

## Checks and limits

Tests compare random operation sequences with the operating system's results, and compare the states
after a power loss with the exact expected set.

`BenchmarkWorld` (five nodes with messages, file replacements and power losses) took 0.83-0.88 µs per
event on a shared machine, including the processes' own work.

A job is atomic in virtual time, so the simulator does not interleave two jobs, or a job and the loop.
Code that they share needs tests under the race detector.
