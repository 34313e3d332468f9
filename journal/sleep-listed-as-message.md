# A listing showed sleeps as waits for a message

**Found by** an independent check of the clients and connectors, by a model.

**How it showed.** `tx list --waits-for message` returned 5 of 6 sleeping transactions. The manual suggests that filter for finding contracts to cancel.

**Cause.** The scan decoded each transaction into the previous one's list of pending operations. The generated decoder reuses the elements of such a list without
resetting them, so a sleep inherited the groups of a receive.

**Fix.** Each transaction gets a new value. A search for other messages that are built from a truncated list before decoding found none.

**Cost.** A few allocations per scanned transaction; not measured.

**Test.** `TestScanTellsASleepFromTheReceiveBeforeIt`, which failed before the fix.
