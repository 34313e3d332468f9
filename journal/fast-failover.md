# Failover without the election timeout

## Problem

After a leader's process died, commits paused for 1.1 s (an earlier probe), although the kernel closes its connections at once. A closed connection does not prove that the
leader is dead, so its lease must run out before anything that contradicts its requests becomes visible.

## Options

Gaps are from `freight bench --case leader-death --scale 0.02 --rate 10000`, single runs on a busy machine.

| Option | Result |
|---|---|
| Elect at once, and serve after the lease | Not built. It saves at most 0.3 s. |
| Serve at once. Inherited fetches wait, and so do all outputs after an entry that ends one. | The successor served after 9 ms, but the gap was 667 ms. I had expected such entries to be rare. A quarter percent of the proofs race a deadline, so the first entry aborted a contract with an inherited quote. |
| Exempt read-only requests | Not built. It would be harmless and faster, but weakens the promise that no request is written after its fetch has ended. |
| Let the old leader check deadlines before it writes | Not built. Two leaders' clocks may differ by 1.1 s. |
| Defer only the deadlines of transactions with inherited fetches | Not built. It needs replicated state. |
| **Also defer all timers while inherited fetches wait** | 115 ms. Timers fire no later than when the group had no leader for that time, and commands check deadlines themselves. |

On the standard profile at 30,000/s and a quiet machine, two runs had gaps of 128 and 79 ms. The inherited contracts took up to 0.86 s.

`leader/fetches/earlier_leases.go` has the safety argument. The entry that ends a fetch can also be the old leader's own, committed but not applied there, so each replica tracks the last such entry.
The simulator's check for skipped deadlines now ignores entries without an allowance for timers in the first 1.65 s of a term.

## Split votes

Followers campaign 25 ms apart. I accepted split votes on slower links, and expected them to cost 0.3 s. An independent test with 95 ms each way had two splits and 3.1 s without a leader.
Pre-candidates whose requests cross now yield to the longest log of the lowest rank. 150 simulated failovers with 10 to 120 ms each way needed one election each.

## A second failure during the election

On 48 groups, killing a leader and a follower up to 0.15 s apart gave commit gaps of 1.1 s and more. The followers reacted only to the report about a known leader. In the simulator, a second crash
12 to 15 ms after the first reproduced gaps of 0.96 to 1.14 s.

My first fix began the turns again only when a candidate became unreachable. It failed the test: a voter that dies after its pre-vote leaves a candidate without a majority, and the node with
the longest log waits a whole timeout. Now each further unreachable peer begins them again, for the nodes that have not voted for a reachable candidate. All 448 simulated
double failures of eight seeds took less than 250 ms. The 48 groups were not measured again, and their gap of 5.4 s is not explained.

## Leases on slow links

A lease of 750 ms never became valid at a round trip of 800 ms. It now lasts four round trips, but at most 1.5 s: a restarted voter has forgotten its grants and must assume the longest, and
1.65 s keeps commits within 2 s of a crash. Renewals overlap, so that covers every round trip below the election timeout. A fixed 1.5 s would delay inherited fetches at every failover, and
storing grants would put an fsync before a heartbeat's response.
