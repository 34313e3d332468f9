# `reprisetest` validated messages with the types of old versions

Found by an independent check of the clients, by a model.

**Symptom.** A release changed a channel's type from a map to a slice. A real cluster accepted the new message, and `reprisetest` refused it.
It also refused the old message before the release, and topics had the same defect.

**Cause.** The registry of declarations is global to the process, and requires a payload to be valid as every type that is declared under its name.
A worker holds one deployment, but a test holds all versions.

**Fix.** Each runtime of the kit records the types with which its programs wait on or send to a name. A client's message must be valid as those of the latest
version, and as the type of the key that the test passes. Workers record nothing and validate as before.

**Not built.** Checking only the key's type would always accept an old client's message. Checking only the last declaration would depend on the order in which Go
initializes variables, and not on `Deploy`.

**Wrong guess.** A `Tx` that is used after its end has no workspace, so the recording seemed to need a nil check. Its test passed without one, because `BuildAddress` unwinds first.
`TestSendWithEndedTxCausesNoRuntimeError` keeps that order.

**What remains.** Nothing links a declaration to a program before the program uses it. Until then, the key's type alone decides. So the kit accepts an old type
that a real cluster refuses, and that it refused before this fix, together with every valid message. `TestKnownIssueTestKitAcceptsOldTypeOnUnusedChannel` shows that.
An exact answer needs `Deploy` to take the declarations of each version.

**Tests.** `TestMessagesAreValidatedWithTheTypeOfTheLatestVersion` and `TestPublicationsAreValidatedWithTheTypeOfTheLatestVersion` fail without the fix.
`TestMessageMustBeValidAsEachTypeOfOneVersion` covers two types in one version.
