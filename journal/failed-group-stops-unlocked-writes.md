# One failed group stopped every writer of an `UnlockedMap` key

Found by an independent test, by a model.

**Symptom.** Group 1 failed while its transactions wrote a key of group 0. Twenty of twenty transactions of group 0 that only set that key were still open after 15 s, against guarantee 5.

**Cause.** A write [awaits a barrier](unlocked-maps.md) from the home of each write that is prepared on its key, to get a timestamp above a commit that may have been reported. A hot key always has one.

| Option | Decision |
|---|---|
| A timeout, relying on the groups' wall clocks | Rejected: the order of the writes would depend on clocks. |
| Reporting a commit only after the owner has it | Rejected: outcomes, streams and restores would need a state between commit and report. |
| **A lease on timestamps** | Chosen |

**Fix.** A home commits such a write at most 3 s above a clock that it knows the owner to have received: that of its `PREPARE`, or of an answered barrier. A later commit sends a barrier first.
The owner stops waiting once its own clock is 3 s above the last one that it has received from that home. Both compare only hybrid logical clocks.

**Tests.** `TestFailedGroupStopsNoOtherWriterOfAnUnlockedMap` on real processes, `TestUnreachableHomeDelaysUnlockedWritesOnlyForItsLease`, and `TestUnlockedWritesKeepTheirOrderBeyondTheLease`.
The first passed without the fix until it waited for a read to block. The last one missed the removal of the home's check until the clocks jumped at every start.

**Cost.** Three fields of format 6, and a timer for each waiting write; the rate of a hot key was not measured again. Writers wait up to 3 s at the beginning of an outage. A write that is decided over 3 s after
its `PREPARE` needs one more round trip, and so a reachable owner. While that round trip exceeds 3 s, it stays undecided.
