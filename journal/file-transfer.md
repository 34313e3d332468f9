# Flow control for file transfers

## Problem

Snapshots and executables cross the same lossy message network as everything else. A transfer should
exceed 500 MB/s on loopback, and must fail after five seconds without progress, yet work on a slow link.

## Options

| Option | Assessment |
|---|---|
| The server pushes and keeps a session | Needs session timeouts and recovery after a restart. Not built. |
| The receiver pulls fixed 512 KiB chunks | One chunk takes 4 s at 1 Mbit/s, so two downloads would time out. Not built. |
| **The receiver pulls, and chunks are an eighth of an adaptive window** | Chosen. The server keeps nothing between requests. |

The window grows from 32 KiB to 8 MiB. It shrinks on a retransmission, or when replies take 200 ms
longer than the fastest. It includes data that is not yet written, so a slow disk bounds memory too.

## Measurements

`BenchmarkLoopback` copied 256 MiB over TCP at 602-667 MB/s including syncs, in three runs on a shared
machine. Writing alone, with the same sync interval, reached 635-1,461 MB/s there.

On simulated links without loss (`TestLinkUtilization`), including the start of the transfer:

| Link | One-way delay | Downloads | Share of the bandwidth |
|---|---|---|---|
| 128 kbit/s | 20 ms | 1 of 300 kB | 83% |
| 1 Mbit/s | 300 ms | 1 of 4 MiB | 88% |
| 1 Mbit/s | 1 ms | 4 of 1 MiB | 94% |
| 100 Mbit/s | 5 ms | 1 of 16 MiB | 97% |

Each loss counts as congestion, so heavy random loss keeps the window small. Downloads complete with
20% loss in each direction; their speed there was not measured. A failed download restarts from offset 0.
