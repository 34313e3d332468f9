# A held message outlived its deduplication

**Found by** an independent check of the core on real processes, by a model.

**Symptom.** A transaction held a message beyond its default TTL, and then aborted. The client's repetition had been accepted meanwhile, so another receiver got the message twice.

**Cause.** Only the timer of a listed message renewed its receipt.

**Fix.** Under format version 4, the grant of a message with the default TTL has a timer of its own, which renews the receipt daily from the end of that TTL.
A message for several consumers also keeps its record while it is held. Its last holder used to take it over and lose their number, which the receipt's digest covers.

**Cost.** One timer and 8 bytes for each such grant. A grant from before the raise to version 4 has no timer.

**Test.** `TestHeldMessageKeepsItsDeduplication`, which failed before.
