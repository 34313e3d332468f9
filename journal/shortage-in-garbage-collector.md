# A shortage of memory in the garbage collector counted as the program's crash

**Finder.** CI. `TestShortageOfMemoryFailsOnlyTasksAboveTheLimit` failed once, after many runs that had passed.

**Symptom.** Under `ulimit -d 200000`, a step within its memory limit got `worker_crash` with "exit status 2" and no explanation, instead of a machine fault. Repeating the test's two limits showed it in 1 of 600 runs.

**Cause.** The garbage collector of Go 1.26 does not check the result of the `sysAlloc` for its queue of spans. If the kernel refuses that mapping, the runtime writes through a nil pointer and prints `SIGSEGV` instead of "out of memory". The node recognized a shortage only by its text, and blamed the step. In the source of Go 1.26.8, every other call of `sysAlloc` on 64-bit Linux checks its result.

**Fix.** A crash whose traceback has a frame of that queue is a shortage. Treating every `SIGSEGV` as one was rejected: a step that crashes in C code would never abort.

**Failed attempt.** The first test only refused memory before a collection, and passed without the fix. The queue grows only with many spans of small objects that contain pointers.

**Regression.** An independent check, by a model, found that a panic whose text quoted such a frame never aborted. A frame no longer counts after a `panic:` line, which `TestPanicThatQuotesTheGarbageCollectorIsNoShortage` checks. A second check found that a logged `panic:` then hid a real shortage, so the runtime's `SIGSEGV` line discards it (`TestLoggedPanicHidesNoShortageInTheGarbageCollector`).

**Test.** `TestShortageDuringGarbageCollectionIsMachineFault` failed in 50 of 50 runs without the fix, and passes in 100 of 100 with it. The original test is unchanged, and its two limits pass in 8,000 runs.
