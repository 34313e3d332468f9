# A leader's crash took a healthy follower out of its group

**Found by** a review of the guarantees, by a model. When followers began to [apply entries before their commit](commit-path.md), promise 5 got an exception without an argument.

**How it showed.** If only one follower had the leader's last entry, the other three could elect one of themselves. That follower then reloaded its snapshot and replayed its log,
which takes 10 to 15 s behind 3 million contracts. One further failure in that time stopped the group, although only two nodes had failed.

**Cause.** Raft elects any log that is as long as a majority's, and a replica cannot undo an entry.

**Fix.** A pre-candidate withholds its grants from Raft until each reachable peer has answered, and yields to a longer log (`consensus/longest_log.go`). It waits at most 0.1 s for a silent peer, and
0.5 s for one with a longer log. The reload also no longer waits 0.5 s before it begins.

| Other option | Why not |
|---|---|
| Apply only committed entries | A contract would take 12 instead of 9 round trips, and 12 instead of 7.4 fsyncs. |
| An undo log | Every table, cache and index of the engine would need one, and every entry would pay for it. |
| Followers acknowledge to each other, and apply at the commit | Each hash would come one fsync and half a round trip later, with four times the acknowledgments. |
| Keep voting during the reload | A commit needs three attestations, so the group would still stop. |

**What remains.** A follower that is cut off or paused during the election, or cannot lead, may still reload. It has a fault of its own then, and its recovery takes as long as after a crash. No election can
wait for it, and it cannot tell the last entry before a partition from any other.

**Cost.** In 1,200 simulated failovers of each kind, the time to the next commit was, as median, p99 and maximum in seconds:

| Silent nodes | Before | After |
|---|---|---|
| The leader | 0.91, 1.07, 1.12 | 0.91, 1.08, 1.42 |
| The leader and a follower | 0.93, 1.12, 1.52 | 1.03, 1.43, 1.72 |

A peer with a longer log that falls silent just after its answer adds up to 0.5 s. With a wait of 0.2 s for silent peers, the maximum was 1.92 s.

**Test.** `TestReachableFollowerKeepsTheEntriesThatOnlyItHasApplied`. Without the fix, the follower reloads in six of its eight cases.
