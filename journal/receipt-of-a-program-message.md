# A program's message could make a client's a duplicate

**Found by** an independent tester, a model, by reading. It was reproduced in the engine.

**Symptom.** A program's message that outlasted its default TTL of 7 days got a receipt. A client's message with the same key, sender and ID would then be a duplicate or a conflict, and never arrive.

**Cause.** [Each extension writes a receipt](kept-message-deduplication.md), and a stored message did not say who had sent it.

**Fix.** It does now, also across a move, at two bytes per message of a program.

**What remains.** A message from before the upgrade counts as a client's, because a missing receipt could deliver a client's retry twice.

**Test.** `TestRetainedMessageOfAProgramGetsNoReceipt`.
