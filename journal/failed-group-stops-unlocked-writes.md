# One failed group stopped every writer of an `UnlockedMap` key

Found by an independent test, by a model.

**Symptom.** Group 1 failed while its transactions wrote a key of group 0. Twenty of twenty transactions of group 0 that only set that key were still open after 15 s, against guarantee 5.

**Cause.** A write [awaits a barrier](unlocked-maps.md) from the home of each write that is prepared on its key, to get a timestamp above a commit that may have been reported. A hot key always has one.

| Option | Decision |
|---|---|
| A timeout, relying on the groups' wall clocks | Rejected: the order of the writes would depend on clocks. |
| Reporting a commit only after the owner has it | Rejected: outcomes, streams and restores would need a state between commit and report. |
| **A lease on timestamps** | Chosen |

**Fix.** A home commits such a write at most 3 s above the clock of its `PREPARE`. For a later commit, it first asks the owner to extend the lease, by twice as much each time.
The owner stops waiting once its own clock is 3 s above the last one that it has received from that home, and beyond each extension. Both compare only hybrid logical clocks.

**A regression.** The first version renewed with a barrier, for a fixed 3 s. An independent test, by a model, found that no such write committed at a round trip of 3.2 s
(`TestUnlockedWriteCommitsOverLinksSlowerThanTheLease`).

**Tests.** `TestFailedGroupStopsNoOtherWriterOfAnUnlockedMap` on real processes, `TestUnreachableHomeDelaysUnlockedWritesOnlyForItsLease`, and `TestUnlockedWritesKeepTheirOrderBeyondTheLease`.
The first passed without the fix until it waited for a read to block. The last one missed the removal of the home's check until the clocks jumped at every start.

**Cost.** Five fields of format 6, and a timer for each waiting write; the rate of a hot key was not measured again. Writers wait up to 3 s at the beginning of an outage. A write that is decided over 3 s after
its `PREPARE` needs one more round trip, and so a reachable owner. A round trip above 3 s takes further ones.
