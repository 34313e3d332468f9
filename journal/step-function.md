# The step function

All figures come from a shared 32-core AMD EPYC virtual machine. Its speed is bimodal: the same binary
takes either about 30 or about 50 µs per contract, presumably depending on the other hyperthread of the
host's core. Variants were therefore run alternately, and both the minimum and the median are given.

## Problem

A suspended transaction is data, so every resumption executes its program again from the record (commit 7882040). Keeping a
goroutine per transaction was not built. A contract therefore costs nine tasks per group: four steps on the leader, one validation of the proof, and four
replays. The starting design's earlier probes allow 26 µs for them, including the worker exchanges.
The same code must also support branches, long transactions, and programs that misuse `defer`,
`recover` or `runtime.Goexit`.

## The main branch runs on the scheduler's stack

A blocking call of the main branch runs the scheduler loop itself: it resumes other branches and
delivers choices until main is runnable. A program without branches therefore replays with plain
function calls. Only `Go` takes a coroutine. The alternative, a coroutine for every branch, is simpler
but switches twice per choice; it was not built.

`runtime.Goexit` cannot be recovered, and `iter.Pull` forwards it to the caller. One pooled coroutine
per batch contains it: the coroutine suspends inside a deferred call, and a disposable goroutine
receives the exit. The price is that a goroutine locked to a thread must not call the runtime.

## Cost of a contract

`go test -bench InProcess -cpu 1 ./examples/freight/settlement` with `GOGC=400`, 15 alternating runs:

| Variant | Minimum | Median | Worst | Allocated |
|---|---|---|---|---|
| A new `Execution` per task | 30.3 µs | 47.4 µs | 55.1 µs | 11.6 kB |
| One reused `Execution` (prototype) | 25.7 µs | 41.5 µs | 52.0 µs | |
| The same with a revocable handle (chosen; a later series, not alternated) | 32.8 µs | 43.3 µs | 57.3 µs | 5.9 kB |

Reuse was first rejected, because a `Tx` that a program keeps in a global variable would then emit
effects into another transaction. The `Tx` now holds the only pointer to the execution, and the
runtime redirects it to an immutable ended execution before the reuse.

The medians of single tasks are 2.8 µs (start), 4.2 µs (reservation answered), 4.9 µs (proof) and
6.2 µs (last step or replay). That misses the 26 µs, and the earlier probe's 1.8 µs per replay by a
factor of three. The profile is flat outside the libraries: decoding the CBOR input takes 20%, the JSON
request and reply 16%, and allocation 18%, partly within those. The panic that suspends takes 6%.
Generated decoders could remove most of the first two, at the price of a build step for every program.

## Long transactions

Re-execution is quadratic in the number of suspensions. From 16 choices on, main runs on a coroutine
that stays alive in an LRU cache of 32 MiB (estimated; about 2,000 executions).
`go test -bench Long -cpu 1 ./internal/program/execution`, all steps of one transaction, three runs:

| Suspensions | Every step misses the cache | With the cache |
|---|---|---|
| 100 | 2.3-4.0 ms | 0.27-0.34 ms |
| 1,000 | 242-285 ms | 3.6-3.8 ms |
| 4,000 | 4,098-4,220 ms | 16-17 ms |

Comparing the record's prefix is still quadratic, but it is a `memcmp` and does not show at these sizes.

Dropping an entry at its completion is not enough to keep the cache from hiding nondeterminism: a node
has several workers, and a former leader may hold an entry when it is asked to attest. So a cached
execution that ends is discarded, and the task is executed again from the start. That doubles a
linear cost and is included above. A randomized test compares each step of concurrent programs
between a warm cache and a new runtime.

## Semantics that follow from replay

- **Invalid arguments abort instead of returning an error.** Programs ignore the result of `Select`. If
  it could fail, an oversized key would pay a carrier without a proof. For the same reason a cancelled
  branch is unwound, and `From("")` aborts instead of matching every sender.
- **An invalid message stays consumed.** Releasing it would match it to the same receiver forever.
- **Credits and debits are summed separately.** With one running sum, overflow would depend on the order
  of a loop over a Go map. Likewise, the size of the effects is checked at the end, and message IDs
  are derived after sorting.
- **A held step reports no operations or cancellations.** The corrected deployment then has to match
  only the record, not the faulty step.
- **The random seed belongs to no branch.** Otherwise cancelling the first caller would strand the rest.

## Flat structs bypass the codec libraries

In a cluster's profile, CBOR and JSON took a third of the workers' time, because each of a contract's eight executions decodes
its input again. Instead of generated code, a struct of strings, integers and booleans gets a cached field list. Whatever
is unusual in the type or the data goes to the library, so errors do not change, and fuzz tests compare the two.

| One contract in process, four alternating runs | Time | Allocations |
|---|---|---|
| Libraries | 38.3, 36.6, 25.9, 44.2 µs | 153 |
| **Flat path** | 29.7, 28.8, 29.9, 32.4 µs | 114 |

The third run of the libraries presumably had the machine's fast mode. What remains is spread out: the input 15%, allocation 15%,
the panic that suspends 8%. In a cluster at 12,000 contracts/s, workers use 52-64 µs per contract, of which the tasks take 38-45 µs.
