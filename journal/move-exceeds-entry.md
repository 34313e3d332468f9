# A move built a command larger than a log entry

Found by an independent test, by a model. With no fault, a resize stopped a group for good: it took no write, also after a restart, and the status said healthy.

## Cause

Three senders had no size limit: the leader logged a whole block of the history, `Apply` forwarded all outcomes of an entry in one message, and `MoveExport`
had all diverted grants. One entry can end thousands of transactions with 64 KiB of input each. The log refused the entry of more than 8 MiB, and the proposer
took that for a change of leader and tried again.

## Fix

- The outbox splits any message above 4 MiB into fragments of 256 KiB, and the receiver stores them until the last. No sender needs a limit of its own.
  Messages of transactions are smaller and stay whole, because a replica finds the values to load by reading the chunks of an entry.
- The leader splits a page of the history into updates of 2 MiB. The other commands of a leader have limits in the API.
- The grants count towards the time that a move may take.
- Entries that the log refuses for 10 s raise the alarm `stalled` with the log's error.

Only the last update of a page advances the copy. An offset within the page would be unsafe, because retention can give the next leader other items for it.
A failover within such a page therefore copies some items twice, as an expired copy already did.

## Tests

`TestDrainCopiesHistoryBlocksLargerThanAnEntry` (real processes), `TestGrantsLargerThanAnEntryTravelInFragments`, `TestRefusedEntryIsReportedAsAStall`.

## Cost

One comparison for each message. The receiver holds a large message twice while it joins it. Moving 90 MB of grants paused their shard for 1 to 2 s on a loaded machine.
