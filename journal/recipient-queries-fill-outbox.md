# Recipient queries accumulated in the outbox during an outage

**Found by** a review, by a model, as a lead without a test.

**Symptom.** While a group was unreachable, the outbox to it grew by one query for each message whose default TTL ended.

**Cause.** Such a message can be evicted while its query stays in the outbox, so the message limit did not bound the queries.

**Fix**, under format version 4. An outbox of 16 MiB gets no query for an evictable message. Its TTL is extended by a day, as if that group had a
possible recipient, and it stays evictable. Queries for the parts of a key are unchanged: their messages are not evicted before the first answer.

**Cost.** Such a message can outlast its last possible recipient, and the outage, by up to a day.

**Test.** `TestRecipientQueriesLevelOffDuringAnOutage`, with a limit of 8 KiB. Without the fix, 500 messages left 21 kB in the outbox.
