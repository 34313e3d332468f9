# A large backlog left a group without a serving leader

**Found by** an independent stress check, by a model.

**How it showed.** After a leader's crash with 1.2 million pending fetches, the group went through more than 20 terms in
60 s without a commit. With 600,000 runnable transactions it refused starts for 17 to 27 s.

**Cause.** A new leader copied all inherited work in one event of the state stage, and created all jobs in one event of the
scheduling stage. The stage counted as stalled, and the successor did the same. The end of the pause after a restore
had the same copy.

**Fix.** The resumer, which already scanned for runnable transactions after a pause, now loads all kinds of work: steps,
undecided transactions, fetches and child starts. A slice has at most 1,024 items and about 4 MiB. The next one waits
until fewer than 2,048 items wait for workers, but at most 1 s, so work that cannot finish does not block the rest. The
sequence numbers of inherited child starts are still listed at once.

**A first version was incomplete.** It passed the original case once, and failed a later run with a gap of 5.2 s. The scan goes
from the oldest transaction to the youngest, so one that was in flight at the crash waited for all 1.2 million fetches. Up to
2,048 recently used transactions are now the first slice (`TestTransactionInFlightPrecedesTheInheritedBacklog`).

**Cost.** Transactions in flight beyond those 2,048 wait for the scan.

**Test.** `TestCommitsResumeBeforeInheritedWorkIsLoaded`, with 8,000 fetches or steps. Without the fix a new transaction
commits 5.5 and 4.8 s of simulated time after the crash; the limit is 3 s. On real processes with five shared cores, the
longest gap between commits is now below 1.5 s, both with 1.2 million fetches and with 600,000 runnable transactions.
