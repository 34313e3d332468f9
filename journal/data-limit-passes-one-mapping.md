# A test relied on a second mapping under a data limit

**Found by** a full run beside load. `TestShortageOfMemoryFailsOnlyTasksAboveTheLimit` then failed in 2 of 60 runs: 480 MiB were allocated under `ulimit -d 200000`.

**Cause.** Go maps its heap over addresses that it has reserved. A direct call showed that Linux lets one such mapping exceed the data limit, and refuses the next. The test passed only if the runtime needed another within 20 ms.

**Fix.** Under that limit the task allocates two halves. The assertion is unchanged, and 200 runs beside load passed.
