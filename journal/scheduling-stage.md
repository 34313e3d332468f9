# The leader's scheduling on its own stage

## Problem

The leader's loop ran `Apply` and everything else: admission, steps, fetches, decisions, SHA-256 and the encoding of entries. An earlier probe put that
rest at 12-15 µs per contract, so no `Apply` could bring one group to 60,000/s. Each result of a worker or an endpoint also waited for the `Apply` in progress.

## Design

The scheduler sees the state as it was after some applied entry. It gets one batch per entry, and the answers to its queries in the same FIFO. To it, an entry
that the state stage has already applied is merely still in flight, which the old code had to tolerate anyway. So the safety arguments did not change, with two exceptions:

- **An abort could be visible before its fetch is revoked**, because look-ups are answered on the state stage. The state stage therefore gets confirmations only through
  the scheduler. `TestOutcomeIsWithheldUntilTheSchedulingStageHasItsEntry` covers it.
- **A start no longer knows at once whether its ID is open.** It takes the ID in admission first and then asks. The state stage reads the open transactions and takes the
  history's view in one event. The first step of a duplicate is now executed and discarded.

| Option | Decision |
|---|---|
| A mirror of all transactions in flight on the scheduling stage | Rejected: `Apply` would have to report every change. A step needs its copy only until its task is encoded, and a fetch carries its own. A stale copy gives a void step. |
| Writes enter through the state stage, and arrive with their look-ups | Rejected: it saves one handoff, but overload would reach the bottleneck before it is refused, and waiting writes need the query anyway. |
| Followers' replays on the scheduling stage | Rejected without a prototype: they cost about 2 µs on the state stage, copying for them about 1 µs, and each entry would need another handoff. |
| Migrations on the scheduling stage | Rejected: they are scans and comparisons of the state, and only their commands cross. |
| Locking the state stage to one thread, for its cache | Tried: `Apply` took 17.2 and 17.4 µs per contract with it, and 17.0 µs without. |

One call copies at most 4 MiB of inputs and records. Further transactions cross as numbers, and are copied when the workers have capacity.

## What each change gained

Local figures are from 16 cores of a machine whose other 16 were busy. Those in µs are per contract, from one `perf` profile each.

**The split.** The parent of 439a474 against 6a6a6b1, on the old engine: one group at 15,000/s, 50,000 suspended, three alternating local runs of 4 s, with 0.2-0.6 s of
steal time each. Those commits also have the changes to audits and confirmations below, and connect the loading of values, so the split was not measured entirely alone.

| | Before | After |
|---|---|---|
| p50 from proof to commit | 107, 142, 76 ms | 51, 51, 47 ms |
| p99 | 306, 343, 231 ms | 125, 123, 66 ms |
| CPU per contract | 478, 484, 472 µs | 459, 464, 442 µs |

**Full audits.** A start that conflicts with an open transaction asked for a full audit, so that a damaged input could not cause a final answer. The standard profile
has such a start in nearly every entry, so nearly every entry wrote back the whole record cache: 31 µs on five replicas in the profile of 4b9c84e. Pacing those audits would have delayed the whole
request of each conflict. An entry now lists the IDs to audit, and full audits are back at one per 5 s.

**Go maps.** The four maps of runs, IDs, jobs and held fetches took about 5 µs of the scheduling stage's 22 µs. They keep the size of the largest backlog, and a look-up
is three dependent loads, all cache misses. With `flatmap` no map operation exceeds 0.3 µs, and the stage takes 16 µs. The first profile had 32 s of steal time and the second
0.4 s, so only about 3 µs of that difference belong to the maps.

**Fetches and confirmations.** A fetch waited for the confirmation of the latest applied entry. It now waits for that of its own entry, which its attester sends before the attestation.
The mean wait is 0.1-0.4 ms; the earlier one was not measured.

## Where the time is now

One group at 25,000/s, locally, 0.4 s of steal time, before the engine prefetched for the copies and the selects:

| Stage | Part | µs |
|---|---|---|
| State | `Apply` | 18.0 |
| | Decoding | 1.1 |
| | Copies and statistics | 2.9 |
| | Open IDs and predicted matches | 2.3 |
| | Predicted selects | 1.1 |
| Scheduling | Sending fetches and handling replies, of which 2.9 are in the fetch client and its metrics | 5.7 |
| | Applied entries, of which 0.7 are SHA-256 | 3.6 |
| | Worker exchanges | 2.3 |
| | Admission and predicted steps | 2.1 |
| | Encoding entries | 1.5 |
| | Attestations | 1.0 |
| A follower's state stage | Besides `Apply` and decoding | 3.7 |

The budget of 11 µs per stage is missed on both. The state stage is the limit of a group.
