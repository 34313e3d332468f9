# A commit's timestamp was below its end time

**Found by** an independent test, by a model: one outcome in each of two of three runs with moves and clocks that differed by 600 ms. The difference was 8 and 13 ms, against the API's description of `end_time_micros`.

**Cause, by reading.** The end of a move raises the group's time within an entry. The history's block takes the time at the entry's end, also for a commit that came before.

**Open.** No fix was attempted, and it has no test.
