# A program's invalid message committed and was never delivered

Found by an independent check of the engine, by a model.

**Symptom.** `Send` of a value that fails `Validate` committed. The receiver rejected it and timed out.

**Cause.** The sender checked only that the value decodes.

**Fix.** It also validates, and aborts with `invalid_argument`. That costs one more decoding per message.
The test is `TestMessageThatFailsValidationAbortsItsSender`.

## Still open: rejected messages fill the record

Seventeen messages of 64,000 bytes that another deployment has accepted, and that the receiver rejects, abort it with `limit_exceeded`.
`TestKnownIssueRejectedMessagesFillTheRecord` shows it. These options were assessed by reading the code; none was built.

| Option | Assessment |
|---|---|
| Do not count rejected payloads | A record could reach 640 MB on every replica. Any lower bound only moves the threshold. |
| Wait instead of aborting | The record is still full after a migration. |
| Remove the payload from the recorded choice | The only bounded fix. It breaks the guarantee that a recorded choice never changes, on which the replay of fetches relies when it slices a record by an earlier length. |
