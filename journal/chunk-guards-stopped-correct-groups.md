# The guards against repeated chunks stopped correct groups

**Found by** independent checks of the upgrade, by models.

**How it showed.** After [answers with a lost value](upgrade-repeats-chunks.md), an idle group stopped at the upgrade. A repaired group stopped at a leader change before version 4. The remedy was a
restore, which loses commits. A receiver with a recent snapshot did not stop, and applied the last messages twice.

**Cause.** The sender had to know which chunks had arrived, and stopped if its log did not show that. The receiver recognized repetitions only from memory that no snapshot has.

## Fix

The sender no longer needs to know. It erases the messages whose arrival a reply proves, and sends the rest with `chunks_may_repeat`. The receiving leader logs that flag. `Apply` then skips each message that
its replicated state already reflects: a request with a hold, a second prepare, a commit without a prepare, a subscription that exists. Every other repetition equals a delayed message.
A prepare is erased before its commit exists, so the two never repeat together.

Three stops are gone: before leading, at a reply in a later term, and in the receiver. The renumbering stays where it is safe, because it gives replicas with different snapshots the same state.

| Alternative | Why not |
|---|---|
| The groups agree on the last message by its content or by a count. | A snapshot of the previous release has only the number of the last chunk. Not tried. |
| Skipping without the flag | An executable without the SDK can repeat an operation ID, and its old log must replay as before. Not tried. |
| The flag inside the chunk | An old leader would log it without obeying it, and the later replay would differ. Not tried. |

An old receiver cannot skip. A sender that knows of lost values therefore uses a field that the previous release ignores, and that stream waits until the receiver is upgraded.

## Tests and cost

`TestUpgradeDoesNotRepeatLockAfterAnswersWithLostValue` uses the real previous release; its group stopped before the fix. The tests in `internal/replica/lost_values_outbox_test.go` use the model.
The two random tests no longer accept a stop. One run of 1,200 seeds of each had no stop and no wrong balance; before, 241 of 1,000 damaged clusters with messages in flight had stopped.
500 seeds of `TestRepeatedMessagesLeaveTheStateOfAnIntactCluster` passed, and 12 of its 20 fail without the flag. A build that evaluated the check for every message reported none in 150 simulated schedules.

Under version 3, a received chunk is no longer scanned for repetitions unless it has the flag. Not measured.

## Limits

Later checks found [a granted refusal](upgrade-granted-refused-reservation.md) and [a restore without the flag](restore-repeated-version-3-chunks.md).

**A longer, older value.** The previous release then sealed more chunks than the replay, so the receiver is ahead. A prototype inserted one empty chunk before the outbox at the raise to version 4, which turns the gap
into a repetition. It delivered the deposit of `TestKnownIssueUnacknowledgedAnswersWithLongerOlderValueLoseChunk` in one of four variants. In the others an acknowledgment had trimmed the chunk first: one that the old
leader had logged, or one that arrived before the raise. A full fix must keep trimmed chunks and hold the stream until the raise. The log equals an intact one, so that would stall rolling upgrades of intact data. The prototype was dropped.

**An old leader after an upgraded one.** The receiver has counted the repeated chunks, and ignores as many of the old leader's. `TestKnownIssueOldLeaderAfterUpgradedOneLosesChunk` reproduces that in the model. On real processes it needs
three upgraded nodes that have replayed the answers, and two old ones that lead and confirm before they notice their divergence. That was not tried.

The old leader cannot be changed, so an upgraded one would have to withhold those chunks until the raise. A probe in the model compared the two conditions that it could use. `HasLostMapValues` is false in the
failing case, because the misread happened in another group. `MayRepeatMessages` is true there, but also for intact data with six unacknowledged answers of 60,000 bytes, whose stream would then stop for the rest of a rolling upgrade.
