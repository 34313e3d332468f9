# The restore procedure aborted or stranded contracts

Found by two independent checks, by models. The last two fixes need a backup of format version 4.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The last `resume` changed `send` to `unknown`, and 20 of 20 delivered contracts aborted. | The command sent `false` for an absent flag. | It repeats the stored decision, which the status now shows, and refuses a change once the timers run. | `TestOperatorDecidesAboutDeadlinesAndRequests` |
| Deadlocks lasted throughout `timers_held`, and all 30 transactions then aborted. | A probe is a timer, and was held. | Such probes have their own range of timer keys, which fires. A restore moves the probes of the backup there. | `TestDeadlockIsDetectedWhileTheTimersAreHeld` |
| 10 of 10 transactions that slept at the backup lost their buffered message. | The sleep and the TTL fired in the same entry. | For a minute after the resumption, the waits of restored transactions count as begun at the backup, and overdue messages are kept for them. | `TestTransactionThatSleepsAtTheBackupGetsItsOverdueMessage` |

The report suggested extending the TTLs. New transactions would then receive expired messages, which an existing test forbids, and
messages would outlive the deduplication of their IDs.

**Cost.** Overdue messages, their IDs and expired results are kept for one more minute. A transaction that begins its wait later than that
finds its message expired, as after any outage.
