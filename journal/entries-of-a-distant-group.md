# Packets and entries of a distant group

## Problem

On [48 groups](time-at-full-size.md) a leader sent 40,000 TCP segments per second for 625 contracts, and spent twice as much CPU on that as on computing. On 12 groups, a `batch_interval` of 0.5, 2 and 4 ms
gave 58,000, 34,000 and 23,000 segments, and the same median latency. So an entry costs 32 segments, and their queues cost as much time as a shorter wait saves.

For each follower, an entry is an append, an acknowledgment, a hash, mostly an attestation, and sometimes a commit notice. Linux answers every second small segment of one direction with a bare ACK,
and the tunnels double all of it. The other 15,000 segments belong to chunks, of which a contract has eight messages, to clients and to the feed.

## What each change gained

The count is that of a simulated leader at 5,000 starts/s with one seed; other seeds differed by up to a quarter, so it became no test. The latencies are three alternating runs on 12 groups at 7,500/s. Only those of one row are comparable.

| Change | Messages per second | p50 / p99 before, ms | After |
|---|---|---|---|
| None | 8,939 | | |
| [Stored hashes](stored-hashes.md) | 8,003 | 49/117, 51/95, 55/98 | 42/132, 46/83, 43/96 |
| Only an entry's own attester gets its commit notice. Chunks bypass the state stage. | 6,975 | 42/132, 46/83, 43/96 | 45/88, 46/88, 44/111 |
| **An entry leaves when the previous one is applied, 2 to 4 ms after it** | 5,615 | 60/178, 56/135, 52/112 | 45/78, 48/105, 55/121 |

The second row gained nothing measurable, and attestations came 0.9 ms later, which the prepare hides. Its runs also had the held attestations below.
The third cut the entries from 620 to 320-370 per second, and a leader's segments from 32,000-34,000 to 27,000-30,000. A fixed interval of 4 ms had 52/130, 58/117 and 50/101 ms in that series.
It applies only from a round trip of 1.5 ms. Every figure here includes the stored hashes, which were [removed afterwards](stored-hashes.md#removal).

On one machine at 30,000/s with 600,000 suspended, the first two changes used 550-574 µs per contract, against 542-560 µs before. Steal time of 3-114 s decided the latency of those three alternating runs.

## Not kept or not built

| Idea | Result |
|---|---|
| The next entry leaves at the commit, not at `Apply` | 6,788 messages. The confirmation just missed each entry, and often got one of its own. |
| An attestation waits for the hash that is being stored, and shares its frame | Followers sent a tenth fewer segments, together with the notices. An independent review, by a model, found that one slow disk would then delay every commit. |
| The acknowledgment shares the hash's packet | Not built. By estimate it saves an eighth of a leader's packets, and delays each of four commits by 0.4 ms. |
| Chunks with only a `COMMIT` wait for another one | Not built. They are a quarter of the messages, but reads and reservations wait for them. |
| Followers also acknowledge to the attester of a fetch | Not built. It saves half a round trip for three more packets per entry. |

## What stands in the way

A contract still passes four entries in series, each with a wait, a round trip and an fsync. With the fetch's attestation and the two chunks, that is six round trips.
On 12 groups an entry takes 5-6 ms, and the prepare 16-21 ms with the decision's entry, because it waits for the slower of two groups. Each way to remove one of those entries trades a promise:

| Way | Promise |
|---|---|
| The request leaves before the proof's entry has committed | 4: two replicas issue it from the committed record. |
| The prepare leaves beside the reply's entry | 6: an execution on an uncommitted choice would block reads. |
| A reservation counts as a prepare | 2 and 5: a read would depend on the home of every suspended transaction. The carrier's key is also unknown before the last step. |
| A participant prepares in memory, under its lease | 5: a new leader would need a barrier with every group before it serves reads. |
| The last `PREPARED` is the commit, without an entry at home | 5: the home could no longer decide a deadline alone. |
