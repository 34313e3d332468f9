# The default TTL

## Problem

A transaction with a deadline of 30 days could lose its proof: the message expired after the default 7 days while the
program was still in an earlier wait. Nobody had chosen that limit.

## Options

| Option | Assessment |
|---|---|
| No default expiry | Surplus proofs and arrivals grow without bound. |
| Keep a message while any transaction that was open at its arrival is open | Exact, but one transaction that lasts a year keeps every surplus message of that year. |
| Extend the TTL at acceptance to the deadline of the transaction with that ID | Misses a proof that precedes its contract, and keys with several parts. |
| At expiry, ask whether a key part is the ID of an open transaction | Chosen. It costs nothing until a message expires, and then one exchange per key part. |

The engine cannot know which keys a program will wait on, so a key without a transaction ID needed [a further rule](default-ttl-of-other-keys.md).
