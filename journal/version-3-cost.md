# What the fixes of format version 3 cost

The fixes add work to every contract: a peer's confirmation of each output, a second replay of the step that asks for the
quote, checksums on records and cached values, ownership checks, content digests and a payload header.

## All fixes together

The first release (`12928a9`) against `f94ff57`, alternating on one 32-core machine, with the workload that preceded the
standard profile: `freight bench --groups 4 --rate 30000 --suspended 300000 --duration 15s`. Every run passed its check.

| | p50, ms | p99, ms | CPU per contract, µs | Wait for the host, CPU s |
|---|---|---|---|---|
| First release | 49, 47, 46, 47 | 95, 72, 70, 73 | 514, 472, 465, 472 | 7, 4, 2, 3 |
| With the fixes | 55, 52, 53, 53 | 93, 80, 82, 85 | 557, 528, 532, 543 | 12, 1, 1, 6 |

The medians rise by 6 ms and by 66 µs, or 14%. The checksums of history blocks came later and are not included.

## Confirmations alone

`f94ff57` with `formatversion.Confirmations` set to 4, which disables the hash chain and the wait but keeps the checksums,
against the unchanged commit: `freight bench --groups 2 --rate 15000 --suspended 100000 --duration 12s`.

A first series of four pairs was useless: the host withheld 35 to 231 CPU seconds per run, and the p50 ranged from 59 to 710 ms.
The second, on another 32-core machine:

| | p50, ms | p99, ms | CPU per contract, µs | Steal time, CPU s |
|---|---|---|---|---|
| Without | 41.9, 42.0, 42.5, 43.2 | 61, 66, 66, 71 | 601, 594, 600, 617 | 3, 2, 5, 8 |
| With | 43.4, 45.2, 43.0, 44.1 | 73, 73, 71, 71 | 616, 631, 620, 637 | 1, 4, 5, 11 |

Confirmations cost about 1.5 ms at the median, 6 ms at the p99 and 25 µs, or 4%. The other fixes were not separated.
Confirmations also send the commit index at once, whose deferral had a gain on 48 groups; that is not yet measured again.
