# One wrong clock decided about credentials

Found by an independent check of clients' histories, by a model, on real processes. A leader whose clock was 2 h ahead refused 20 of 20
messages as expired. A follower 1 h behind accepted an expired token. A node whose clock preceded its certificate did not start. By the
code, a forward jump also deleted revocations from a store that still counted as intact. Every check used the node's own clock.

The registry's exchange, once per second, now carries each node's clock. Tokens and handshakes use the median of the group, and an entry
is deleted only once three clocks have passed its expiry. The replica's group clock was rejected, because a node authenticates while
it runs no replica. A clock that precedes the node's own certificate counts as the time of its issue. The registry's lease also ends
by the wall clock, so that it does not outlast a suspension.

Tests: `TestWrongLocalClockDecidesNoExpiry`, `TestNodeStartsWithAClockBeforeItsCertificate`.

Still open: before its first handshake a node has no clock but its own. It does not start if that is beyond its certificate's expiry
(`TestKnownIssueNodeDoesNotStartWithAClockBeyondItsCertificate`). If it is far behind, the node needs two peers whose certificates are
at most a day newer than its own.
