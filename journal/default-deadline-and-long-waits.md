# The default deadline cut short a longer wait

Found in the project's own records, and reproduced by an independent check, by a model.

**Symptom.** A start without a deadline got 7 days, so `Sleep` or `After` of 21 days was accepted and then aborted with `deadline`.

**Fix.** From format version 4 a transaction remembers that nobody chose its deadline. A wait whose timeout ends less than an hour
before that deadline, or after it, moves the deadline to 7 days behind the timeout. `reprise tx start` used to send 7 days explicitly, and now sends none.
Extending at every timed wait was rejected: each fetch with a timeout would have moved the deadline.

**Cost.** A program that polls forever ends at the limit of 10,000 waits instead of after 7 days. A scan in order of deadline (a listing or a migration)
can repeat a transaction whose deadline moves during the scan, and at first [missed it](scan-and-extended-deadlines.md). Transactions that started under version 3 keep their deadline, because
their state does not tell a default from an explicit 7 days.

**Test.** `TestOnlyDefaultDeadlineFollowsLongerWait`.
