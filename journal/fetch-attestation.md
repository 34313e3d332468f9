# Attesting a request before it is sent

## Problem

Only a transaction's last step was attested. A leader whose worker diverged could send a request that correct code would
not, such as another payout amount. The transaction aborted later, but the service had acted. The simulator had shown it
([cluster-simulator.md](cluster-simulator.md)). Confirmed state does not help: every replica applies the same wrong step.

## Options

These were compared by argument; only the last was built.

| Option | Replays per fetch | Objection |
|---|---|---|
| A logged verdict per request, as for a commit | 4 | A further log round, and the round trip to the farthest replica |
| The leader asks a follower after it has applied the entry | 1 | The replay starts only after the leader's Apply |
| Two followers replay when they apply the entry | 2 | Twice the cost, to hide a rare stall of 40 ms |
| The entry names one follower; the leader asks all after a timeout | 1 | A stalled follower delays the fetches of about 50 ms |

A hedge later shortened that stall ([faulty-follower-latency.md](faulty-follower-latency.md)).

## Decisions

- The follower hashes the endpoint and the body that its replay issues. The logged digest comes from the suspect worker,
  so the simulator's alteration changes the body and keeps the digest.
- An answer names a transaction and an operation, not an entry. A committed request never changes, so the same message
  serves lost answers, inherited fetches and migrated transactions, and nothing is added to the replicated state.
- Two matches release a request. The leader's own step is one. The state does not say who executed an inherited step, so
  it takes two replays, of which at most one is the executor's.
- An abort takes two dissents and no second match, so one faulty follower aborts nothing. The leader first waits for the
  other healthy replicas, since an exclusion needs three equal dissents. Only a replica's first answer counts.
- The record may have grown since the request, and a step that ends, is held or exceeds the size limit lists no
  operations. The follower then bisects the record's prefixes. A migration's replay task lists them, but drops the
  bodies beyond 64 KiB. A stored record length would be missing in fetches from format version 2.

## Limit

A nondeterministic program with few possible requests usually finds a second replica that repeats the leader's. Refusing
it would let one faulty follower abort every fetch.

## Measurements

`freight bench --groups 2 --rate 5000 --suspended 0 --duration 6s`, four alternating runs on 32 cores that other work shared:

| Commit | Proof to commit, p50 in ms | p99 in ms | CPU per contract in µs |
|---|---|---|---|
| 202c7d0, before | 34.7, 30.7, 33.6, 34.4 | 67, 49, 52, 52 | 1287, 1325, 1329, 1273 |
| 07eb309, after | 35.2, 34.9, 35.1, 33.1 | 54, 51, 61, 50 | 1341, 1286, 1292, 1311 |

The ranges overlap. One pair at 15,000 contracts/s showed only the other load (p99 4525 ms before, 561 ms after), so the
cost at the peak rate was not measured here.

Seeds 1 to 1500 pass; 17 of them commit 108 diverging requests. Seed 59 catches the planted `ignore-replayed-request`.
