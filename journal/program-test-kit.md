# The test kit for programs

## Problem

A developer needs to test a program that waits for days in milliseconds, with the semantics of the cluster, and to
learn of nondeterminism before a replica does.

## Options

| Option | Assessment |
|---|---|
| A small interpreter of operations | Not built. It would be a second definition of matching, locks, expiry and aborts. |
| The simulator's five replicas | Not built. It links Raft and the storage packages into every user's test. |
| One `engine.State` per group, under ideal leaders | Chosen. The kit adds only admission, and links neither Raft nor Pebble. |

The kit has no encoder for keys or messages either. It runs the SDK's own call in a hidden program and takes the
effect, so `reprisetest.Send` is typed and accepts the SDK's options.

The engine only tells whether a timer is due. The kit finds the next one by binary search, in at most 63 probes,
instead of adding a method for it. A transaction that sleeps for a day costs 229 µs with all its replays
(`BenchmarkSkipOneDay`, shared machine).

## Several groups

The first kit had one group. There a request is answered within its own entry, so a buffered message always won against
`After(0)`, while on a real cluster it lost whenever another group owned the key. The default is now three groups, the
fewest in which a home and the owners of two keys can all differ, with the real chunks between them.

Delivering one chunk hop per round would let a transaction with local keys overtake one with remote keys, so whether
`RunConcurrently` exposes a deadlock would depend on the hashes of the test's IDs. Instead each round applies the leaders'
commands, exchanges chunks until none is left, and only then executes steps. Timers fire in every entry, also in those
that precede the answer of another group, as in production.

Each group numbers its transactions from 1, so the random seed includes the group's index.

## How many replays

Go starts the iteration of a small map at one of eight offsets, so two entries swap their order one time in eight.
By that calculation three replays miss the swap with a probability of 59%, and 64 with 0.02%. Only the last step is
replayed, because it repeats all earlier ones. Earlier steps are executed again only after a failure, to show the two
differing requests instead of two digests.

Replays within microseconds see the same `time.Now().UnixMilli()`, so there is one more at the end of the test, a
millisecond later. A replay inside `testing/synctest` would also reveal a dependence on the date. It was not built:
the runtime's pooled coroutines outlive a bubble. The analyzer covers that case.
