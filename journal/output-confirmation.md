# A leader's outputs wait for a peer's state hash

## Problem

Attestations certify a transaction in its home group, but a participant's answers were trusted as they came. A leader with a
damaged balance granted a reservation that its followers refused. The other group committed, and the sound followers then
panicked on that commit after every restart. Reads and outcomes were as exposed until the next comparison of hashes.

## Options

| Option | Objection |
|---|---|
| Checksums alone | They miss a wrong value that was stored with a right checksum, and decoded records in the cache. |
| Confirmations alone | The hashes are incremental, so a chunk or a balance that changes in place keeps its hash. |
| Two replicas send each chunk, and the receiver compares | It doubles the traffic between groups, and covers no read, outcome or fetch. Not built. |
| A majority confirms | Slower, and no safer if replicas are damaged independently. Not built. |
| **One peer confirms, and checksums** | Each output waits for one more exchange within the group. |

The chain over each entry's results is part of the replicated root. A confirmation therefore covers all earlier entries, a
lost one needs no repair, and a follower that has just loaded a snapshot can confirm. That needs format version 3.

Each part is needed. Of the 99 schedules of `TestDamagedReplicaMovesNoMoneyAndStopsNoOther`, 23 fail without the confirmation,
4 without the checksums of records, 2 without those of cached values, and 4 without the hash of the input in a step.

## A panic in Apply

A replica cannot tell damage from a bug, which would hit all five. It stops applying but keeps its vote, and is rebuilt only
once a majority has passed the entry. Otherwise it restarts from its disk after 3 s, which discards nothing. A wrong checksum
is certain to be local and only in memory, so it leads to that restart at once.

## What the simulator found in the first version

| Damage | Effect | Change |
|---|---|---|
| A balance, between two entries | A read was released under the earlier, confirmed hash. | The gate compares the data hash, and waits for the next entry. |
| A transaction's result | No hash covered the copy that the outcome used. | The outcome takes the result from the attested completion. |
| A transaction's input on the leader | Every replica accepted the wrong step. | A step names the hash of its input. |
| A follower's count of received chunks | Another group concluded that it had lost state, and stopped for good. | Two nodes must report that. |

The last two were found by reading, and then reproduced.

## Cost

`freight bench --rate 2000 --suspended 2000 --duration 5s`, two groups, three alternating runs on a shared 32-core machine with
a load average of 20 to 45. Times are from proof to commit.

| Build | p50, ms | p99, ms | CPU per contract, ms |
|---|---|---|---|
| Before | 33.7, 29.9, 35.1 | 47, 42, 63 | 2.70, 2.61, 2.30 |
| Confirmations | 44.6, 44.2, 43.4 | 60, 57, 62 | 2.73, 2.70, 2.30 |
| **Confirmations, commit index sent at once** | 33.0, 41.8, 27.3 | 78, 66, 37 | 2.94, 2.31, 2.37 |

A leader used to let the next entry carry the commit index of a small one. Four outputs lie between a proof and its commit,
and each then waited for part of a batch interval. The third row's remaining cost is within the noise. Six such rounds at
10,000/s gave no usable result: the p50 of the unchanged build alone ranged from 40 to 171 ms.

## A check is valid only at its moment

| Damage | Effect | Change |
|---|---|---|
| A cached balance, after a read had sampled it (seeds 706924, 714884) | The sample shared memory with the cache, and was verified only when taken. | The session keeps checksums, and verifies copies when it completes. |
| A recent history block | Wrong outcomes in the stream, `NOT_FOUND` for a commit, and a conflict for an identical retry. | Each block in memory has a checksum, which reads, indexing and the write verify. Blocks that outlive a job are copies. |
| The receipt counts of two nodes, the first long rebuilt | Their reports added up to "two nodes", and the other group stopped for good. | The two counts must be equal. |
| An input, copied into a replay that waited for a retry | The replay ran after a snapshot had replaced the damaged state. | Installing a snapshot drops the queued replays. |
| A leader's reserved totals | It requested the replay of a fetch where its followers had another kind of operation, and they ran the program. | A follower abstains unless the operation is a fetch. |

The last three appeared once each in about 12,000 schedules with damage about every 150 ms.

## The history's index

Only the leader looks IDs up, so no peer confirms a miss. In `TestBitFlipInMemoryHidesNoEntry`, one flipped bit hid an entry,
and a flush or merge then stored the damage under a valid checksum. Now each of these checks restarts the replica:

| Structure | Check |
|---|---|
| The table in memory | A chain's head has the sum of its entries' checksums. A look-up reads the head and those entries anyway. |
| A rehash, flush or merge | The sum over the output must equal the sum at the source. A filter is built only when its bucket is written. |
| A cached bucket | Each look-up verifies the checksum that the stored format already has. |
| A run's counts | They are compared with a copy. |

`BenchmarkContract` with 3 million contracts, medians of five alternating runs: the history's CPU time per contract went from
4.84 to 5.14 µs on a leader, and from 3.39 to 3.33 µs on a follower. The look-up's p99 at saturation went from 1.6 to 1.9 ms.
