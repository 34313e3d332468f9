# The message of a reported commit was not there yet

**Found by** independent checks of transaction semantics and of client histories, by models.

**Symptom.** After a commit was reported, a `Select` with `After(0)` missed its message to another group, and a later message overtook
it.

**Cause.** The owner accepted the message only when COMMIT arrived. A prepare marked only counters and map entries.

**Fix.** Under format version 4 the prepare reserves the position and the accept time of each message, as a fence. The EXPIRE of a wait
on topics names its keys, so that only their timeouts wait. Using the commit timestamp as the accept time was rejected, because it
would compare two clocks. The simulator accordingly lets such a message win against a timeout that follows the end of its program.

**Cost.** While the home of a prepared sender is unreachable, the receivers of that key wait, as reads of a prepared counter do.

**Tests.** `TestMessageOfAReportedCommitPrecedesLaterTimeoutsAndMessages` and `TestRandomSelectsAgreeWithASequentialModel`.
