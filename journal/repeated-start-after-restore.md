# A start that is repeated after a restore sends its request again

Found by a model's review of the documentation. It is open; `TestKnownIssueStartThatIsRepeatedAfterARestoreSendsItsRequestAgain`
shows it in the engine.

With `--non-idempotent-requests=unknown`, a transaction that began after the backup, and whose start a client repeats in the state
`running`, sends its request a second time, with the same idempotency key. The backup has no trace of that ID, and a start carries no time.
So the restored cluster gets the same state and the same request whether the start is new or repeated, and can only send for both or
for neither. A start that is repeated in `timers_held` is covered. A fix needs information from outside, such as the time of the
client's first attempt in each start.

Refusing for both would give every new transaction an unknown outcome, with no time at which that may end. A time in the start would not help
by default either: the client that repeats it is a new process with the new cluster's credentials, and knows only the ID.

`resume` now [requires the operator's statement](restore-requires-decisions.md) that the clients have repeated their writes.
