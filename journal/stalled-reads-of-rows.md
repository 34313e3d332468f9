# A stalled read of a row froze a node, or kept its callers

**Suspected by** a model that read the code of the [mapped segments](mapped-segments.md). It was reproduced on five processes, on a FUSE file system that blocked or failed the leader's reads of segments
after their pages were dropped. 2,000 suspended transactions then got their messages.

| Fault | The leader | All had committed after |
|---|---|---|
| A mapped read stalls | The whole process froze, also `/livez`, because a garbage collection waits for a goroutine in a page fault. It caught up afterwards, like a paused one. | 1.6 and 2.0 s |
| A mapped read fails with `EIO` | It restarted its replica until the fault ended. The process did not crash. | 1.5 s |
| An ordinary read stalls | It handed over after 1.8 s, but kept its callers. | Only after the stall: 12 and 22 s |
| The same, after the fix | | 3.8 s |

**Cause of the third.** The state stage refuses calls once it learns that the term has ended. It was blocked, while the node still answered the client's probes, so the client
kept it as the leader. That needs no mapping: a row above 16 KiB, or a value that is not cached, is enough.

**Fix.** The log stage reports that it has lost the leadership while the state stage is stalled. The node then ends its calls and refuses new ones, until that stage answers.

**Wrong guess.** `mincore` before each copy was expected to be the fix. It ended the freeze, but a checked copy took 1.8 to 2.3 µs, against 0.4 to 0.5 µs without the check and 1.7 to 2.0 µs for `preadv2`,
so the mapping would have gained nothing. It also revealed that the node that did not freeze was the worse one. The mapping stays as it is.

**Remains.** A frozen node cannot name the cause in its status. The others report it as unreachable.

**Test.** `TestLeaderReportsThatItsStalledStateStageHasMissedItsDeposition` in consensus, and `TestCallsEndWhenADeposedLeaderIsStalled` in the node. None in CI runs on real processes, which would need a mount.
