# The times of a transaction's choices

## The problem

The timeline had times only for the start, the outcome and `Now`. For a contract that took 39 s, it could not say whether the proof came late or the feed failed. The [phases](phases-of-a-resumption.md) are a sample, and say nothing about one transaction.
[Inspection](inspection.md) had the rule to add no replicated state. This is an exception to it, and format 7 was open anyway.

## Options

| Option | Result |
|---|---|
| A field in each choice | It changes the record and its digests. The leader also executes ahead on a predicted choice, whose entry has no time yet, so every prediction would be void. |
| A table in the leader's memory | It is lost at a failover and does not reach the history, while a contract waits for days. |
| **A list beside the record, in the row and the audit** | Chosen. No worker receives it, and the transaction hash does not cover it. The state hash and the history's chain do. |

The list is keyed by operation, because a rejected message can leave the record again. A program that rejects messages forever would grow it without end, so it drops its older half at 10 KiB.

The repeated failures of a read-only request cost no log entry, which keeps an outage cheap. I kept that: the commands that are logged anyway carry the failures since the previous one.
The count is exact if one leader sees the reply. A timeout or a failover omits the failures since the last command.

## Cost

The limits were a few bytes per suspended contract and 1% of `Apply`.

- **Rows.** `BenchmarkSnapshot` has 336.8 bytes per suspended contract instead of 333.8. Its reservations are local and take no time. One that another group grants within a second has 4 bytes more, by the encoding.
- **`Apply`.** Six alternating runs of `BenchmarkApply` on three groups had medians of 30.3 µs before and 29.8 µs after, with a spread of 20%, so time cannot resolve 1% on this machine. I counted instructions with Cachegrind instead, as the difference between runs of 30,000 and 10,000 contracts.
  The engine's packages execute 67,900 per contract, without the runtime's share. The first version added about 900. Encoding in place, without a buffer on the stack, left about 680, or 1.0%.
- **History.** In one run of 25,000 contracts on each build, the pages of the audits grew from 4.67 to 5.04 times those of the tombstones. That is about 6% of the history, and I did not shrink it.

My first version kept a message in the state as a buffer for the generated encoder. The test that compares a state with its evicted twin refused that.
