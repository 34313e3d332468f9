# `reprisetest` validates messages with the types of old versions

Found by an independent check of the clients, by a model. It is open.

**Symptom.** A release changed a channel's type from a map to a slice. A real cluster accepted the new message, and `reprisetest` refused it.

**Cause.** The registry of declarations is global to the process, and requires a payload to be valid as every type that is declared under its name.

**Failed attempt.** Commit `819cc15f` validated only with the types that the latest version had used so far. An independent check, by a model, showed that the kit then accepted
messages that a cluster refuses: for a waiting receiver of an earlier version, and on a channel that the latest version had not yet used. A silent acceptance is worse
than a visible refusal, so the commit was undone. An exact fix needs an API that assigns declarations to versions.

**Test.** `TestKnownIssueTestKitValidatesMessagesWithOldTypes`.
