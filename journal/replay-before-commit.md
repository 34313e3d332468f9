# Whose replay a commit waits for

This entry was written afterwards, from the commits and the entries that it names. Nothing was measured for it.

## Problem

A commit must be refused if replicas execute its record differently. But a replica that is dead or slow must not delay every commit,
and one faulty machine must not refuse every transaction.

## Decision

Commit 76865a4 has the rule that still holds; no other was built.

- A majority must attest the logged hash on the same group state, and no replica may have dissented.
- After the majority, the leader waits up to `attestation_wait` for the replicas whose average lag is below half of it. A replica that
  misses the wait gets a lag above that threshold, so later commits do not wait for it.
- A replica that is the only dissenter in three entries is excluded for that deployment. An exclusion lasts at least a minute before it
  can move, because a nondeterministic program would otherwise move it, and the leadership, from replica to replica.

The price is that a late or excluded replica cannot stop a commit. It only raises an alarm.

## The length of the wait

| `attestation_wait` | Result |
|---|---|
| 30 ms | The first default (7e17296). |
| 2 ms | On 48 groups the p99 fell from 127 to 110 ms. Rejected, because it weakens the detection of dissent ([scale-out.md](scale-out.md)). |
| **20 ms** | The default since 9f1dabc. It bounds what one slow follower adds to the p99. |

## What failed

| Failure | Change |
|---|---|
| Two replicas that diverged together both gave up their votes. | They are rebuilt one at a time (794f04c). |
| A leader with altered state copied it to a majority. | [snapshot-confirmation.md](snapshot-confirmation.md) |
| Followers attested late, because they learned the commit index only with the next append. | A large entry's commit is sent at once (e712e2e, [apply-cost.md](apply-cost.md)). |
| Only the last step is attested, so a leader with altered executions can send a fetch that correct code would not. | None. docs/guarantees.md states the limit ([cluster-simulator.md](cluster-simulator.md)). |
