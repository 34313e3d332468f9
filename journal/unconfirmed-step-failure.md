# One replica's failed step aborted transactions

**Found by** two independent checks (operations, connectors), each by a model.

**How it showed.** One flipped bit in the leader's stored executable aborted every delivered contract with
`worker_crash`. The node kept leading, and the status was `healthy`.

**Cause.** Only completions were replayed. A failure code, a rejected input and a malformed step aborted on the leader's
word. The executable's SHA-256 was checked only when the node started.

**Fix.**

- `attestation.FailureGate` holds every failed task of the scheduler: steps, first steps, checks of child starts and
  validations of messages. It sends the task to one follower. If the failure recurs, it takes effect. Otherwise the leader
  executes the task again, and reports a machine fault after the third time, which moves leadership.
- A worker starts only from a file with the right SHA-256. A damaged file is downloaded again, on followers too, where it
  used to abort three transactions before the exclusion.

Nodes of the previous release ignore the request. While no follower understands it, the leader decides alone, as before.

**Rejected.** Logging the failure and attesting it like a completion changes `Apply`, does not cover rejected writes, and
ends in `replay_mismatch` instead of a commit. Logging the follower's successful step would count that execution as the
leader's attestation too.

**Cost.** A failure takes a second execution and a round trip, so a loop aborts after 2 s instead of 1 s. The leader decodes each
step once more, and each start of a worker reads its executable. Neither was measured.

**Tests.** `TestStepThatFailsOnlyOnTheLeaderAbortsNothing`, `TestStepThatFailsEverywhereAbortsDespiteLostChecks` and
`TestDamagedExecutableIsReplacedAndAbortsNothing`. The simulator's checker accepts `cpu_limit` and `worker_crash` only after
a failure on two replicas, and the planted bug `unconfirmed-failure` removes the gate.
