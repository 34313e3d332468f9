# Five faults in the repair of lost map values

An independent check of [the repair](repairing-lost-map-values.md), by a model, ran it against the real previous release.

## The faults

| Symptom | Cause | Fix |
|---|---|---|
| A correct result changed to that of an outvoted leader, which alone had lost a value. | The majority's step was recognized by a table of precomputed hashes. It missed a record that had grown, and was cleared when full. | Each open transaction keeps the steps that first ran on a large value, with the original values. A void step of a later Raft term is compared with them. |
| A payment that an overwritten counter had refused committed, and moved the money. | The log has the leader's predicted step for a grant. With the right balance it matched. | The replica notes the counters that a map write could have overwritten, and stops at a step with the hash of a refusal. |
| An undamaged log of 500 transactions took 35 s to replay instead of 0.7 s. | Each matching step hashed 4,096 variants for that table. | The table is gone. Variants are tried only for a void step that is not merely stale, and only for reads on which no step has run. |
| Two upgraded nodes stayed down. | They had confirmed each other's outvoted hash, so the replay check refused the second replay, which differs on purpose. | The confirmed hash is stored with the number of superseded steps, and is ignored once that changes. Deleting it would have left a window for a crash. |
| One lost value among 12 intact ones stopped the group. | Variants were counted in binary, so one misread could be number 2^12. | They are ordered by the number of misreads. |

The first two had one cause: a `Decision` does not identify the execution that was attested. The term gives evidence
without any search. A leader applies all earlier terms before it logs a step, so its step for a program that has already
ended proves that two leaders differed. If no variant explains it, the replica stops at the `Decision`. It also stops if a
third leader logs the `Decision` after two competing steps, since either could be the majority's.

Repairing the refused payment was rejected without a trial: the replica would have to undo a grant and all that followed.

## Two further experiments

Spending from an overwritten counter, or adding to it, is not possible. Every node of the previous release restarts at
that write, because the cached bytes are not those of the decoded amount, so nothing is acknowledged. After the upgrade
the balance was right (one run each). A guard against such overdrafts was written first, and removed after this result.

Going back after a value had regrown is unsafe. Node by node, the first old node diverged and no outcome changed. With
all five at once, the previous release changed two of five results and reported `healthy`; upgrading again restored them.
The manual now says so. Making the previous release refuse the data would end the way back for every cluster that creates
a value of 128 bytes.

## Cost and tests

The 500 transactions now replay with 0.3 s of CPU per node, against 0.2 s on the previous release (one run). Under format
version 3, an open transaction that has read a large value has a small entry in memory.

`internal/replica/lost_values_steps_test.go` has the cases. Five misreads among 30 values in one step still exceed the
search, and stop the node. Two cases, seen only with the model of the defect, still change an outcome without a stop: such
a step that ended with a worker failure, and a snapshot of the new release between an outvoted step and its repetition.
