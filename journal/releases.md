# Migration, pause and removal

A release has to move suspended transactions to new code, under load and across failovers, without failing one.
Only the chosen designs were built. The others were rejected by reading the code, so they have no figures.

## What a migration must compare

The starting design asks that the record replays without a mismatch. That is not enough: the record holds only answered
operations, while participants also serve the pending ones and have released the cancelled ones.

| Option | Result |
|---|---|
| An ordinary step with the known counts | It omits known operations, so it would pass a changed `Receive` key. |
| A step with counts of zero | It lists nothing if the program ends or is held, and the 1 MiB limit on one step's requests would refuse long transactions. |
| A replay task that lists the unanswered operations and all cancellations | Chosen. |

The engine kept only the number of cancellations. New code could cancel as many operations but other ones, and then use
a reservation that was released. A transaction now also stores a hash of the cancelled IDs, which takes no space without
cancellations.

A step can be applied between the replay and the migration without changing the record hash, if it issues nothing. A
migration that was checked on a runnable transaction therefore always makes it runnable again.

## Who holds the cursor

A replicated cursor would let a migration outlive its client, but needs progress, reports and cancellation in the log.
Instead the client asks for one chunk at a time, and the cursor is a position in the timers, which every replica has.
That also paces the work. The cursor carries the last timer and transaction number of the scan's start; otherwise a dry
run would follow new starts forever. The cost is that a chunk repeated after a failover does not count what had moved.

One run of `TestMigrationUnderLoad -migrations 300000`: two groups of five processes on one shared machine (load average
10), records of one choice, and eight clients that each committed transactions in a loop. None failed. Each time is the
whole `reprise deploy` command.

| Command | Time |
|---|---|
| `--migrate --dry-run`, with the first upload | 1.51 s |
| No migration, already staged | 0.21 s |
| `--migrate` | 1.31 s |

Millions of transactions, and the effect on commit latency, were not measured.

## Pause

`Apply` voids the steps of a paused deployment, so the pause holds on every leader. Resuming walks the leader's work set
at the pace of a mass wake-up: queueing everything at once would count as backlog and refuse messages. A new leader still
decodes that whole set in one go, so a failover is slower while very many paused transactions are runnable.

## Removal

Deployment numbers were indexes into the root. They are now never reused, so that a stale step or status cannot name
another executable. The leader proposes a removal only without starts or tasks in flight for the deployment, and the
command carries the deployment's revision, so a reactivation in between voids it.

Deleting the file when the removal is applied would lose data: after a restart of the whole group, every replica applies
the old removal again, also if the same executable was deployed later. A replica deletes files only while its
deployment revision equals that of a serving leader.

## Messages that an older program cannot decode

Validating against every deployment with open transactions does not work. The key's owner does not know the other groups'
transactions, messages may precede their receiver, and a new message form would be refused as long as any old transaction
is open. Leaving skipped messages out of the record would change the operation numbers on replay. The leader validates
against the deployment of the receiver that it already predicts, which costs nothing while there is one deployment, and
docs/releases.md states the remaining limit.

## Simulation

The random workload now activates, rolls back, migrates and pauses. Seeds 1,000 to 3,499 passed; 168 schedules had a
migration, 154 a refused one and 210 a start during a pause. Removal is covered by a scripted schedule only.
