# The copy in PostgreSQL

**Problem.** Postings expire after seven days, aborts had no time, and nothing said up to when a consumer had seen everything. An earlier trial needed
a hand-written exporter for an account statement, which was right only on a cluster whose history had never expired.

## Completeness

| Question | Chosen | Rejected, and why |
|---|---|---|
| Watermark | The group's log time. No later block has an earlier time, and each commit timestamp is above its block's. An idle leader already logs an entry each second. | The hybrid clock bounds no abort. A periodic read would add log entries, and stop all groups' progress while one is down. |
| Its confirmation | A heartbeat reports the previous confirmation and requests the next, which costs 1 s of age. | A heartbeat that waits for a majority could outlast the client's timeout. |
| Expired history | Always export first. Once all streams have passed that timestamp, the export minus the copied changes gives one opening row per key. | Copying only later commits loses the retained week. An export plus a signed sum in each query is wrong for whoever writes `sum(delta)`. |
| A gap or a restore | An error, and a new schema | Correction rows would hide lost postings, and deleting undone outcomes would destroy the only record of them. |
| U+0000 and huge numbers | A reversible escape | One start with such an ID would stop the copy for good. U+FFFD alone would merge accounts. |

## Speed

`BenchmarkBacklog` stores 500,000 contracts, with two counter changes each, in PostgreSQL 15 with fsync. The 32 cores had other work, with a load average of 20 to 40, and the variants did not alternate.

| Outcomes/s | One group | Two groups |
|---|---|---|
| One connection per group, four runs | 23,600 to 33,700 | 42,300 to 59,800 |
| Four per group, which insert concurrently and commit in order, three runs | 60,700 to 75,600 | 83,500 to 107,800 |

The first guess, that one `COPY` per group would do 40,000/s, was wrong. With four, samples of `pg_stat_activity` show 60% of the connections running in `COPY`, and few waiting for I/O.
One goroutine per group converts an outcome in about 12 µs, which is the next limit.

Beside `freight bench --groups 2 --rate 30000 --duration 15s --suspended 200000`, the watermark was 0.13 to 0.27 s old, and the exporter used 0.9 cores and 121 MB. In an earlier run the machine
was overloaded, so the cluster missed that rate, and the watermark was up to 0.9 s old. The cost of the audit stream to the leaders was not measured.

The first version updated the cursor before its inserts, and needed nothing else against a second exporter. With overlapping transactions that update must come last. Two exporters would then
wait for each other's rows while each waits for its own predecessor, a cycle that PostgreSQL cannot see. So each attempt claims the schema under an exclusive advisory lock, which writes share.
A lock for a whole session would let a paused exporter block its standby without limit.
So did the first version, which relied on `idle_in_transaction_session_timeout`: an independent trial paused the exporter inside a `COPY`, where the session is active, and the watermark stood still for all 90 s.
A claim now terminates the holders that have received nothing for 2 s. A limit on a statement's age instead would let two exporters on a slow link terminate each other's every `COPY`.

## Resizing and stages

- No key contains a group. `(transaction_id, commit_time)` is unique, so one ID can have several commits and one abort. A stage must list only its own interventions.
- A batch names the number of groups below its watermark. The exporter adds their cursors before it stores that batch. A move must therefore raise the source's count first, and the target's log time to the source's.
- A drained group holds the watermark back once it stops sending heartbeats. Its removal needs a final batch, which does not exist yet.
