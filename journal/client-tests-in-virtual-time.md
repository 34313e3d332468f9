# The client's tests depended on the load of the machine

**Found by** two developers, both models: see [tests-on-overloaded-cores](tests-on-overloaded-cores.md). Repeating their runs showed three more tests.

**Cause.** The tests expected that no attempt fails, but ran on the real clock. The client abandons an attempt after a status probe of 1.5 s,
after 10 s without an answer, or when a follower has not answered for about 300 ms. A starved process exceeds these times. The client then retries,
and an unanswered batch reduces the send window. That is the documented behavior, so the tests were wrong.

**Fix.** The five tests run under `testing/synctest`, with the real client and API handlers on in-memory connections. The clock advances only while
every goroutine is blocked. The only change outside tests is a replaceable dialer. Assertions, limits and numbers of writes are the same.
The batching test spreads its writes over one virtual second, so that the queue always exceeds the limits of a request.
`make test-race` still runs the package alone, because its other tests use the real clock.

The failures are those of 10 processes on 4 cores, each running the package twice with `-race -short`. Each planted defect fails the new test.

| Test | Failures of 20: before, after | Planted defects |
|---|---|---|
| `TestWritesAreBatchedWithinTheRequestLimits` | 20, 0 | Batches of 20,000 writes, of 16 MiB, or of 256 KiB |
| `TestInspectionThroughTunnelDoesNotRetryAfterGroupTimeout` | 2, 0 | No retry timeout, or an attempt timeout of 9 s |
| `TestQueryErrorsNameTheUnavailableGroup` | 2, 0 | The wrong group in the error |
| `TestUnansweredCancellationsDoNotBlockOtherWrites` | 1, 0 | Cancellations in the batcher of starts |
| `TestCallsReachTheLeaderOfTheirGroup` | 1 (in a second series), 0 | `Duplicate` always false |

In the last series, `TestEndOfContextDistinguishesRefusedFromUnknown` failed in 1 of 20 runs: its final start reported `Duplicate`, presumably after
the client's own retry. It now runs in virtual time too, and passed 100 runs with `-race`. The series with 10 processes was not repeated for it.

**Wrong guesses.** Slow answers do not shrink the window; only attempts without an answer do. One further planted defect, a redundant prefix in
the error of a read, went undetected, because that assertion has always matched a substring.

**Not covered.** The package's other tests still use sockets and the real clock. A failure of one of them on overloaded cores remains possible.
