# Developer trial

## Problem and method

The authors of the SDK and the commands had also written every program that used them. To find what a newcomer lacks,
a model wrote and operated a program from the docs, `go doc` and `--help` alone, and read the source only afterwards.
This was one trial by one model, not a study with people.

The program rents out equipment. It reserves a deposit, locks an entry of an inventory map, waits for the return or a
timeout, collects two inspections in parallel branches, fetches a signed damage estimate from a mock endpoint, and
starts a repair transaction at commit. The trial covered `reprisetest` and `reprise vet` with deliberate
nondeterminism, `reprise dev` with two groups, curl, the Go client, two incompatible versions and a compatible one,
a dry run, a migration, a pause, rollbacks, a held panic that a fix resumed, and export and verification.

## What worked

The program compiled and committed at the first attempt, and the mock's signature, written from the description in
configuration.md, was accepted. `vet` reported all three planted defects (clock, global variable, map order), and
`reprisetest` both of its own (random number, map order). Every migration verdict matched the documented rules. The
trial saw no wrong result.

## Findings that were fixed

| Finding | Change |
|---|---|
| After the documented "pause, then deploy the fix", `rollback` activated the paused deployment and printed only "Activated". That state refuses every start. | `rollback` and `deploy` warn, and name the `resume` command. |
| A refused migration said `operation 2 (OPERATION_KIND_SELECT) was recorded with digest ee9f...`, which does not identify a call. | For an answered operation, the reason describes the new request, with keys, amounts and timeouts. releases.md defines the terms. |
| Compatibility with open transactions could be tested only on a cluster, and a held transaction could not be resumed in a test. | `Transaction.Migrate` and `TryMigrate` in `reprisetest`, which call the engine's own check |
| A panic's diagnostic had 13 frames, of which the fifth was the program's. | The stack starts at the panic and omits the Go runtime and the step function. |
| `vet` before `go mod tidy` printed nine errors, each advising `go get` of an internal package. | One line that advises `go mod tidy` |
| `client.Value` printed as a list of CBOR bytes. | It prints as JSON. |
| `accepts 1 arg(s), received 0` did not name the argument, and a refused `remove` named no remedy. | Both do. |
| sdk.md and the SDK's comments called the sender authenticated; api.md said that it is not. | Corrected: it is not. |
| Not stated where needed: the default deadline, that a lock lasts through a suspension and what to do instead, that a migrated transaction pays a changed price, that a misspelled counter reads as 0, that nodes run `main` on upload | Added to the docs |
| The README linked neither the tutorial nor four other pages, and no page listed the commands. | Linked and listed. A test compares the list with the command tree. |

## Decisions

- **Warn, not refuse or resume, on activating a paused deployment.** Resuming would run code that an operator had
  stopped. Refusing would prevent rolling back first and resuming afterwards.
- **Describe only the new request.** Describing the old one needs its arguments in every record, which each
  transaction would pay for. The replay of a migration keeps up to 64 KiB of its requests instead; other steps keep none.

## Findings that were fixed later

| Finding | Change |
|---|---|
| A changed *pending* operation, the usual case, was reported by a cluster as two digests. | The reason describes the new request, unless the replay had too many to keep their arguments. |
| `Lookup` does not say what an open transaction waits for. | `reprise tx describe` does ([inspection.md](inspection.md)). |
| No command listed the IDs of held transactions. | `reprise tx list --status held` |
| An unknown method got a plain `404 page not found`. | It gets `unimplemented` with the known methods. |

Still open: an unknown channel's error does not list the declared ones.
