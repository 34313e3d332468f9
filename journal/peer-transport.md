# Transport between nodes

[wake-ups.md](wake-ups.md) has since removed the goroutine for each TLS write.

## Problem

With 48 groups a leader exchanges small messages with 47 other leaders and four followers, so the cost per
message dominates. The loop is one thread, so its time is scarcer than CPU in general. A link must also come back
quickly after a restart or a silent partition.

Figures are from a shared 32-core virtual machine, on loopback.

## Who writes

`Send` only queues, and `Flush` makes one write per peer. `BenchmarkFanOut` sends 300 bytes to each peer and waits
for the echoes from a second process. These are the sender's figures per round, with GOMAXPROCS=4, over three
alternating runs:

| Variant | CPU, 4 peers | In `Flush`, 4 peers | CPU, 47 peers | In `Flush`, 47 peers |
|---|---|---|---|---|
| Non-blocking write on the loop | 597-658 µs | 81-89 µs | 2,292-2,553 µs | 538-581 µs |
| A writer goroutine per peer | 678-720 µs | 12-16 µs | 2,544-2,686 µs | 63-72 µs |
| On the loop, with `RawSyscall` | 602-641 µs | 76-93 µs | 2,402-2,428 µs | 561-597 µs |
| On the loop, one connection per direction | 604-664 µs | 90-96 µs | 2,452-2,566 µs | 643-699 µs |

The round's median duration did not differ beyond the noise (about 0.38 ms and 1.2-1.3 ms).

I expected the direct write to win clearly, and built only that fast path first. It saves about 10% of CPU, but at
47 peers it takes more than half a millisecond from the loop. So `Flush` writes by itself for up to 8 peers and
64 KiB per peer, which covers a group, and leaves anything wider or larger, and TLS, to goroutines. The threshold
of 8 was later raised to 64 (scale-out.md). Bypassing the scheduler with `RawSyscall` gained nothing.

The first version of the benchmark ran the peers in the sender's process. Shared threads hid the cost of waking a
writer, and the two variants were indistinguishable.

## One connection for both directions

With a connection per direction, acknowledgments cannot travel with replies. Sharing one saved about 17% of the
time in `Flush` at 47 peers; the difference in total CPU was within the noise. It needs no tie-breaking: if both
nodes dial at once, both connections are read, and each node writes to the one it got last.

## Recovery

A socket filter drops every packet for the receiving node (`BenchmarkRecoveryAfterSilentPartition`, one or two
runs each). Time from healing until a message arrives:

| Partition | 0.7 s | 1.6 s | 2.4 s | 3.4 s | 7 s |
|---|---|---|---|---|---|
| TCP's retransmission backoff | 828 ms | 1,625 ms | 791 ms | 3,348 ms | 6,563 ms |
| **`TCP_USER_TIMEOUT` of 2 s, dial timeout of 1 s** | 824 ms | 636 ms | 886 ms | 939 ms | 502 ms |

The price is that a peer that reads nothing for 2 s loses its connection and the messages in it.

A restarted peer gets its first message after 35 ms at the median and 51 ms at worst in 68 restarts. A failed dial
drops only the messages that were queued before it began; later ones get an attempt of their own.

## Bounding received messages

The receive window belongs to the link, not the connection. Otherwise a stalled loop would get a fresh window
with each reconnect, every 2 s. A loop that stops drops callbacks without releasing their messages, so the node
calls `Reset` between replica instances.
