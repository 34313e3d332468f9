# A delayed wait missed an expired message

**Found by** a model, during the fix of [the TTL of publications](publication-ttl-across-groups.md).

**Symptom.** A transaction waited throughout a channel message's TTL and timed out, because its request reached the owner later. A publication was
lost in the same way once about 128 MiB were retained.

**Cause.** A request had no start time, only publications were kept for a barrier, and retention had a cap.

**Fix.** Each request carries its start time, and the owner keeps every expired message until all groups have answered a barrier. The cap is gone:
retained messages count towards the message buffer, whose limit refuses senders.

**Regression.** At first the retained messages stayed in the ordinary index, so during an outage each receiver of their key searched them all. They now have
their own (`TestRetainedMessagesDoNotProlongALaterSearch`).

**Why a long outage must cost something.** The owner cannot tell a group that is down from one that is cut off and starts waits, on any key. To answer
those it needs every message that has expired meanwhile. With bounded memory it must either lose an acknowledged message or stop acknowledging.

**Cost.** Expired messages stay for about a second, and throughout another group's outage. A full buffer then refuses those without a waiter.
The start of a wait is measured by its home's clock, so the simulator's check of the TTL now allows for the amount by which that clock is behind.

**Later.** The refusals spread the outage, so retained messages are now [evicted](retained-messages-cause-refusals.md).

**Tests.** `TestDelayedWaitReceivesAChannelMessageThatExpiredAfterItsStart`, `TestRetainedMessageReachesNoLaterWait` and
`TestDelayedWaitReceivesAPublicationAmongManyExpiredOnes`.
