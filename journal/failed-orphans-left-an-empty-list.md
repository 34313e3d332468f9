# A failed `restore orphans` left a valid, empty list

**Found by** an independent test, by a model, by reading.

**Symptom.** The manual redirected the command to a file, and released with that file. After a failure the file was empty, which states that the service has processed nothing, so the release repeated every payment since the cut.

**Fix.** A failed command prints a line that `release` refuses. A killed one cannot, so the manual now uses `--output`, which creates the file only once it is complete.

Requiring a last line in every list would cover a kill with a redirection too, but breaks the lists of services and existing scripts.

**Test.** `TestOrphansGiveEachProgramTheRecordedReply`, on real processes, releases with the output of a failed command first.
