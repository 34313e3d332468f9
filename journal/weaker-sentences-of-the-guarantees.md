# Three sentences that seemed to promise less than the fourth release

**Found by** a model that compared the two versions of the guarantees. Each case then ran on real processes of both releases.

| Sentence | Fourth release | This one | Result |
|---|---|---|---|
| Deadlines pass during a pause. | Aborts with `deadline`, as its manual says. | The same | The sentence stays. |
| Last steps wait after 0.5 s for an unreachable group. | With an outbox of 340 kB, the step ends, and its commit waits for that group's prepare. | The step waits. The outcomes were the same at 16 s, at 25 s and after the return, also for errors and deadlines. | Only `tx describe` differs, so the sentence is gone. |
| An unmeasured round trip counts as 500 ms. | After a restart of four nodes, the first commit took 0-0.06 s. | 0.79-0.96 s | Fixed for a peer that refuses connections, which is down at once: 0.02-0.11 s. |

A silent peer still delays those commits. The fourth release skipped it at once, and so [committed against the dissent](replica-skipped-for-old-round-trip.md) of a healthy, distant replica.

**Test.** `TestRestartedLeaderAwaitsNoReplicaThatRefusesConnections`.
