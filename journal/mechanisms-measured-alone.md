# Three optimizations, each measured alone

## Problem

A review proposed to delete `numbermap`, the counter cache and the codec for flat structs, about 530 lines. Their entries
([apply-cost.md](apply-cost.md), [step-function.md](step-function.md)) had three or four runs with overlapping ranges, or did not
separate the parts.

## Method

Each variant was a test executable with one part replaced: `numbermap` by a Go map, the counter cache by a prefetched look-up and
write of its table, and the flat codec by the libraries. The variants alternated on 18 cores of a 32-core virtual machine at a load
of 25 to 70, which has no instruction counter. `benchstat` gave the medians and p-values.

For `Apply` I replayed a log like that of `BenchmarkApply`: format version 3, 300,000 suspended and 100,000 measured contracts, with a
Go map as the data store. The figure is the thread's CPU time, and all variants ended with the same state hash. The benchmark's single
shipper and carrier favor the counter cache, so a second log draws from 900,000 shippers and 100,000 carriers, with a probability
inversely proportional to the rank. The codec ran in `BenchmarkInProcess/contract`.

## Results

Times are µs per contract: the median and the range.

| Part | Load | Runs of each | With it | Without it | Change | p |
|---|---|---|---|---|---|---|
| `numbermap` | One shipper | 30 | 13.4 (9.4-15.5) | 14.9 (11.6-17.5) | +12% | < 0.001 |
| | Skewed | 48 | 19.0 (13.8-22.7) | 20.9 (14.8-25.8) | +10% | 0.006 |
| Counter cache | One shipper | 30 | 13.4 (9.4-15.5) | 14.6 (10.2-17.8) | +10% | 0.001 |
| | Skewed | 48 | 19.0 (13.8-22.7) | 20.1 (12.8-23.7) | +6% | 0.012 |
| Flat codec | All tasks of a contract | 30 | 43.6 (27-119) | 53.6 (35-237) | +23% | 0.007 |

Without the flat codec a contract also makes 158 allocations instead of 138.

**All three stay.** Every pair of ranges overlaps, which is why a few runs showed nothing. The first two each save 1 to 2 µs on the
loop that limits a group. The counter cache has the weakest case: measure it again when the table behind it changes. I did not measure
the leader's use of `numbermap`, or a cluster.

My first series on the skewed log took 300 µs per contract. The tests' `mapData.GetHash` visits every account, and version 3 calls it for
each entry. The skewed rows use a constant data hash instead.

## History backfill keeps its own protocol

The review also proposed to copy history through package `transfer`. I compared the two on paper, and it would add code:

- Nodes of the first release request and serve blocks on the history channel. A mixed group needs both halves of that protocol, so
  nothing could be deleted.
- `transfer` copies whole files that do not change. A gap is a range of blocks in key-value databases, whose files differ
  between replicas and change with each compaction. Serving it would need temporary files, and messages to create and delete them.
- Backfill verifies each block against the hash chain before it stores it, and switches peers after any list. That code would remain.
  Only the fragments, the timeout and the rate limit would go.

## Format version 1 is deleted

No release creates it. One trace remains. A state that has applied no entry has no version yet, and the first release writes 1 into the
header of its dump. `Load` therefore accepts that header if the log time is zero, and refuses it otherwise.
