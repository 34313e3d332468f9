# State from format version 2 lacked later fixes

Found by a review of the documents and the journal, by models. Each test below failed before as a known issue, except those of the leader and the history.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A deadlock lasted until the lock timeout. | Only a step starts probes, and a deadlocked transaction takes none. | The raise to version 4 starts a scan of the converted transactions, within the work budget of each entry. | `TestDeadlockFromBeforeConversionIsDetected` |
| A message won against an earlier timeout, or expired although its recipient was open. | Version 2 stored only its expiry time. | After the raise, the leader looks up each receipt and logs the time of its block, 1,024 timers at a time. A TTL of exactly 7 days counts as the default. | `TestRepairedMessageLosesAgainstAnEarlierTimeout`, `TestRepairedMessageWaitsForItsOpenRecipient`, `TestLeaderRepairsConvertedMessagesInSlices`, `TestReceiptWithoutContentDigestHasItsTimes` |
| An invalid counter stopped the converted group. | Version 2 accepted repeated changes from a worker without the SDK, and version 3 asserts the amounts. | In a converted group, the assertion exempts a counter that was already invalid, or that the import or such a commit changes. A credit can make it valid again. | `TestInvalidCounterDoesNotStopConvertedGroup` |

The exemption also applies under version 3, where the previous release stopped in every such entry. Correcting the amount was rejected, because no node knows the right one.

**Cost.** One pass over the deadlines and one over the timers after the raise, in converted groups only. Not measured. An explicit TTL of exactly 7 days is extended like the default.

**Still open.** A message stays unrepaired until the raise, because version 3 must replay as released. A program's message, a subscriber's copy and a message that is
granted during the repair stay so for good; the first has no receipt, so its time is recorded nowhere (`TestKnownIssueUnrepairedMessageWinsAgainstAnEarlierTimeout`,
`TestKnownIssueUnrepairedMessageExpiresDespiteItsOpenRecipient`). A receipt of version 2 has no content digest (`TestKnownIssueConvertedMessageIDAcceptsOtherContent`).
Once its message is consumed, the state is the same for every content, so a retry cannot be told from a conflict. A comparison with a message that is still stored was not attempted.

**Margins.** An independent check of clocks, by a model, showed in an engine test that a message without a TTL expired if version 2 had added a margin to its expiry. Only the sum is stored. A message with a
monotonic timer now counts as default if the sum is at most 1 h above 7 days (`TestConvertedMessageWithMarginWaitsForItsRecipient`). An explicit TTL with such a sum is extended too.
A wider range would extend more of those, so larger margins remain (`TestKnownIssueConvertedMessageWithLargeMarginExpires`).
