# Reads of an unavailable group used up the memory of all reads

**Found by** an independent check of the [limits on responses](response-memory.md), by a model. Those limits introduced it.

**Symptom.** With one of three groups down, 32 to 100 clients that read 400 map keys delayed a read of the two healthy groups from 5 ms to up to 2 s.

**Cause.** The API server reserved 64 KiB per key for the whole call, from one first-in-first-out budget. It could not see that a read only waited.

**Fix.** The budget moved into `read.Coordinator`, and covers attempts instead of calls. A read that has failed once, or has waited 500 ms, continues in a second
budget. A large read is admitted only if it leaves as much free as it takes, up to 64 MiB, so a small one passes even in the first 500 ms.
The reservation now also lasts until the replica has finished, if the caller cancels.

**Rejected.** One budget per group, taken for each group of a read: a blocked read takes as much from the healthy groups as from the unavailable one.
Marking a group as suspect: a read that waits for one prepared key would have marked a healthy group.

**Cost.** All reads of a node share 512 MiB, and as much again for delayed ones, instead of 256 MiB per group. Throughput was not measured.

**Tests.** `TestReadsOfUnavailableGroupDelayNoOthers`, which replaces the server's expected failure, and `TestLargeReadsWaitForTheBudget`.
