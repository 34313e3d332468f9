# One Apply, and state as logical rows

## Problem

The node carried three formats: a frozen second engine, the repair of lost map values, and version checks in 48 engine files. Each new rule for cancellation,
waits or restores would have needed its predecessor beside it.

## Decision

The node implements one format. An earlier release settles its state and exports logical rows, and a pure function imports them. Deleting the old formats
removed about 7,700 source lines, 7,000 test lines and 20,600 generated lines. A script folded each version check to its value under format 4.

| Option | Result |
|---|---|
| Keep the version checks | Every replaced mechanism stays for the sake of old logs. |
| Convert the snapshot's containers | The importer would depend on cell layouts, and on flags inside timestamps and amounts. |
| Export chunks and prepares in flight | It would need the old messages between groups, which the new wait rules replace. |
| Export a settled state (chosen) | Rows hold only records. Counts, indexes, timers and locks are derived, and `CheckInvariants` verifies them. |

Only the last was built. Work that can be repeated is not settled: an expired wait, a recipient query and a pending cancellation begin again from a timer.
An import must not decide a cancellation itself, because it writes no history.

## Quarantine

The owner of a quarantined key returns each request, and the home repeats it once a second. Queueing the request at the owner would have added a state to
every kind of waiter, to the lock's release times and to the deadlock probes. Waiters therefore lose their order, which matters little at an operator's pace.

A counter's correction is its amount at the import. A present amount would have raced with credits, which need no read and continue. A quarantined transaction
outlasts its deadline, because an abort could refund an escrow whose payment it has already sent.

## Measurements

`BenchmarkImportState` imports 3 million suspended transactions and stores the snapshot. Six alternating pairs ran at load averages of 55 to 132 on 32 cores:
13.4 to 17.2 s with one goroutine, and 13.9 to 16.7 s with a second one for decoding. Decoding was a quarter of the first profile, but no gain was
measurable without a free core. An idle machine has not been measured.

## Failures and wrong guesses

- A goroutine in the reader of export files failed the determinism lint, because the replica imported that package. Callers now pass the batches.
- The comparison on random states found a field that was exported but not imported. Comparing two exports would have missed a field that the exporter
  omits, so the test compares the records themselves, and another test lists every field without a row.
- That test also found that the invariant check advanced the cursors of a scanning waiter.
- Rows of earlier formats lack the cluster ID. An abort in the first entry would have listed wrong idempotency keys, so the import supplies it.
- The deletion also removed an exemption for counters that a worker without the SDK had made negative under format 2. Their first use would have failed an
  assertion on every replica, so the import raises and quarantines them.
