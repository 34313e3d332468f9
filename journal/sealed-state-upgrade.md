# Upgrading through a sealed state

## Problem

Each release kept the behavior of every earlier format version, so that old and new nodes could apply one log. That prevented the
changes of version 5, and mixed releases had their own defects. The data directories and backups of all three releases must still open.

## Decision

The old code stays in one executable, the bridge: the third release with a drain, a seal and an exporter. The present code reads only
the exporter's logical rows. The price is one pause of the whole cluster. [upgrade.md](../docs/upgrade.md) has the procedure.

| Question | Choice | Rejected |
|---|---|---|
| Work in flight | The bridge settles commits, wake-ups and streams with the log time stopped. A live cluster waits for its decisions. A backup or a held group reverts the undecided transactions, which run again. | Rows for prepares and chunks, which would freeze the old commit protocol in the importer |
| Who decides | Group 0's log has the commit or abort. The drain is a lease of 10 s. | State in the command, which can be killed |
| Raft | The same group continues with a replaced snapshot. The log is compacted up to it, so no old entry reaches a converted peer. | A new incarnation of every group |
| A node that missed the seal | It rebuilds itself like an empty disk. | Serving it the old log, as the initial design proposed: a converted peer would have to keep and send the old format. |
| The topology file | The bridge reads the same file, and ignores unknown fields. | A rewritten copy, which SIGHUP would have to keep current |
| The rows of a data directory | Piped from the bridge's memory to the converter | A file, which costs time and disk space in the pause |
| A trial conversion | None. A failure before the commit aborts the upgrade. Free disk space is checked against the state in memory, a lower bound: the bridge does not report the size of its data store, and the whole directory, with its history, would refuse disks that suffice. | Converting twice |
| Timers in the pause | The log time jumps afterwards, so every waiter whose lock timeout ended in the pause aborted, although only the pause had stopped the holder. The converter gives lock waiters monotonic timers. Other timers mean real time, and fire as after an outage. | The timer clock of a restore, which needs one logged resumption for all groups, and makes every timer late |
| Possibly damaged data of version 3 | Every group is held until none has a suspect key, or until the conversion quarantines them. | Extending the repair, which cannot know what was read |

## Measurements

One group with 3 million suspended contracts and 1 million accounts. Its five nodes shared one 32-core machine, which was busy with
other work. Each figure is one run, and the load differed, so the effect of the change is not isolated.

| Converter | Load average | Pause |
|---|---|---|
| Default heap settings and pipe | 150 | 54 s |
| A node's heap settings and a larger pipe | 90 | 33 s |
| The same | 70 | 25 s |

The drain takes about 1 s. The import needs about 17 s of CPU time and bounds the conversion; the export needs 7 s beside it, and loading
the new snapshot takes 6 s. The limit of 30 s was met once, and the goal of 5 s is missed. An import in parallel by shard is the next step.

## Wrong guesses

- A wait that its owner had ended during the drain was recognized by a bound on its time. The simulator, which exports every backup that it
  takes, refuted that in 3 of 2,500 schedules. The home and the owner now exchange a message for each such wait.
- A backup of the first release was assumed not to need the leader's repair of accept times. Without it, an explicit TTL of 6 h was
  extended like the default. The exporter now reads the backup's history, and a live cluster is sealed only after the repair.

## Open

The hold gives the replicas of damaged data the same map values, but does not remove every difference that the second release has
already produced. In one such cluster, 2 of 5 replicas differed and were rebuilt from the other three before the conversion. A group
without a majority for one state still needs a backup.
