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
