# At the reserve of the disks, the messages that would end transactions were refused

**Found by** an independent test, by a model.

**Symptom.** One publication of 60 kB woke 3,800 paid contracts, on disks that were then 41% full. Every proof of 400 B was refused from then on, and no contract ended.

**Cause.** Wake-ups and small messages stopped at the same threshold, and the reserve grows with the state. Wake-ups also exceed that threshold, because rows in the cache take their space only at the next snapshot.

**Fix.** A small message for a waiter on a channel may use 0.6 margins and the part of the reserve that is meant for the compaction. So may the last step of a stage that has fetched, in its home group.
The part for the history stays free. The answer with such a message needs no room on the disks.

[Priorities](priorities-at-the-reserve.md) later admitted fetches, publications and larger messages there.

**Test.** `TestMessagesUseTheReserveByTheirPriority`, and `TestSmallMessagesEndContractsAtTheReserve` on real processes.
