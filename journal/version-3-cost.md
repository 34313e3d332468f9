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
