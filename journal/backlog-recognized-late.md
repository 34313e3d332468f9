# A returning group's backlog filled the window once

Found by CI, when [a removal](stored-hashes.md#removal) shifted the simulator's seeds.

**Symptom.** When a group's queued messages arrived, up to 9 of 1,016 local starts were refused, in 3 of 8 seeds, although two thirds of the capacity were spare.

**Cause.** A trace of the scheduler every 20 ms showed all refusals in the first 120 ms. A queue became a backlog only when its next chunk was proposed, which was inside `Dispatch`. Its flow
stayed in the foreground for the rest of that call, and took the whole free window with weight 16. Smaller entries could not help.

**Fix.** The arrival of a chunk marks the backlog. Twelve of twelve seeds have no refusal.

**Tests.** `TestBacklogOfAReturningGroupDelaysNoLocalTransaction` in its original form, and `TestBacklogIsPacedFromItsFirstDispatch`.

## A busy group is still displaced

With 80% of the capacity in use, a third of the local starts are refused for 6 s. The credit of the chunks and that of their steps are together three times the spare capacity, and grow.

I let both credits stop at a share of the window, and return over 2 s if the clients alone stay above it.

| Share | Simulator: refused starts | Longest latency | Duration |
|---|---|---|---|
| No limit | 26-37% | 0.7 s | 8 s |
| 80% | 0-1.2% | 0.45-0.54 s | 18 s |
| 70% or 60% | None in 7 seeds | 0.37-0.45 s | 18 s |

**That was not kept.** `freight bench --case partition --suspended 1000000 --capacity 48300` met a host with much steal time. No run recovered, and the first of each build ended at its timeout.

| Build | Steal time, s | Backlog drained, s | Unaffected p99, s | Longest queue of chunks in the last minute, slots |
|---|---|---|---|---|
| Before | 1,397; 778 | 44; 50 | 62; 44 | 5,000; 3,000 |
| 70% | 583; 103 | 47; **98** | 34; 54 | 32,000; 108,000 |

The pairs are not comparable, but the quietest run was the slowest to drain, and its queue of chunks lasted 40 s. [Such a queue lowers the capacity](backlogs-outside-streams.md), which the simulator does not model.
Meanwhile that leader began 10,000 steps of its backlog per second, whose messages joined the queue. Untried: no step of a backlog while chunks wait.
