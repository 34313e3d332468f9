# Inspection without replicated state

## Problem

An operator has to learn why a transaction is stuck, find transactions among millions, and export all balances at one
timestamp. The state is built for the hot path: the home group knows only the kind and digest of a pending operation, a lock
knows only how many hold it, open transactions have no index by ID or age, and a read session keeps one sample per named key.
New indexes would cost every contract, so the rule was to add no replicated state and nothing to `Apply`.

All times below were measured on 16 cores that other builds and tests kept busy (load average about 30), so differences
below a factor of two are mostly noise.

## Describe

- **The requests of pending operations** are stored by the participants, so the coordinator asks each one. If one is down, or
  has not received the request, the home leader replays the record, which returns every pending request. Replaying always would
  be simpler, but would run user code for each call and could not show unmatched messages.
- **Lock holders** are found by a sliced scan of all participations, only when the transaction waits for a lock. It looks for the
  address in the encoded bytes before it decodes, and ends once it has as many holders as the lock counts. With 300,000 open
  contracts the command took 0.10 to 0.13 s instead of 0.02 s. An index of holders would have changed the snapshot and `Apply`.
- **Dissents.** The only durable record of a mismatch is its error message, so that is parsed, beside the function that formats
  it. Late and ignored dissents are in no verdict; the leader keeps the last 1,024 under the transaction hash, which an audit
  also yields. A bit mask of the mismatching replicas was considered and not built. The outcomes that the first release stored have
  only the message, so the parser would stay. The message is also the only place for each replica's description, which a mask cannot
  hold. A mask would add a field to the decision, the transaction and the history, behind a format version, and remove no code.
- **Fetch failures** are recorded only on the retry path, so a fetch that succeeds pays one comparison.
- **Times.** Choices have no time in the record. The timeline leaves them without one rather than estimating.

## List

Open transactions are scanned by their deadline timers, as a migration does, because that cursor is valid on any replica.
The migration's scan decodes into the record cache. This one copies encoded records on the loop and decodes them on the request's
goroutine. A slice of 4,096 records took 1.1 ms of the loop with 3 million open transactions (`BenchmarkScanSlice`). The first
slice has 256, so a first page is cheap.

Finished transactions are read backward from the history, 256 KiB per job, because look-ups wait in the same queue (until commit a60efb6, starts did too). A block's audits
are read only if an outcome passes the filters on ID, status and error code: 300,000 outcomes took 0.09 s without audits and
0.30 s with them.

Each group returns a position with every match and one for the rest of its scan. The merge takes a match only if no group can
still produce an earlier one, so pages are ordered across groups although every call is bounded in time. The first cursor hashed
the whole filter, which would have refused the second page of `--older-than`, whose bound moves with the clock.

## Export

| Option | Why not |
|---|---|
| Reads of 10,000 keys | Each has its own timestamp, and the keys are unknown |
| A Pebble checkpoint per export | It needs a flush, a second open database and a directory to clean up after a crash |
| Holding an iterator | It would occupy the data queue, or need a new interface in both database engines |
| **A read session with a copy-on-write sample** | Chosen; the others were not built |

The session is the one that serves reads. It waits for the prepares on all addresses instead of named ones. Its sample is the
database after the cached changes have been written, plus the previous value of each counter that changes afterwards. Shards that
have been sent are forgotten. Nothing is added to an entry unless an export is open. One million counters took 0.8 to 1.4 s.

The conservation test was checked with planted bugs. It failed in the first export when changes above the timestamp were
included, when those below it were left out, when the second wait for prepares was skipped, and when the saved values were ignored.
Skipping the first wait went unnoticed, and is harmless here: an export includes every home group, whose clock has passed each
commit that it acknowledged. The wait stays so that there is one protocol.

An export does not survive a change of leader. Continuing would need old versions on followers, and starting again takes seconds.

## Reserved amounts

They are not part of the export, which waits for prepared transactions: an operator wants to see prepared amounts exactly when one
is stuck. The scan walks the table of tentative amounts by parts of its hash index, which differ between processes, so the cursor
names the term.

This was the slowest command per row. For 300,000 keys:

| Reading the committed values | Time |
|---|---|
| On the loop, 256 per slice | 2.6 s, with every database read blocking the loop |
| In a job, 2,048 per slice, sorted by key | 3.1 s; sorting gained nothing visible |
| In a job, only those that are not cached | 1.8 s |

A fast path for printable ASCII in the escaping of table cells took `tx list` of 300,000 rows from 3.0 s to 2.3 s.
