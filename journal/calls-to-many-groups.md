# The client's calls to many groups, and the fetch

## Problem

On 48 groups at 30,000/s ([time-at-full-size.md](time-at-full-size.md)), 19 of a contract's 82 ms passed outside its home leader. A `Submit` took 11 ms in the server, but a start's
acknowledgment 27 ms at the player. The player made 28,000 calls/s of two writes each, and used 4.7 of its 8 cores for them, while its host withheld another. Serving them was 12.5% of a leader's profile.

A batch waited at most 2 ms, whatever the size of the cluster, so the calls grew with the groups and not with the load. In a local profile a call cost the client about 130 µs, spread over
`net/http`, Connect, system calls and the scheduler, without a dominant function.

## Options

| Option | Assessment |
|---|---|
| **Starts wait for up to 160 µs per group, from 2 to 10 ms** | No proof waits longer, unless it precedes its contract. |
| The same for messages | It would save about as many calls again, but adds about 2 ms to every proof on 48 groups. Not built. |
| Starts and messages in one call | The answer waits for the first steps, and refusals of starts would slow messages. |
| One stream per group instead of calls | It removes the cost per call but not the packets, and is a new API. |

`TestCallsWithStartsDoNotGrowWithTheGroups` offers 30,000 starts/s in virtual time to servers that answer in 20 ms:

| Groups | Calls/s before | After |
|---|---|---|
| 24 | 11,800 | 6,500 |
| 48 | 19,700 | 7,800 |

Up to 12 groups nothing changes. `BenchmarkContract` on 48 groups shows no difference beyond its noise (115-148 µs per contract before, 100-151 after, three alternating runs on a busy machine),
because its servers answer in 2-4 ms, so that answers clock the batches. **The effect on latency was not measured alone.**

## The fetch is unchanged

In the same run a typical fetch took 10.2 ms: the feed's 5 ms, and a TCP round trip whose smoothed value was 4.4 ms on those leaders. The whole path with its signature was 5.7% of a leader's
profile, or about 80 µs per request. Its slow cases followed the steal time of the feed's machine. So the earlier 16-82 ms were probably the one feed of that run, which was not sampled.

`max_concurrency` bounds the cluster's requests in flight, as promised, so the rate is at most that number divided by the feed's latency: 400,000/s at 10 ms, and 45,000/s at 90 ms.
Lending slots between groups would not help, because all groups are equally loaded. A slow service needs a higher setting.

## Wrong guess

The player limits its threads to four, and used 3.4 cores. But that limit applies only to a cluster on the same machine.
