# A reused term hid lost commits

**Found by** a model while it repeated the test of [old disks](old-disks-beyond-the-limit.md) under load. That test then avoided the case.

**How it showed.** A, B and C elect a leader and commit. A returns to an image from before that election, with its marker, and elects another leader
with D and E, in the same term. When B returned, its entries matched the new ones by term and index. It appended to them, took itself for damaged, and was rebuilt.
That discarded one of the last two copies of the commits, without the report `the group has lost commits`.

**Cause.** Raft identifies an entry by its term and index. A disk that forgets a vote breaks that.

**Fix.** Each node derives a digest for each term from its first committed entry with data, which contains a time. Snapshots keep the digests, and a leader sends them with
appends, heartbeats and snapshots. A node with another digest for a term halts with its data. It reads the digests of its stored log before it runs Raft, because it takes appends during its replay.

| Rejected option | Reason |
|---|---|
| Random steps between terms | The library counts terms itself, and a lost term could then be the higher one, which would halt the three other nodes. |
| A random number in the leader's empty first entry | The library creates that entry, and every reader of logs and archives takes its emptiness for granted. |
| Comparing the entry at the commit index | The leader may have compacted it. |

**Limit.** A node that has not stored the commit of any entry with data of that term still gives its entries up, like uncommitted ones.

**Cost.** 14 bytes in each append, and up to 16 times that in a heartbeat.

**Tests.** `TestNodeReportsLostCommitsWhoseTermIsReused` on real processes, and `TestHolderOfLostCommitsHaltsIfTheirTermIsReused`.
