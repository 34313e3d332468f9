# A Select with two filters on one key skipped publications

**Found by** an independent check of transaction semantics, by a model.

**Symptom.** A loop over `Select(key.From("alice"), key.From("bob"))` got 50 of 100 retained publications. On a channel it got all
messages, but out of order.

**Cause.** The owner granted the earliest message of the first case that had one. The program then advanced the key's sequence past the
earlier publications of the other case.

**Fix.** Under format version 4, `findEarliestMessage` compares all cases of the address, for a new request, a wake-up and the leader's
prediction. The first case with a message still selects the address. The cost is one more search per further case of the same key.

**Test.** `TestTwoFiltersOfOneKeyReceiveAllMessagesInOrder`. Before the fix it got `b,a,a` instead of `b,a,b,b,a` on a topic.
