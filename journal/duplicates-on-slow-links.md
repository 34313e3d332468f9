# Duplicates still filled a link below 8 Mbit/s

This is the part that [the limit on retransmissions](stream-retransmissions.md) left open. An independent check with limited bandwidth, by a model, found it.

**Symptom.** After a stall of 3 s, most bytes on a link of 2 Mbit/s were duplicates, without end.

**Cause.** A timeout cannot distinguish a loss from a delay, and any fixed rate of repetitions exceeds some link.

**Fix.** After a timeout the sender names its last sent chunk, in a frame that follows the chunks on their connection. It repeats them only if the
receiver reports that it lacks one. The report names the transmission, so all reports about one loss cause one repetition.

On real processes, with 1.2 Mbit/s of map values on a link of 2 Mbit/s and a stall of 3 s, 399 of 400 transactions committed within the 40 s, the last in 0.15 s.
Before the fix 135 did, the last in 25 s. Each figure is from one run.

**Cost.** A loss of up to 16 KiB is repaired one round trip later. A leader of the previous release reports no gap, and still gets the limited repetitions.

**First attempt.** The same fix shared commit `56ce737d` with [the relays](failed-link-between-leaders.md), which caused an outage, and was undone with them.

**Test.** `TestStallOfASlowLinkCausesNoDuplicates`.

## Regression: frequent resets stopped the stream

Found by an independent check of the fix, by a model.

**Cause.** A retransmission left one round trip after the question. If the connection lasted only 2 to 3 round trips, the next reset lost it.

**Fix.** The transport counts the ended connections with each peer. When the count for the other leader rises, the sender repeats its chunks and its acknowledgment
at once, so they leave first on the next connection. A stall that ends no connection causes no duplicate. The sender does not see the resets on a relayed route,
so from a gap report until the next acknowledgment it also repeats up to 16 KiB after each timeout.

Longest time without a commit across the groups, on real processes. The first two columns are that check's, the last is one run each.

| Latency each way, time between resets | Without gap reports | With them | After this fix |
|---|---|---|---|
| 300 ms, 1.3 s | 3.0 s | 27.1 s | 3.2 s |
| 100 ms, 600 ms | 1.6 s | 23.2 s | 1.3 s |
| 100 ms, 500 ms | 1.6 s | 10.9 s | 1.0 s |
| 100 ms, 400 to 666 ms | 2.2 to 3.5 s | 6.1 to 14.6 s | 1.6 s |

The stall at 2 Mbit/s gave 397 of 400 commits, and 6.3 MB for 6.0 MB of values.

**Rejected, not built.** Repeating up to 16 KiB after every timeout stops working once the backlog is larger, and sends duplicates on a link that loses nothing.

**Cost.** A reset also repeats chunks that had arrived. At 2 Mbit/s with a reset every 6 s, the link carried 7.3 MB instead of 6.6.

**Open.** A backlog travels in frames of up to 1 MiB, and a connection that is too brief for one frame delivers nothing. At 2 Mbit/s with a reset every 2 s, commits stopped
for 24 to 29 s in all three versions. Smaller frames were not tried. See `TestKnownIssueResetsOfASlowLinkLoseEveryLargeFrame`.

**Tests.** `TestFrequentResetsDoNotStopAStreamWithABacklog`, `TestFlappingLinkDeliversARetransmission`, `TestBothNodesCountADisconnect`.
