# A known ID with other content

## Problem

Admission compared only IDs. On real nodes, a deposit of 999 under the ID of a deposit of 100 was answered with `duplicate`, and
`tx start --wait` succeeded. A message with another payload was dropped in the same way. A parent that withdrew 700 committed
although its child's input was invalid. `TestKnownID` shows all of these on commit 12928a9.

## What is compared

| Question | Choice |
|---|---|
| A finished start | The program and input in its audit, which the history keeps for exactly the retention period. It needs no new data, and so covers transactions of format version 2. A digest in each outcome was not built: it would cost every start a canonical encoding. |
| When | In a second query, only for IDs that the look-up has found. Inputs with different bytes are compared off the loop, because one small batch can name 10,000 inputs of 64 KiB. |
| A message | A 64-bit digest in its receipt, 9 bytes encoded. The leader computes it, so that `Apply` does not depend on the canonical form. |
| Deadline and TTL | Not compared. A client that derives them from a fixed time sends another value in each attempt. |
| An omitted field against a zero one | A conflict. Only the program's type tells whether they mean the same, and a worker of protocol 1 cannot be asked. An explicit error is the safer mistake. |
| The offset of a time | Ignored, because the earlier Go client drops it. |
| Cancelling a committed transaction | An error. It had the same answer as the retry of a successful cancellation. |

`BenchmarkHashMessage` on a busy shared machine, three runs each: a payload of three fields took 11.9 to 12.7 µs through JSON text
and `encoding/json`, and takes 4.8 to 5.3 µs from the parsed items. A message without a payload, like a freight proof, takes 16 to 18 ns.
Neither runs on the loop.

One digest cannot match both the exact and the rounded form of a value. So a message that the earlier Go client has encoded
differently conflicts with its retry through the new client. Starts keep both forms and accept either.

## Starts by programs

| Option | Verdict |
|---|---|
| Validate in the parent's worker | Not built. The child may belong to another deployment, and the worker knows no IDs. |
| Decide in `Apply` at the prepare | Impossible: it reads no history and runs no user code. |
| Reserve at the prepare, and check afterwards | Not built. An unchecked start that conflicts with the history would make an identical one abort. |
| The leader logs a check, which reserves | Chosen. The check is a write in admission, so it is ordered with every client's start of that ID. It costs the parent one more entry in the child's home, and a second execution of the child's first step. |

- A parent that meets another's reservation with other content aborts at once. Waiting could deadlock two parents with two children each.
- A client's start of a reserved ID is refused until the parent is decided, because the parent may still abort. Holding the write
  would delay its whole batch while the parent's home is down. The code is `overloaded`, since `unavailable` makes a client change nodes.
- A parent aborts if the ID is past retention. A client can be told `expired`, but a parent would commit without knowing
  whether the child's work was done.
- The child starts on the deployment that accepted its input. The reservation counts as an open transaction there, which prevents its removal.
- A refused prepare is understood under version 2, so only the child's home needs version 3.
