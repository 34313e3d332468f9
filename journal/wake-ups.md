# Wake-ups, page faults and the collector

## Problem

An earlier probe found a fixed cost of 11 ms of CPU and about 185 context switches per entry and group, half of the time in waking and parking threads.

## Each change alone

`freight bench --groups 1 --rate 1000 --duration 3s` on 32 cores, where nearly all cost is fixed. Three alternating runs, steal time at most 0.02 s. The p50 was 17.3-19.9 ms in all.

| Variant | CPU per contract, µs | Gain between the medians |
|---|---|---|
| **All changes** | 2,149, 2,125, 2,235 | |
| Without timer slack on `sysmon` | 2,872, 2,757, 2,702 | 22% |
| Without running an idle stage on the posting thread ([log-stage.md](log-stage.md)) | 2,601, 2,267, 2,211 | 5% |
| **All changes, with TLS and tokens** | 2,246, 2,135, 2,241 | |
| The same with a goroutine for each TLS write, as before | 2,956, 2,382, 2,395 | 6% |
| Not kept: 1 ns of slack on the other threads | 2,110, 2,135, 2,179 | none |
| Not kept: 4 Ps per node instead of 16 | 2,117, 1,977, 2,096 | 2% |

At the 336 entries/s of a separate run, that is 6.4 ms and about 95 context switches per entry. The aim was 3 ms. Of the switches, 37 are threads parking, 22 `epoll_wait`, 13 `fdatasync`, 10 workers and 7 `sysmon`.
An entry takes about 20 messages, and each usually wakes two threads, because the one that leaves `epoll_wait` wakes a successor. The largest single item in the profile is waking a thread on another virtual CPU.
Only fewer entries or fewer messages would lower this much further.

## Timer slack without root

Another thread's slack needs `CAP_SYS_NICE`, and `sysmon` starts before any of the program's code.

| Option | Why not |
|---|---|
| `prctl`, then `exec` again | Every thread inherits the slack, so all Go timers and the scheduler's 3 µs sleeps become 5 ms late. No goroutine can be made to visit each thread to undo it. |
| `syscall.AllThreadsSyscall` | The same, and it fails with cgo. |
| **A queued real-time signal whose handler calls `prctl`** | It needs five instructions of assembly, and exists only for linux/amd64. |

Threads that `sysmon` starts inherit its slack, so the node resets new threads once per second. A blocked system call now keeps its P for up to 10 ms, so the node does this only with at least four Ps.
Workers have one P and a watchdog that needs preemption. Their `sysmon` was under 1% of the profile, and keeps the default.

## First touches of the heap

In a profile of a 6 s run, page faults were about 60 µs per contract, mostly on the loops, while the heap grew to its working size. A background goroutine now maps the pages that the next two seconds will
need. The faults on the loops left the profile; their CPU time is only moved.

| Alternating pairs on 16 cores of a shared machine | p99 without, ms | p99 with, ms | Steal time per run |
|---|---|---|---|
| 10,000/s for 6 s | 113, 108 | 92, 100 | 26-30 s |
| 20,000/s for 4 s | 115, 119, 64 | 43, 74, 68 | 0-0.5 s |

A comparison at 45,000/s gave nothing: the group was overloaded, and half of the runs had 100-230 s of steal time.

## Not kept

- **More headroom for the collector.** A limit of 1.3 GiB instead of 384 MiB took the leader from 1.28 to 0.54 collections/s at 30,000/s, and from 41-52 to 27-29 ms of marking per second (two runs each).
  That is 0.6 µs per contract for up to 0.9 GB, and the p99 did not show it.
- **A locked thread for the state and the scheduling stage,** to keep their caches: 316-350 µs per contract against 319-385 µs at 20,000/s, three runs each.
