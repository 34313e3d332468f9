# The losing case of a Select hid its message

**Found by** independent checks of transaction semantics and of client histories, by models.

**Symptom.** Other receivers timed out or got later messages first, and a message could expire undelivered.

**Cause.** Each owner granted its share of the cases, and learned only a round trip later that it had lost.

**Fix.** Under format version 4 such a grant is a fence (`fence.go`): later messages and timeouts of the key wait until the home group
confirms or releases it. A released message goes to the waits that began before its expiry.

**Cost.** One more message between groups. Such receivers take one message of a key per round trip, and an unreachable home group
delays the other receivers of that key, whatever their filters.

**Tests.** `TestLosingCaseNeitherHidesNorReordersMessages` and `TestRandomSelectsAgreeWithASequentialModel`.

**Still open.** A grant to [a wait that is cancelled](cancelled-wait-hides-message.md) hides its message until the release arrives.
