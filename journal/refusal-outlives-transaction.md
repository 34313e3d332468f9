# A refusal outlived the transaction that caused it

**Found by** a model, which checked the [earlier fix](one-scheduler.md#a-published-refusal-outlived-its-cause) for other ways in which a load ends.

**How it showed.** With `max_open_transactions = 1`, a client waited for each outcome and then started the next transaction. Its second or third start was refused
with "it has 1 open transactions", in 3 of 3 runs.

**Cause.** The leader renewed its published refusals when it answered a request, and at each tick of 10 ms. A transaction ends with an applied entry, which renewed nothing.

**Fix.** Each applied entry renews them too, while any is published. Outcomes leave after that.

**Cost.** One measurement of the load per entry, during overload only.

**Test.** `TestRefusalEndsWithItsCause`, which also covers the earlier fix.
