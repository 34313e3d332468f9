# An undecided sender spread an outage to other groups

**Found by** an independent check of the fences, by a model.

**Symptom.** While group 2 was down, a transaction of group 0 credited a counter there and sent to a key of group 1. Receivers that
involved only group 1 then waited until their deadline.

**Cause.** The prepare in group 1 reserved a position, and its fence lasted as long as the sender was undecided.

**Fix.** The home group knows that no commit has been reported. After 1 s it withdraws the positions, and it renews them before it
commits (`withdrawal.go`). The messages are a RELEASE and an EXPIRE of a reserved operation ID, so an owner with format version 3
needs no change.

**Cost.** One timer for each transaction that sends to another group, and one more round trip if its decision takes over 1 s. Each
such sender can still delay the receivers of its key by 1 s.

**Tests.** `TestUnreachableParticipantOfASenderDelaysNoReceiver` and `TestRenewedMessagesPrecedeLaterTimeouts`.

**Rejected.** Preparing the owners of messages last adds a round trip to ordinary commits, and fails if one of two owners is down.

**Later.** The failure of the home group itself has [its own entry](fence-blocks-its-key.md).
