# Matches are made by Apply, and the leader executes ahead

## Problem

The starting design has the leader choose each match and `Apply` validate it. That needs the matching rules twice:
once to choose, on a state that includes the leader's own uncommitted choices, and once to validate. It was there
so that a message, its match and the following step could share an entry.

## Options

| Option | Matching logic | Log rounds from proof to verdict, one group |
|---|---|---|
| The leader chooses, `Apply` validates | twice, plus a speculative overlay on the leader | 3 |
| `Apply` matches; the leader steps after it | once | 5 |
| **`Apply` matches; the leader predicts the match and steps at once** | once, plus a 20-line predictor | 3 |

The round counts are read off the protocol. I built only the third option; the second is what it degrades to when
every prediction fails.

## Decision

The only nondeterminism in a match is the order of commands, and the leader already fixes that by logging them. So
`Apply` matches, and writes the match into the record. Every step carries the hash of the record that it ran on, and
is void on any other record. That makes prediction a pure optimization: the leader looks at the first waiter of the
key, builds the record that would result, runs the step and logs it behind the message. Fetch replies use the same path.

## Details that were not obvious

- The hash must include the number of operations that the engine already knows. Without it, a step that was computed
  while an earlier one was in flight would issue the same operations again.
- A predicted step must not enter the log before its message. The message waits for an ID look-up on another queue,
  so the step is held until the message is confirmed, and dropped if it is a duplicate.
- A message that does not decode must not abort its receiver. Skipping it in the SDK works, but each skipped message
  grows the record, so a sender could reach the record limit. The leader therefore has the worker decode each payload
  before it logs the message, in the same exchange as the predicted step, and the sender gets the error.
