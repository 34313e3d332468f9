# One relay layer between groups

**Problem.** Streams and reads each repaired losses in their own way, with one relay at most, and calls over HTTP had none. Five known issues remained.
Two earlier fixes were undone because their repetitions congested a slow link: [relays](failed-link-between-leaders.md) and [repeated reads](repeated-reads-congest-link.md).

**Decision.** `replica/relay` numbers, acknowledges and repeats segments of 32 KiB from end to end, below both protocols. It repeats only after evidence of a loss.
This deleted the tests of routes to leaders, the streams' blind and rate-limited repetitions, repeated read requests to other groups, and the transport's counters.
A probe is an ordinary frame, so finding a leader through relays needs no rule of its own.

| Option | Result |
|---|---|
| Acknowledgments on each connection, in the transport | Not built: a relay's crash still loses frames, and the simulator would not run the code. |
| One sequence per peer | Not built: a chunk would wait for the state stage to release a read reply. Each stage has its own lane. |
| Progress per peer as the only reason to change a route | Failed `TestFlappingLinkDeliversARetransmission`: probes arrived, while one chunk was lost each time. Four losses of one segment now also change the route. |
| Resetting the receiver at each new session | Duplicates in 5 of 1,000 random networks, when a packet from before a restart arrived late. The receiver now keeps two sessions; 3,000 networks passed. |
| Calls over the same frames | Not built: status and upgrade calls must work without a running replica, and uploads would pass the state stage. |

**Calls.** They share the list of routes, and travel over HTTP. The earlier objection was that a dead leader looks like a dead link, so that
retries would nest. A failed call therefore only starts a search in the background, and the caller's ordinary retry uses its result.

**Model.** A path of at most three links that work in both directions must carry every frame once and in order, and a working direct link must be used.
`TestFramesArriveWheneverTheModelHasARoute` compares that with random failures, delays, resets and restarts.

**Cost.** `BenchmarkDirectFrame`, one run on a busy machine: 4.1 instead of 3.1 µs and three more allocations per frame of 4 kB, for both ends.
A frame above 32 KiB is copied twice more. A burst ends with one ping and its echo. Each node with a backlog for a dead node sends nine pings per 200 ms.
Three alternating runs of two groups at 10,000/s on an overloaded machine resolved no difference: 938 to 1,098 µs of CPU per contract before and 763 to 1,115 after,
with medians of 25 to 39 and 24 to 78 ms.

**Not measured.** Failed and slow links between groups were tested in virtual time only.
