# A lease for requests to endpoints

## The problem

A request can wait for its connection while its leader is paused. The successor finds the claim and reports `ErrOutcomeUnknown`, an operator asks
the service and finds nothing, and then the old leader resumes and writes the request. `TestRequestIsNotWrittenAfterItsFetchHasEnded` holds a TLS
handshake to show that on commit 12928a9, and the same after a cancellation.

## Options

A leader renews its lease with a read index every 188 ms. The lease lasts 750 ms from the request, and the goroutine that writes to the socket
compares it with the clock. The question was how a successor learns that it has ended. Only the last option was built.

| Option | Assessment |
|---|---|
| Rely on the election timeout of 900 ms | A transfer of leadership bypasses it, and so does a voter that has just restarted. |
| Always wait for 825 ms | It nearly doubles a failover, and makes a handover as slow as one. |
| Wait only if the state has a claim | The entry that ended the fetch can be committed without the old leader having applied it. |
| **Each vote reports whose heartbeats the voter has answered within 825 ms** | The successor waits only for those nodes, and only until they respond in its term. A voter of an earlier release reports nothing, which counts as all nodes. |

## Measurements

`TestFailoverTime`, 120 simulated failovers:

| | Median | p99 | Maximum |
|---|---|---|---|
| Before | 933 ms | 1,398 ms | 1,502 ms |
| With the lease | 931 ms | 1,089 ms | 1,388 ms |

The tails differ because the added messages change each seed's schedule. A handover with one node down takes less than 200 ms
(`TestHandoverDoesNotWaitForTheLease`). Without the wait, `TestSuccessorWaitsForTheLeaseOfALeaderThatMissesItsHandover` fails.

## What remains

A pause between the check and the system call, bytes that the kernel or the network still holds, and a suspension that stops the monotonic clock.
No sender can exclude these.
