# Diagnostics for administrators only

**Problem.** Only the diagnostic of an open, held transaction was withheld from other tokens. On real nodes the same text
reached them in the message of a panic, of a deadline or cancellation after a hold, of a worker crash and of a replay
mismatch, and in the refusal of a start or message whose `Validate` panicked or crashed.

| Option | Verdict |
|---|---|
| A separate field in the outcome | Does nothing for stored outcomes, for groups at format version 2, or for text that deployed executables compose. It would need the filter as well. |
| **A filter at the node that answers the client** | Covers all of those. |

The filter replaces the whole message of three abort codes, and cuts any other after one of three markers. It depends on
those texts, so `TestOnlyAdministratorsReceiveDiagnostics` produces each on real nodes.

Audits are not filtered. A completion never has a panic's value or a worker's output, a change would break its hash,
and only a token that may read everything gets one.
