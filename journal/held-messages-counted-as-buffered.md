# Held messages counted as buffered, and blocked their own commits

**Found by** an independent test, by a model.

**Symptom.** 3,000 contracts each received a document of 40 kB, paid, and then sent a short receipt. None committed: their steps waited for room in a buffer whose list was empty.

**Cause.** Two changes met. With [the load budget](entry-load-budget.md), a held message above 1 KiB keeps its own row, and the buffer's size was that of all such rows. Steps that send had just begun to wait at the buffer's limit.
Messages with several consumers had always been counted while they were held.

**Fix.** The size and the count of the buffer leave out a message that is held and not listed. It still counts towards the state.

**Test.** `TestHeldMessagesAreNotBuffered` in the engine. `TestContractsThatFillTheStateCanSendAndStartChildren` checks the size of the buffer on real processes.
