# Messages to waiters filled all five disks

**Found by** an independent test, by a model.

**How it showed.** 10,000 admitted contracts each got a document of 40 kB, on file systems of 300 MiB. No message was refused. The group lost its leader,
and `Cancel`, `Terminate` and deadlines could free nothing, also after a restart. An outage of the archive filled disks below 6 GiB in the same way.

**Cause.** The limits of the state refused only starts. Nothing measured the history, the data, the log or the free space.

**Fix.** One measured quantity covers all sources: each node reports its free space five times a second, and the leader takes that of the best majority.
A fuller minority refuses nothing, and fails as before. The reserve has 1.5 times the state, because an ending transaction is copied to the
history before a snapshot frees its row. It also has a copy of the counters and maps, and a margin.

| Margins above the reserve | Effect |
|---|---|
| 2 | The node keeps half a margin of log, deletes its spare segments, replaces its snapshot every few seconds, and has the alarm `storage`. No shard moves to the group. |
| 1 | Starts and messages above 1 KiB are refused. Large steps that start or continue wait. |
| 0.5 | Answers above 2 KiB wait. |
| 0 | All messages are refused. Fetches wait, and so do [steps](limits-for-programs.md) that are large or cause further work. |
| -0.5 | Only small last steps are left, with cancellations, terminations and deadlines. |

The leader subtracts three times what it has logged in the last second, since no measurement shows that yet. Messages above 1 KiB are also refused at twice the limits of the state.
Log segments have at most 1/64 of the file system.

**Failures and wrong guesses.**

- The first version ignored the rows in memory. The next snapshot wrote them, which used up the margin that was meant for small messages.
- It paused wake-ups only once the reserve was reached. Twelve entries with 4 MiB of answers each were in flight by then, and a node used 102 MB of 64 MiB.
- It then paced the allowance of the backlog by the free space. An independent test, by a model, found five holes, all from growth that another group causes:

  | Hole | Fix |
  |---|---|
  | The answers of another group filled the home's disks: 12,000 reads of one value of 60 kB. | Each group announces how many bytes of answers may be in flight to it. Every entry carries these limits (`Entry.group_limits`), and `Apply` defers the excess, as it does for a full outbox. |
  | A paused backlog also stopped lock grants, searches and deletions. | Those limits replace the pause. A grant takes effect at once, and only its delivery waits. |
  | Small last steps were exempt in every group, so other groups could write without bound. | Only the home exempts them. Operations count as well as effects, and a client's start is refused for any group that its first step names. |
  | The copies of publications filled a subscriber's disks. | The owner refuses a publication once its outbox exceeds the room that a subscriber has announced. |
  | A drain copied history into its target until that had no leader. | The source begins no move, and pauses the copy, while the target is within two margins of its reserve. |

- With a small limit, an idle owner delivered one outbox of answers per second, because only its heartbeat logged an acknowledgment. It now proposes an entry for that.
- A request was measured once, so one batch of documents could take the whole margin of a small disk. Each write now counts, at six times its size.
- Rows in memory counted once before a snapshot had dumped them, and three times afterwards. The reserve then grew by itself, and refused the small messages for good.
- Large answers stopped at the same level as fetches and small messages. In an independent test, by a model, one publication took the room that its 3,800 paid receivers needed to end.
  They now stop half a margin earlier, and small answers pass them (`TestContractsEndAfterAWakeUpHasFilledTheDisks`).
- A wake-up still overshot by up to 25 MB of rows. The first guess was lagging followers, so each measurement now names the state that it includes. It recurred on an idle
  machine: many entries use the limit of one tick. A group's own answers now have a quarter of the limit.
- A node with damaged data and little space crashed, because it had no log to shorten. The simulator's seeds from 2,000,000,000 on, which vary the free space, found that.
- A job with large stages ran down to the reserve, and so stopped the proofs of all contracts. It now stops where starts do.
- A buffer could have 1 GiB on any disk, so on a small one it refused all starts before any sender. It now has at most a quarter of the state's limit on disk.
- With the state counted once, 4,000 simultaneous deadlines needed 1.2 times its size, and two nodes ran out of space for a moment.
- The counters and maps were left out. A job that wrote map entries then filled the disks twice over: the write-back cache hid its changes, and Pebble's compaction
  copied them while the snapshot linked the old files.
- A ballast file was not built. It would occupy its space on every node of every local cluster.

**Cost.** A disk must have the reserve and one more margin free for starts to be admitted. A follower that lags, and the archive, need a snapshot sooner on a disk that is nearly full.

**Limits.** A cancellation stays pending behind a deferred answer, which preceded it (`TestKnownIssueCancellationWaitsForADeferredAnswer`).
Delivering it would let a mass cancellation copy every message into the history, which is what the reserve cannot hold. A foreign process can still take the reserve. If the history fills the disks, the group admits starts again only as `retention` passes. If the counters and maps do, it needs larger disks or another group.

**Tests.** `TestMessagesToWaitersLeaveAReserveOnDisk`, `TestWakeUpsAndFetchesLeaveAReserveOnDisk`, `TestHistoryOfAJobLeavesAReserveOnDisk`, `TestMapEntriesLeaveRoomForASnapshot`, and those of `full_group_test.go`. They use `--inject-disk-bytes`, because a test may not be allowed to mount a file system.
