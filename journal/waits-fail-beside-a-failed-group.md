# Waits for a healthy group failed while another group was down

**Found by** an independent test, by a model: 234 of 287 waits of a Python client raised `unavailable` after 60 s, though their transactions had committed. TypeScript had the same code.

**Cause.** Waits beyond 32 share look-ups. A batch mixed groups, `Lookup` failed as a whole, and each retry joined the failing IDs again.

**Fix.** With `Reprise-Partial-Lookup`, a node gives the IDs of an unavailable group the status `unavailable` and their group. The clients batch by the group of the last answer.
It is a header because earlier nodes refuse unknown fields. Halving a failed batch was rejected: each level takes 5 s, and half of the IDs can fail.

**Wrong guess.** The first version left the status empty, which means `not_found`. The test caught it.

**Cost.** The first look-up of a call can still wait 5 s for another group.

**Test.** The phase `FailedGroup` of `TestInstalledPackages`.
