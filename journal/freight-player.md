# Playing a long trace

## Problem

A trace can have 20 million lines. A malformed line should be refused before a cluster starts, the player must
find the record for each outcome at 100,000 per second, and it shares its cores with the cluster that it measures.
All figures below come from a shared 32-core machine with a load average of 12 to 60, so they are upper bounds.

## Two passes

| Option | Assessment |
|---|---|
| One pass, with a table that grows while it plays | Finds a bad line minutes into a run. The table needs a lock on the outcome path, and rehashes under load. Not built. |
| Load every event, then play from memory | Keeps every proof and all text. Not built. |
| **Index first, then stream again** | The index is immutable, so look-ups take no lock, and the checker uses the same one. |

Indexing 18.9 million lines with 11 million contracts took 14.8 s and left 103 bytes per contract on the heap, in pages
without pointers. A proof only lowers its contract's trigger time. `bench` runs its generator twice instead of reading a file.

Lines are decoded by the JSON v2 library with struct tags, in chunks on up to 16 goroutines. That is 3.5 µs per contract line, and
was 40% of the player's CPU in a profile. A hand-written parser is the next step if the player's cost matters; the library was
kept because it refuses duplicate fields and invalid UTF-8.

On a real cluster the player used 104 µs per contract at 4,900 per second and 57 µs at 9,700: about half a core whatever
the rate, plus about 8 µs per contract. Against an in-memory stand-in for the cluster, on a saturated machine, it used about 19 µs
per contract sent at 55,000 per second. The goal of 15 µs at 100,000 per second has not been measured.

## What failed

Reads first shared one pool of 4,096 attempts, each with its own timeout. When the stand-in fell behind, it ended at its limit
of 8,192 requests and never answered again, not even the final queries. Timed-out reads were the likely cause; the
run was not repeated. Retries now have their own pool of 128, and first attempts 1,024.

The steady phase was first the middle 90% of the ready times. In a 3 s trace that included a tail in which only proofs were
sent, and reported 779 contracts per second offered instead of 1,000. It now ends with the last start.

## Order

Sending everything concurrently loses a cancel that overtakes its start, and lets a repeated ID win with the wrong terms. Holding
every event behind its contract's acknowledgment would close the loop. Only contracts that the index marks as repeated or
cancelled get a queue, so the common path has no lock.

## One load, many trials

Loading 3 million contracts for each rate of a search would take longer than the trials. Each trial therefore inherits the state
of the previous one; see [standard-profile](standard-profile.md). At first a trial had its own accounts, which lacked the load's reservations.

## GOMAXPROCS of a local cluster

I expected idle threads to be a large cost. `freight bench --groups 2 --rate 15000` with one GOMAXPROCS for all
processes, three alternating rounds at a load average of 26-32, in µs per contract:

| GOMAXPROCS | 2 | 4 | 8 (the nodes' default here) | 16 |
|---|---|---|---|---|
| Nodes and workers | 600, 600, 606 | 607, 608, 546 | 608, 617, 557 | 616, 623, 523 |
| Player | 38, 38, 40 | 44, 44, 37 | 44, 45, 38 | 44, 45, 36 |

The nodes differ by 4% within the two quiet rounds, so the default stays, and a leader keeps its cores. On an idle machine, where
threads spin more, this has not been measured.

The player used 105 µs per contract at 5,000 per second in one run. With 44 µs at 15,000, that is 0.46 cores plus 13 µs per contract,
or about 18 µs at 100,000 per second by extrapolation. The generator and the sender take 5 µs of it; most of the rest
is the client's HTTP exchanges and their wake-ups.
