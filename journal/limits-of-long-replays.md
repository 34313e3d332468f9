# The limits of one step applied to a whole record

**Found by** two independent checks (connectors, stress), each by a model.

**How it showed.** After 800 steps of 2 ms, a transaction's fetch was never sent, or the transaction aborted with
`cpu_limit`. After a change of leader, each step of a long transaction took 400 ms instead of 2.6 ms.

**Cause.** The watchdog measured a task, and a task without a cached execution repeats every earlier step. Followers and
the last step never have the cache. A replay above 50 ms also ended the shared worker, and its isolated worker was stopped
afterwards, so the cache was never rebuilt.

**Fix.** The watchdog's times restart at each delivered choice. That alone leaves a transaction with one step above 50 ms
quadratic, so the pool retains up to eight isolated workers that have a cached execution, for 10 s, and gives them
their transactions' next steps. A failure in such a worker is repeated in a new process.

The watchdog is a part of each program's executable, which must be rebuilt.

**Cost.** One task can occupy a worker for the sum of its steps. Up to eight more processes are idle. A
[later fix](long-replay-blocks-its-batch.md) confines such tasks to isolated workers, and retains 32.

**Test.** `TestLongTransactionWithSlowStepsIsExecutedInLinearTime`.
