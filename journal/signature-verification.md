# Verifying signed replies

## Problem

Each contract verifies one Ed25519 signature, with a budget of 14 µs (an earlier probe in the starting design).
Single, batch and offline verification must accept exactly the same signatures, and one bad signature must not
fail others.

## One definition of validity

`crypto/ed25519` uses the cofactorless equation, which a batch cannot reproduce for points with a small-order
component. Everything therefore goes through `signing.Verifier`: the cofactored equation, canonical encodings, and
no key of small order. The test builds all 64 combinations of small-order components in the key and in R, plus
non-canonical encodings, and compares curve25519-voi's single verification with batches of 2 and 200.

## Cost per signature

`BenchmarkVerify`, one core of a shared virtual machine, two runs. The standard library took 81-83 µs.

| Batch size | 1 | 2 | 8 | 32 | 128 |
|---|---|---|---|---|---|
| curve25519-voi `BatchVerifier` | 55-56 µs | 37 µs | 24 µs | 15-18 µs | 16 µs |
| **Merged key term** (single verification at size 1) | 36-37 µs | 34 µs | 18 µs | 11-14 µs | 10-11 µs |

The library's batch has one 253-bit term per signature for its key. An endpoint signs with one key at a time, so
these terms can be added into one, which leaves a 128-bit term per signature. That is 40 lines on the library's
curve arithmetic. I expected it to halve the cost; it saves a third.

A batch that fails is verified again one by one, so a bad signature costs its batch up to 128 single verifications,
about 5 ms. With several keys the batch uses the one that matched last. A service that alternates between keys gets
correct results at the single cost or more.

## When to batch

`BenchmarkFetch` at 30,000/s, GOMAXPROCS=8, three alternating runs. Unsigned requests cost 72-74 µs.

| Policy | CPU per fetch | p50 |
|---|---|---|
| No batches | 106-113 µs | 5.7-5.8 ms |
| Verify whatever has arrived, at once | 82-96 µs | 6.2-6.7 ms |
| **The same, but partial batches at least 1 ms apart** | 76-89 µs | 7.0-7.4 ms |

The interval saves 6-9 µs per fetch for 0.8 ms, and the budget for latency is 100 ms. A reply that finds the
verifier idle is not delayed. A full batch is verified by the goroutine that filled it, so verification spreads over
cores without a pool.

## Tables for the key, and batches without a timer

Both points of the equation are fixed, so commit 9c14c6d computed `[s]B - [k]A` from two precomputed tables and compared its
encoding with R. I expected 6 µs at any batch size. It took 15-17 µs in profiles, a quarter of it cache misses. In a cluster at
30,000/s on an idle machine, nodes and workers cost 276, 251 and 262 µs per contract with the tables, and 282, 252 and 249 µs with
the library's equation and the interval above. That does not justify curve arithmetic of our own, and e52cd25 removed it.

The interval is gone too. One collector verifies whatever arrived during its previous batch, and a full batch gets its own
goroutine, so that no [socket loop](socket-loops.md) waits. At 60,000/s on a very busy machine, `BenchmarkFetch` cost 66-68 µs
without the interval and 62-65 µs with it, while the unchanged feed moved by 2-3 µs in the same direction. The difference is within that noise.
