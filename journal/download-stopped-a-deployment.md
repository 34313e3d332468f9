# A download made a valid deployment fail

**Found by** a model, once, at the start of a benchmark on 48 groups.

**Symptom.** `Deploy` failed with `invalid_argument`: "the executable was released". No client repeats that code.

**Wrong guess.** The first reading blamed `DeleteUnused`. It cannot be the cause: no executable is deleted while one is being staged.

**Cause.** After a change of leader, the repeated request reaches a leader that has the deployment in its log, but not the file. That node stores the file and starts a worker for its manifest.
Meanwhile it begins to download the same file from a peer, and a download first stops the workers of its path. That the benchmark had this order of events is inferred: the only other caller of `Release` is excluded.

**Fix.** No download begins while `AddExecutable` waits for a worker. One that has begun earlier leaves an intact file alone, because a replaced file is not executable between its rename and its `chmod`.

**Test.** `TestRepeatedStagingSucceedsBesideADownloadOfItsExecutable`, on real processes, failed three of three times without the fix, with that message. The second half of the fix has no test of its own.
