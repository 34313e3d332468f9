# The latency that one faulty follower adds

## Problem

At f94ff57, `p99-one-follower` was 102 ms with a paused follower and 140 ms with a slow one, against a limit of 100 ms.
Just before each fault the p50 was 53-57 ms and the p99 73-84 ms. The record and the simulator showed three causes:

1. The slow follower runs for 20 ms of every 100 ms, and statuses are sent every 200 ms. All five samples of its round
   trip can therefore include a pause. It passed for a distant replica, and for 1.5 s commits waited through each pause.
2. When it did time out, one timely attestation made it awaited again, just before its next pause.
3. A paused follower that had been selected to attest fetches delayed them by 50-60 ms. Confirmed outputs add nothing,
   since any peer confirms them.

## Decisions

- A round trip may grow only to the majority's plus the replica's least lag of the last 0.5-1 s. Distance delays every
  attestation, and a stall only some. A minimum over more statuses would skip a replica for longer after its route changes.
- A timeout starts a backoff of 200 ms, which doubles on repetition. A fixed 2 s would skip a healthy replica for 2 s
  after a single stall.
- Up to 10 ms since the previous tick count towards a timeout, which shortens the one wait from 60-70 ms to 50-60 ms.
- The hedge: after 10 ms a fetch asks a second follower, but only if the first has attested nothing for 10 ms. A shorter
  timeout alone would multiply the replays whenever the followers are busy.
- `attestation_wait` stays 50 ms, because a shorter one skips healthy replicas under load sooner. The commits in progress
  at the start of a fault still wait that long.

The rejected options were compared by argument only.

## Measurements

`TestFaultyFollowerDelaysFewTransactions`, seed 0, p99 in ms. It is 48 ms without a fault.

| Change | Dead or paused | Slow, at five phases |
|---|---|---|
| None | 103 | 114-133 |
| The hedge alone | 83 | 103-113 |
| The three changes to the commit's wait alone | 105 | 82-93 |
| All | 73 | 63-73 |

Real nodes ran alternately on 32 cores that other work saturated. The p99 just before the faults was up to 128 ms, and
every run of both versions missed the limit in at least one scenario. A run on an idle machine is missing.

| | Before | After |
|---|---|---|
| `crash-follower`, p99 in ms | 128, 101, 151 | 114, 98, 122, 91, 105 |
| `pause-follower` | 120, 79, 81 | 128, 110, 98, 106, 130 |
| `slow-follower` | 143, 137, 122 | 105, 94, 96, 101, 105 |
| `freight bench --groups 2 --rate 5000 --suspended 0 --duration 8s`, attested by all in % | 100, 100, 100 | 100, 99.49, 100 |
| Its CPU per contract in µs | 1487, 1424, 1505 | 1686, 1273, 1449 |
| Its p99 in ms, and CPU steal time in s | 108 (23), 162 (23), 89 (11) | 179 (46), 301 (35), 157 (13) |
