# Fault tests that were changed after they failed

**Checked by** a model that wrote none of the changes, with mutations of the product. Seven tests or checks were tightened. None then showed a product bug.

## Simulator checks

One build evaluated each check with and without its exemption on the same runs. The counts are seeds from 601 to 900, or to 660 for deadlocks.
Without their exemptions, the lock and TTL checks each reject one of those seeds on the unchanged product.

| Check | Was the old one wrong? | Mutations | Verdict |
|---|---|---|---|
| Late lock | Yes. An overtaken request was in time for a free lock. | No timeout at another group's owner: 9 seeds without the exemption, 6 with it. An owner that forgets released locks passed if a later holder followed. | Too loose. The exemption now ends if an earlier request held the lock beyond the timeout. |
| Deadlock | Yes. It rejects a real cycle through a queued writer. | A victim without a cycle: 13 seeds either way. A probe that follows a writer behind the reader passed. | Too loose. The writer must now have arrived no later, or be a possible upgrade. |
| `order` | Yes. It rejected a message that preceded its receiver. | A late message for another group's waiter: 4 seeds either way. | Right. The exemption ends 250 ms after the timeout by the home group's clock. |
| TTL | Yes. It compared the clocks of two groups without the promised tolerance. | A TTL that is 1 s too long: 25 seeds without the exemption, 23 with it. Neither form noticed `precedesExpiry` ignoring the start time or the monotonic timer. | Accepted. It misses an excess that is below the lag of the home group's clock. |

No random seed showed the two gaps. `TestLateRequestTimesOutBehindAnEarlierAndALaterHolder` and `TestQueuedWriterIsAVictimOnlyBeforeTheReader` do:
with the mutation, the old and the tightened check reject them, and the loose one does not.

## Tests

| Test | Was the old one wrong? | Mutations | Verdict |
|---|---|---|---|
| `TestRandomRestoresPayNothingTwice` | No. Its double payment is real, and remains `TestKnownIssueRetryInTheSourceIsPaidAgain`. | It caught an ignored hold and an unmarked key. It missed a new key for a named retry after a timeout. | Too loose. A source with such retries now catches that. It still misses two mutations of `FetchIdChoiceCount`, for a named retry and for a second named request. |
| `TestCancelledWaitHidesNoMessage`, `TestCancelledSelectAcrossGroupsHidesNoMessage` | No. The promised order requires the old result, but conflicts with the isolation of outages. That case is `TestKnownIssueLateWithdrawalHidesItsMessage`. | They caught a missing deferral, but not one of 0.4 s. | Too loose. They now require 999 ms of the documented second, and catch both. They remain weaker than the originals. |
| `TestFailingReadsLeaveNoSessionsInOtherGroups` | Yes. No number of attempts is promised. | It caught abandoned sessions that stay open, but not a read that gives up after 1 s. | Each read must now last 4 s, which catches both. |
| `TestRandomStepsContinueAfterImports` | An import has to continue at format version 3. The final raise is not needed to pass. | It catches a lock holder that leaks under version 3. | The raise could hide a leak. Each seed now ends with and without it. |
| `requireNoLeak` | Yes. A barrier follows an expiry by 1 s. | It catches a leaked lock interval. Runs with a retention of one day passed or timed out, and showed no difference. | The third interval is now 1 s instead of 30 days. |
| `TestOutageSchedules` | Yes. Only its coverage depended on the seeds. | It catches missing monotonic timers at seed 643. | Right. It checks the same 20 seeds, and possibly more. |
| `TestRollbackAbortsNoParent` | An intermediate form expected the abort of a valid parent. | It times out if the copy of a deployment never changes its source. | Right. The parent must now commit without an operator, with a node down. |
| `TestUnreadResponsesAreBounded` | Yes. Eviction keeps the bound too. | It catches no charge, and a quarter of the charge. | Right. |
| `removeNewerFields` | Yes. The responses do not reliably show their SDK. | The transcripts of format version 3 catch a changed fetch timeout. | Right. It clears only fields that version 3 lacks. No fixture has version 4 yet, so the comparison of those fields did not run. |
