# A parent with costly children made its counters unreadable

**Found by** an independent check of the core, by a model. A parent that started 300 children with a first step of about 0.1 s stayed prepared for 23 s.
Reads of a counter that it credited failed with `unavailable`.

**Cause:** the check of each start executed the child's first step, although it only needs the validation of the input.

**Fix:** a new kind of task decodes and validates the input without calling the program. Earlier SDKs reject that kind, so the first step
confirms each rejection. In one run of the same case, the parent took 158 ms and no read failed.

**Cost:** one more short task for a rejected input, and for each start on an earlier SDK. Such an executable keeps the delay until it is rebuilt.
By reading, a check still waits while slow steps of its program have a backlog.

**Tests:** `TestParentDoesNotWaitForTheFirstStepOfItsChild`, `TestValidationOfAnInputDoesNotRunTheProgram`.
