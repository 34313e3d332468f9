# After a restore, `message delete` deleted fresh messages, and `tx extend` added half

**Found by** an independent test, by a model.

**Symptom.** After 54 s of downtime, `message delete --older-than 20s` deleted a proof that was 0.1 s old, and its repetition was a duplicate. `tx extend --by 24s` let a contract with a deadline of 6 s abort after 18 s.

**Cause.** Both commands took a time of the timer clock for the real time. That clock stands still until the resumption, and then runs at double speed.

**Fix.** A list of messages now has the latest real time at which the timer clock can have shown a message's time, through all earlier restores. An unknown time matches no age.
`tx extend` reads each group's lag from a description, computes in real time, and converts the result.

The hour for which a message's ID outlasts its TTL was halved in the same way. It now counts in real time (`TestMessageIDOutlastsItsTTLByAnHourWhileTimersLag`).

**Rejected.** Reporting deadlines in real time. Before the resumption they have none.

**What remains.** A message from the last entry of a backup counts as accepted at the resumption. `ExtendDeadlines` takes a time of the timer clock, as its documentation now says.

**Test.** `TestCommandsUseTheRealTimeWhileTimersLag`, on real processes.
