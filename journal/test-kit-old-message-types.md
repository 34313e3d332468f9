# `reprisetest` validates messages with the types of old versions

Found by an independent check of the clients, by a model. It is open, and no fix was attempted.

**Symptom.** A release changed a channel's type from a map to a slice. A real cluster accepted the new message, and `reprisetest` refused it.

**Cause.** The registry of declarations is global to the process, and requires a payload to be valid as every type that is declared under its name.

**Test.** `TestKnownIssueTestKitValidatesMessagesWithOldTypes`.
