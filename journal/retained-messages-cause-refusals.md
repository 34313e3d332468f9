# Retained messages made a healthy group refuse work

**Found by** an independent check of two fixes, by a model: [delayed waits](delayed-wait-misses-message.md) and
[the default TTL](default-ttl-of-other-keys.md).

**Symptom.** With 512 MiB of memory and another group down, expired messages made a group refuse local messages and starts after 11 to 14 s.
In the engine harness, one long transaction kept every surplus message of its deployment.

**Cause.** Both fixes kept messages without a bound of their own, and admission counted them.

**Fix.** Above 70% of a memory limit, the leader writes the excess into each entry, and the engine deletes that many bytes. The limit depends on the
node's memory, so the engine cannot know it. Messages beyond their default TTL go first, unless a key part is the ID of an open transaction.
Expired messages and lock intervals follow, oldest first. Those of the last 2 s stay, so that a full buffer alone costs no wait its message.

**Cost.** A delayed or late wait can miss an evicted message. With bounded memory, the only alternative is a refusal. A lock request
whose interval is gone can get a free lock instead of its timeout.

**Tests.** `TestExpiredMessagesLevelOffDuringAnOutage`, `TestSurplusMessagesLevelOffDuringALongTransaction`,
`TestEvictionSparesUnexpiredAndRecentlyExpiredMessages` and `TestEvictionPrecedesTheMemoryAlarm`.

**Later.** The guarantees did not mention the eviction, and no test evicted a lock interval. The first such test showed that an older message went before
an interval, although losing the interval causes no wrong timeout. Intervals now go first (`TestLockIntervalsAreEvictedBeforeMessages`).
Moving expired messages to the disk would keep them longer, and was not attempted.

**Still open.** `TestKnownIssueDelayedWaitMissesAnEvictedMessage`, `TestKnownIssueEvictionEndsTheDefaultTTLOfOtherKeys` and
`TestKnownIssueDefaultTTLWaitsForAnUnreachableGroup`.
