# The feed's signatures and memory

## Problem

The feed shares the machine with the cluster. It kept each key and contract ID as text, which was estimated at 12 GB
for 60 million requests, and its hash tables doubled in one step. [socket-loops.md](socket-loops.md) covers its connections.

## Signatures

`fixedbase` multiplies the generator with a table and no doublings, and the replies of one round share an inversion.
The signatures equal those of `crypto/ed25519`. The time depends on the nonce, which only a mock can afford.
In a cluster's profile on a busy machine, signing went from 12.8 µs to 8.5-10.1 µs.

Windows of 11 bits need 23 additions instead of 32, but their 2.7 MiB miss the cache. The feed cost 33-34 µs at
100,000/s with either (three runs, idle machine), so the table has windows of 8 bits and 480 KiB.

## Memory

| | Bytes per request | Method |
|---|---|---|
| The answer, under 56 bits of the key's hash, in Go maps, which grow in small steps | 18 | `BenchmarkLedger`, 60 million keys |
| The log, in blocks of 256 KiB that zstd compresses off the loops | 42 | Random keys and UUIDs |

That is 3.6 GB for 60 million requests. Deriving the price from the key would need no map, but the feed must also know
whether a key has been answered, because only other keys get injected errors.

The player downloads the compressed blocks and selects its lines itself, so the feed encodes no JSON.

To keep the heap near that size, the feed collects at 25% growth. Alone, that was a mistake: while the heap was small, the garbage of TLS
handshakes caused continuous collections. A cold start at 30,000/s had a p99 of 583-676 ms, and 63-135 ms with `GOGC=1000`
(two runs each, shared machine). An untouched ballast of 1 GiB now leaves at least 256 MiB between collections.
