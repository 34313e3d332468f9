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

## Codecs per declaration, and values off the heap

With the replica's loops no longer the limit, workers took 48 of about 380 µs per contract. The goal was half of that. **It was
missed: the gain is 28%.**

A profile of a cluster at 30,000 contracts/s splits the 48 µs into 39 for the tasks, 3.2 for the pipes, 1.7 for the runtime's monitor
thread, and 4 for the decoding of tasks and the scheduler. Within the tasks, allocation takes 7.1 µs, the suspending panic 3.0, and no single
function more than 1.6. Marking and write barriers take 0.6 µs, so the guess that the collector explains the distance to the benchmark was wrong. That distance
was smaller than it seemed: a contract has ten tasks since one follower replays up to the fetch, and on a busy machine the benchmark
needs 27-55 µs (median 37) for them instead of the 20 of an idle one. It now runs these ten tasks for 256 different contracts.

Alternating runs could not resolve a few percent. The variants therefore ran **at the same time on one core**, 50,000 contracts each,
and the table compares their CPU times on five cores. The times include the benchmark's set-up. Steal time was not recorded; it applies to all variants alike.

| Change, each against the last one kept above it | Time | Allocations | Bytes |
|---|---|---|---|
| Before: one `uint32` field had moved the freight input to the CBOR library | | 162 | 5,861 |
| Unsigned and named scalars are flat (commit 6210bdf) | -7 to -12% | 135 | 6,427 |
| Codecs per declaration, and values off the heap | -21 to -30% | 37 | 1,527 |
| One frame and one allocation less in the suspending panic | -1 to -3% | 33 | 1,431 |
| The input of a digest is encoded in one forward pass | -3.5 to -5% | 33 | 1,431 |
| Dropped: word-wise UTF-8 check for 17 to 64 bytes (the benchmark has few such strings) | -1 to +1% | | |
| Dropped: a special case for one-byte lengths in `CutElement` | +1 to +3% | | |
| Dropped: decoding a choice with `wire.Reader` (on top of the previous row) | -1 to +1% | | |

The parts of the large step were not measured apart:

- A declaration resolves its `Codec` once. Fields are accessed by offset, in `payload/flat_field.go` alone, and fuzz tests compare all sizes of
  fields with the libraries. Keys are compared in their encoded form, starting at the expected field. Types that are not flat still use the libraries.
- Inputs, replies, results and reservations stay on the stack. `Validate` with a value receiver runs on a pooled copy. With a pointer
  receiver it may retain the pointer, so it gets a new one.
- Addresses and encoded values, which a program never sees, are in a buffer that the next task overwrites. Strings, which it may retain,
  share chunks of 1 KiB that are never reused.
- A `Receiver` holds its key instead of an address, and has 48 bytes. Its conversion to `Case` still allocates, because
  the argument of an interface's method escapes. So do the `Tx` and a key of several parts.

| Workers' CPU per contract in a cluster, one group | Before | After |
|---|---|---|
| 50,000/s offered, 32 otherwise idle cores, three alternating runs | 52.8, 55.6, 52.0 µs | 41.0, 36.9, 38.3 µs |
| Steal time of those runs | 1.8, 4.0, 0.2 s | 15.0, 0.4, 0.3 s |
| 25,000/s on 16 cores, one profile each, only the large step (steal 0.2 s) | 51 µs | 32 µs; 36 in a later run (steal 2.4 s) |

The first row is the CPU time of all workers over 4 s, divided by the offered contracts. It includes the yield of worker-exchange.md. No variant
sustained that rate. In the 32 µs, the exchange takes 5, the input 3.6, encoding the step 2.3, issuing operations 2.2 and the panic 2.1. The profile is flat, so another
large gain needs fewer tasks per contract.
