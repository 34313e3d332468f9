# Whose replay a commit waits for

Apart from the section on distance, this entry was written afterwards, from the commits and the entries that it names.

## Problem

A commit must be refused if replicas execute its record differently. But a replica that is dead or slow must not delay every commit,
and one faulty machine must not refuse every transaction.

## Decision

- A majority must attest the logged hash on the same group state, and no replica may have dissented.
- After the majority, the leader waits for every replica that is not down, catching up, abnormally slow or excluded.
- A replica that is the only dissenter in three entries in a row is excluded for that deployment. An exclusion lasts at least a minute before it
  can move, because a nondeterministic program would otherwise move it, and the leadership, from replica to replica.

The price is that a late or excluded replica cannot stop a commit. It only raises an alarm.

## The length of the wait

| `attestation_wait` | Result |
|---|---|
| 30 ms | The first default (7e17296). |
| 2 ms | On 48 groups the p99 fell from 127 to 110 ms. Rejected, because it weakens the detection of dissent ([scale-out.md](scale-out.md)). |
| 20 ms | The default from 9f1dabc, without regard to distance. |
| **50 ms and two round trips** | It leaves a healthy replica room for a short stall. With a follower killed in both groups at 2,000 contracts/s, one run had a p99 of 49 ms and a maximum of 94 ms. |

## Distance

The first rule (76865a4) awaited only replicas whose average lag was below 10 ms. Two healthy replicas in another site were
therefore never awaited: on real nodes with a round trip of 40 ms, the first diverging transaction committed.

- Statuses now measure each replica's round trip, and both limits on its lag grow by twice that. The estimate is the minimum
  of five samples. An average would take a stalling process for a distant one, and every commit would wait for it.
- One timeout makes a replica overdue, so a dead one delays only the commits in progress. Lags are forgotten after 2 s, or
  a replica that was slow once would be skipped for the next commit on a quiet group.
- Timeouts are judged as of the previous tick, so that a stalled leader first reads what has arrived.
  [faulty-follower-latency.md](faulty-follower-latency.md) later refined these three rules.
- A matching replay did not reset the count of sole dissents, so three rare dissents could exclude a sound replica and hide
  the fourth. It now does, but only for the same program: a machine that breaks one program of several is still excluded.
  One that breaks a small share of a program's transactions keeps refusing those, with an alarm.

## What failed

| Failure | Change |
|---|---|
| Two replicas that diverged together both gave up their votes. | They are rebuilt one at a time (794f04c). |
| A leader with altered state copied it to a majority. | [snapshot-confirmation.md](snapshot-confirmation.md) |
| Followers attested late, because they learned the commit index only with the next append. | A large entry's commit is sent at once (e712e2e, [apply-cost.md](apply-cost.md)). |
| Only the last step is attested, so a leader with altered executions can send a fetch that correct code would not. | Format version 3 attests each request ([fetch-attestation.md](fetch-attestation.md)). |
