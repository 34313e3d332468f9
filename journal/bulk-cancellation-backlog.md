# A bulk cancellation stalled other clients

Found by an independent check of recent fixes, by a model, which attributed it to [waiting for the outcome](cancellation-before-outcome.md).

**Symptom.** While one client cancelled 100,000 contracts, another's local contracts took up to 11.6 s, against 2.1 s in the previous release.

**Cause.** Applied cancellations that only waited for their participants counted towards `max_backlog`. The leader also looked up all of them after every entry.

**Fix.** Up to 262,144 of them are exempt from the load check. Above 256, the interval between look-ups grows by 10 µs for each, up to 1 s.

**Cost.** The answers to a bulk cancellation are later by up to that interval.

**Test.** `TestBulkOfAbortWaitersAddsNoBacklogAndThrottlesQueries`, written after the fix. In one run of the original load, the longest local contract took 1.2 s.
