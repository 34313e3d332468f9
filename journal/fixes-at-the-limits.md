# Fixes at the limits: what they cost, and what they broke

Three independent tests, by models, reported 25 bugs on `94077829`. Four more tested the fixes, and reported about 30 further cases, many of which the fixes had caused. Each bug has its own entry.

## Cost

`freight bench --groups 2 --rate 30000 --duration 20s` on 32 cores, in three alternating runs. The host was contended.

| | CPU per contract, µs | p50, ms | p99, ms | Steal time, s | Attested by all |
|---|---|---|---|---|---|
| `6d1d6744` | 603, 599, 580 | 308, 143, 103 | 953, 401, 272 | 112, 87, 75 | 74.4, 93.5, 97.7% |
| `15fa1e3d` | 617, 591, 584 | 189, 157, 66 | 4,918, 1,769, 121 | 149, 115, 69 | 99.5, 99.6, 100% |

The nodes' CPU is unchanged within the noise. The player, which contains the Go client, took 45-46 µs per contract instead of 33-39. The benchmark's bytes per suspended contract were 178-258 instead of 103-136,
which is not traced; earlier builds of this release were not compared. Two of three tails were far worse, in the runs with the most steal time.

## The trade-off of the new limits

Before, messages and programs could fill all five disks or exhaust the memory, and the group then did nothing, not even `Terminate`. Now work waits at a limit. That created a new kind of bug: the transactions that fill
a limit can be the ones that need room to end, also after they have paid. Five such cases were fixed one by one, which shows that the rule is incomplete. [Priorities](priorities-at-the-reserve.md) later replaced those cases. The limits stay, because the group now keeps serving, and more disk or a termination ends the wait.

## Checks that changed

An independent review, by a model, read the changes up to `15fa1e3d`, and accepted them except for one loop that was then narrowed. These came later, and have no review:

- The upgrade's test resolves the held request of an earlier SDK, where it had accepted an abort. That follows [upgrade.md](../docs/upgrade.md#executables-of-earlier-sdks).
- The new tests of small disks got the package's timeout of 3 minutes instead of 50 s, and one a disk of 128 instead of 64 MiB.
- `TestContractsThatFillTheStateCanSendAndStartChildren` failed in a full run, after ten passes. Its 500 contracts needed 71 MB, but documents are refused from 67 MB, so it passed only if they all arrived before the next measurement.
  It now has 420, with a measured 60 MB, and asserts both bounds. The limit under test is 50 MB.

## The final code

Against `6d1d6744`, on a quieter host, `0c334c29` had 572-583 µs against 572-612, and a p99 of 2,514, 103 and 71 ms against 854, 704 and 96.
Against `94077829` it had 575-584 µs against 568-580, a p99 of 65, 90 and 78 ms against 107, 104 and 61, and 201-323 bytes per suspended contract against 111-283.
