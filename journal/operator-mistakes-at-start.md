# Starts that damaged other files, failed after a move, or raised an old alarm

**Found by** independent checks of operations and of the journal's leads, by models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node on another cluster's directory left its registry there, and the owner no longer started. | The registry was stored while the replica checked the identity. | The identity is checked first. | `TestNodeWritesNothingToTheDirectoryOfAnotherCluster` |
| `dev --data-dir` overwrote the topology of `cluster init`. | Any valid topology counted as that of a local cluster. | A directory without node directories is refused. | `TestDevRefusesTheDirectoryOfAnotherTopology` |
| A replaced node that moved again with its disk tried to listen on its previous address. | Its outdated registry overrides the file. | It uses the file's address if it cannot listen, and starts again by itself once the registry agrees with the file. | `TestReplacedNodeStartsAfterASecondMove`, for the first half |
| The alarm `dissent` returned after each restart. | A restart replays the last 64 entries. | A mismatch in an entry from before the start counts only while the transaction is undecided. | `TestRestartEndsTheAlarmOfAMismatch` |

The report suggested comparing the file's generation with the registry's, but a file has none. A marker file for `dev` would have refused existing local clusters.

The test of the second move timed out once under the race detector. Each start allocated 8 GiB to request huge pages, which is cheap only once per process.
That now happens once, and not in this test.
