# A commit's timestamp was below its end time

**Found by** an independent test, by a model: 8 and 13 ms, in two of three runs that moved shards between groups whose clocks differed.

**Cause.** The decision of a move raises the target's log time within an entry. The history block took that time, also for the commits that had preceded the decision in that entry.

**Fix.** A block's time stays below the timestamp of each of its commits. In any other entry it is the log time, as before.

**Rejected.** Always taking the time from the entry's beginning. A moved transaction that reaches its deadline in that entry would end before it. That now needs such a commit in the same entry too.

**Test.** `TestCommitTimestampExceedsTheEndTimeDuringAMove`. Real processes meet that order only by chance.
