# Compressing entries and snapshots

## Problem

Five replicas on one disk write each entry five times, and each wrote 1.1 GB per snapshot of 3 million contracts ([catch-up.md](catch-up.md)).

## Codecs

400 entries of 45 kB on average from the standard profile, and a dump of the previous state layout in blocks of 256 KiB. One core of a busy machine, three runs.

| Codec | Entries: size | Compress, MB/s | Decompress, MB/s | Dump: size | Compress, MB/s | Decompress, MB/s |
|---|---|---|---|---|---|---|
| **S2** | 60% | 652-817 | 1,994-2,298 | 55% | 864-936 | 2,187-2,463 |
| MinLZ, fastest | 58% | 686-917 | 2,390-2,918 | 53% | 736-857 | 2,332-2,581 |
| Zstandard, fastest | 48% | 163-186 | 920-1,071 | 37% | 157-191 | 771-936 |

MinLZ is slightly better, but Pebble brings in an untagged version of it, and an encoder's bug would damage a committed entry on all replicas. Zstandard takes four times as long, on the path of each commit.

## Decision

The leader's log stage compresses a proposal once, and Raft carries that form. Every replica decompresses on its log stage, the leader too, so all apply the same bytes.
In one profile at 30,000/s that cost 1.5 µs per contract to compress, and 2.9 µs for all five to decompress. The saving in sockets and disks was not measured alone.

A compressed entry starts with a zero byte, which no protobuf message does. The previous release would take it for damage and discard its data, so the log's manifest gets
version 2 before the first such entry. Until then the previous release can still open the directory. For the same reason a dump's header is not compressed.

## Snapshots and the log's syncs

With the new layout and S2, a snapshot of 3 million contracts has 0.41 GB. `disk.Writer` now syncs after 1 MiB instead of 4. Beside five writers of 40 MB/s, that lowered the p99 of a log sync from
8.2-9.7 to 3.8-6.1 ms (three alternating runs).

One group on 16 cores then loaded 3 million contracts and ran 20,000/s for 40 s, with a third of the default interval, which gives the snapshot frequency of 60,000/s. During 24 snapshots, no sync of a
separate probe took more than 40 ms, and the p99 of each five seconds was 46-68 ms (one run, 4 s of steal time). An earlier run with 111 s of steal time had 27 of the leader's 13,202 log syncs above 100 ms; I did not find their cause.

The interval, the pacing and the stepwise deletion therefore stay. The interval and the pacing now count compressed bytes.
A follower that was restarted behind 3 million contracts at 20,000/s caught up in 17.7 s (one run, default interval).

`O_DIRECT` with `O_DSYNC` for the log saved 0-80 µs of CPU and 0.07-0.4 ms per overwriting sync in a probe on a busy disk. It needs a second path for file systems without it and for 4 KiB sectors, and was not built.
