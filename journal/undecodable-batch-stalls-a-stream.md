# A batch that a client could not decode stalled its stream

**Found by** an independent test, by a model: an input with an integer of 2,000 bytes made a Python stream neither continue nor fail.

**Cause.** Python refuses to parse over 4,300 digits. The client reconnected, and the empty first batch of each connection restarted its timeout. TypeScript had the same loop.

**Fix.** Python parses such integers through `Decimal`. In both clients, only a later batch of a connection restarts the timeout.

**Tests.** "Reports a batch that never decodes" in both clients, and `test_decodes_long_integers`.
