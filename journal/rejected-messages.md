# Messages that a receiver cannot decode

## Problem

A message is validated by the newest deployment, and its receiver may run on another. The receiver consumed such a message,
dropped it, and started its timeout again. The sender had an acknowledgment, and nothing showed the loss.

## Options

| Option | Assessment |
|---|---|
| Validate each message against every deployment, and match accordingly | Each new deployment would have to validate all buffered messages, and groups number deployments differently. |
| Cancel the operation | The message matches again at once. |
| Put the rejection into the next operation's digest | Old records no longer replay. The obvious remedy, a migration to a deployment that decodes the message, is refused as a mismatch. |
| Release the message, and leave the record as it is | After that migration the program uses the message from its record while another transaction consumes it too. |
| Release it, and append a marker to the record | Chosen. Every later execution skips the marked choice, whatever it could decode. |

The owner keeps the hold as an exclusion, and a migration removes it, so the corrected deployment receives the message
through its pending wait. The field that continues the timeout is outside the digest, which keeps old records valid.
