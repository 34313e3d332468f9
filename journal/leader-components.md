# The leader's components

[scheduling-stage.md](scheduling-stage.md) has since moved most of these components to a stage of their own.

Each component embedded `*Leader`. The proposer read from five components, and nearly all components wrote to it.

| Cycle | Resolution |
|---|---|
| Proposer and the others | `proposalQueue` takes commands and depends on no component. `proposer` fills in the other fields of an entry, and no component depends on it. |
| Proposals held admission's writes | Admission keeps them by entry, which costs one allocation per entry with writes. |
| Steps and congestion | The blocked transactions moved to `stepScheduler`. `congestionControl` only measures. |
| Backups wrote to fetches and deployments | Each handles `Entry.Resumption` itself. |

Interfaces for `engine.State` and `taskqueue.Queue` were not tried: arguments of an interface call escape, so each task would
be allocated. Tests use the real types. The simulator's digests of seeds 1 to 600 did not change.

## Reading order

A depth-first walk follows calls in source order, enters each function once, and resolves interface calls. A stay is a
run of entered functions in one file, and a return is a stay in a file that was entered before. The walk of a proof starts
at `CheckOwnership`, `Submit`, the flush of look-ups and `admission.handleApplied`, and skips the functions for
starts, cancellations, duplicates, failures and earlier formats. Cells are files / stays / returns.

| Walk | 12928a9 | 8bd9521 | After |
|---|---|---|---|
| A proof, in functions whose receiver or parameter is the admission, a request or a write | 3 / 7 / 4 | 5 / 10 / 5 | 2 / 3 / 1 |
| A proof, in all of package `leader` | 6 / 19 / 13 | 10 / 24 / 14 | 7 / 23 / 16 |
| Everything that `admitMessage` reaches in the module | 40 / 85 / 45 | 61 / 147 / 86 | 57 / 147 / 90 |

The stages are now in one file and in order. A walk that also enters the other components has no fewer returns, because each
call to one adds a return, and accessors have replaced reads of fields. No variant reproduced an earlier measurement's 16 / 45 / 29.
