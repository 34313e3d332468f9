# `cluster upgrade` knew no format version after a drain

**Found by** an independent test, by a model. After group 1 of three was drained, the command said for good that a group's version is unknown.

**Cause.** It took the minimum over all numbers up to the highest group. **Fix.** It takes that of the listed groups.

**Test.** `TestFormatVersionIgnoresARemovedGroupButNoSilentOne`, and the finder's case on real processes.
