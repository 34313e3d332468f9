# One outcome exceeded the 4 MiB of a stream's batch

**Found by** an independent test, by a model.

**Symptom.** `GetMany` of 2,200 values of 2 kB aborts with `limit_exceeded`. With its audit, that outcome made a batch of 4,206,109 bytes, which a gRPC client refuses by default.

**Cause.** Until the next step, a record could grow to 4 MiB, since that step may reject messages. The abort keeps it, and a batch cannot split an outcome.

**Fix.** Messages are postponed from 1.5 MiB on instead of 2 MiB, so the record ends at 3.5 MiB.

**Not covered.** An outcome that has such a record and over 400 kB of interventions or sent requests.

**Test.** `TestAbortForAFullRecordFitsABatchOfTheStream` in the engine. The script that found it passes on real processes.
