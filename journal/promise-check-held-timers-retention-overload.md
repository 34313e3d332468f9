# The promise check lacked held timers, retention and overload

**Found by** an independent reading of the project's documents and history, by a model.

**Cause.** Each needs a cluster in another state than the other claims do. A short retention deletes the results and audits
that they read at the end of a run.

**Fix.** Three scenarios, which run in `make promise-check` and not in the short check. Held timers and retention each get a
backup and a restored cluster of their own. The two were inserted together and draw no random number, so every other scenario
keeps its group and its followers. Overload comes last, and lowers `max_backlog` so that it does not depend on the machine's capacity.

`operations.no-abort` accepted an unknown outcome for every rejected idempotent request. It now needs a lost reply or a possible change
of the group's term. A handover still waits only for claimed requests, so that exemption remains:
`TestKnownIssueMaintenanceMayMakeARejectionUncertain`. The exemptions for a restored contract's fetch timeout and for the 3.5 s after
the upgrade from version 2 were not examined.

**Tests.** `TestDefectsAreDetected` has 15 new defects.

**The first run failed**, at 150 operations per second on a machine with a load average of about 100:

- The second `resume` was refused for uncertain keys, as documented. The scenario now passes `--uncertain-keys=send`.
- Of 4,782 outcomes that had been reported as expired, 3,156 violated the new claim right after all nodes were killed and restarted. In the five
  printed examples the outcome was no longer expired. Queries apply an expiry at once, and the manifest records it up to a minute later.
  This is [fixed](expired-result-returns.md).
- `operations.no-abort`, which needs an idle machine, had 34 violations. The five printed examples were lock timeouts.

Three further runs of these scenarios and `restart-leaders`, concurrent on seven cores at 50 operations per second, violated no claim.
The measurement `operations.no-abort` had 3, 6 and 8 lock timeouts, all during `restart-leaders`. The scenarios have not yet been part of a full run.
