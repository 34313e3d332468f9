# How log segments get their disk blocks

## Problem

Every commit waits for several `fdatasync` calls, and a sync that allocates blocks also has to write
metadata. The starting design therefore asks for pre-written segments. But the log has no background
thread to write them, and hundreds of idle nodes on one machine should not hold 64 MiB each.

## Measurements

One `pwrite` and one `fdatasync` per operation, 600 operations (250 at 256 KiB), three alternating
runs, on a shared 32-core virtual machine. Its ext4 showed no journal; with one, allocation probably
costs more. Cells are the range of mean latency / process CPU, in µs.

| Method | 512 B | 16 KiB | 64 KiB | 256 KiB |
|---|---|---|---|---|
| Append | 257-302 / 169-217 | 398-424 / 231-251 | 425-511 / 245-302 | 559-887 / 382-440 |
| `fallocate` first | 162-211 / 117-143 | 357-437 / 224-256 | 420-533 / 264-303 | 578-873 / 337-439 |
| Overwrite (recycled) | 153-169 / 82-107 | 168-173 / 97-104 | 239-325 / 162-187 | 266-338 / 163-225 |
| Up to 512 KiB of zeros after a record that extends the file | 142-189 / 86-116 | 197-229 / 112-156 | 288-590 / 183-276 | 530-939 / 334-485 |

- `fallocate` helps only while a record stays inside a block that is already written. From 16 KiB it
  is no better than appending.
- Writing a whole 64 MiB segment ahead took 44, 61 and 354 ms. On the append path, that is a stall.
- Writing zeros with the record comes close to overwriting for small records, and gains nothing at
  256 KiB. It costs tail latency: p99 at 16 KiB was 1.2 ms, against 0.6-0.8 ms for appending and
  0.3 ms for overwriting.
- If a recycled file has left the page cache, a write that ends inside a page waits for a read of that
  page. Records of 16.5 KiB took 327-335 µs, and 234-243 µs when padded to the page boundary.

## Decision

Compaction keeps up to eight files for recycling. A segment without a recycled file starts empty, and
a record of up to 64 KiB that extends it carries zeros in the same write: as many as the file already
has bytes, up to 512 KiB. Larger records are appended. A log with one entry takes 4 KiB.

If one compaction frees more than eight segments, the rest are deleted, and that share of later writes
pays the appending cost. The limit trades this against 512 MiB of idle space per node.

`BenchmarkAppend`, which includes rotations and starts without spare files, measured 230-363 µs at
200 B, 258-344 µs at 16 KiB and 287-440 MB/s at 256 KiB. The slowest single append took 8.6 ms.
`BenchmarkOpen` verified 2.4-2.7 GB/s from the page cache.

## Large files on the same disk

While 1 GiB was written to another file, a 16 KiB overwrite was synced every millisecond (three runs):

| Sync interval of the large file | Its MB/s | Log p99, ms | Log maximum, ms |
|---|---|---|---|
| Only at the end | 850-2,079 | 0.8-31 | 31-211 |
| 16 MiB | 596-1,518 | 5.6-5.9 | 6.0-7.6 |
| 4 MiB | 635-1,461 | 1.7-2.6 | 2.1-2.8 |
| 1 MiB | 200-1,059 | 0.8-1.3 | 0.9-9.6 |

`disk.Writer` uses 4 MiB: it keeps the log's delay under 3 ms with a quarter of the syncs of 1 MiB.
