# Diagnostics and secrets reached the wrong readers

Found by independent checks of clients and of suspected defects, by models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A `read` token got the value of a panic in `Validate`. | The reason for a rejected message is in the audit's record. | Such a record is withheld from all but administrators. Recording a fixed text would not cover stored records or deployed executables. | `TestRecordWithAPanicValueIsWithheld` |
| A header line in place of a header's name put its secret into the log. | The error quoted the name. | It names only the table. | `TestHeaderLineInPlaceOfANameIsNotQuoted` |
| A program's error was cut off after "; the transaction was held". | Diagnostics were recognized by short phrases in any message. | The markers are longer and depend on the abort code. | `TestProgramErrorThatResemblesADiagnosticIsUnchanged` |

Only an administrator can now verify an audit with such a panic. A program's error is still cut after the exact texts
`decoding or Validate panicked: ` and `; the transaction was held after panic: `, because stored outcomes have no separate field.

Still open: a 2xx reply that quotes a credential below 16 bytes, or an inline header under an unlisted name, is recorded
(`TestKnownIssueShortOrUnlistedSecretInASuccessfulReplyIsRecorded`). A signed reply cannot be masked, and discarding every reply that
contains a short value or a tenant's name would turn processed payments into unknown outcomes.
No node can tell `X-Access: VALUE` from `X-Tenant: VALUE`, or a quoted short value from the same bytes in an order number, yet one reply must be discarded and
the other delivered. By calculation, six given hexadecimal digits occur in 0.4% of 64 KiB hexadecimal replies. `header_files` states that a value is secret.
