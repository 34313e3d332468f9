# The replay check missed the last acknowledged entries

**Found by** the model that wrote [the check](shared-defect-destroys-group.md), which listed it as a limit.

**How it showed.** In the simulator, all five nodes crashed right after a commit, and a planted defect lost an account during their replay. A leader served that state.

**Cause.** A confirmed hash reached a file up to 0.4 s after the outputs that depended on it.

**Fix.** From format version 4 on, the leader commits each confirmed hash as a log entry of 17 bytes, and releases the outputs only when it applies that entry. Every replica
compares its own hash there. A leader serves only after it has applied all committed entries, so it has reproduced every state from which an output has left.
The entry changes no state, so it needs no confirmation itself.

**Rejected without a trial.** A synced file on the leader and the confirming follower fails if those two stay down. Waiting for three such files
needs three replicas that have applied the entry, so one slow follower would stop a group with two nodes down.

**Failed attempt.** A replica first stored the logged hash also when its own differed. In simulator seed 283, one with damaged memory had synced a wrong history block.
After a restart it blamed the replay for that block, and was never rebuilt. It now stores only hashes that it has had.

**Cost.** Every output waits for one more round of replication with its sync, and the log has up to twice as many entries. The lag at which a follower skips replays went from 64 to 128
entries. The limit of 256 entries for readiness stayed, and now spans half the time.
`freight bench --rate 1000 --duration 8s --suspended 5000 --shippers 9000 --carriers 1000` ran twice per build, on a machine with a load average of 70, so the noise exceeds the effect:

| Build | p50 | p99 |
|---|---|---|
| Before | 41 and 16 ms | 78 and 27 ms |
| After | 23 and 22 ms | 60 and 31 ms |

**Test.** `TestReplayCheckCoversTheLastAcknowledgment`.

**Open.** Under format version 3 the previous release must be able to read the log, so the 0.4 s remain: `TestKnownIssueReplayCheckOfVersion3MissesTheLastEntries`.
