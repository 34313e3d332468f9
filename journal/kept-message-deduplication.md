# A kept message outlived the deduplication of its ID

Found in the project's own records, by a model, and reproduced in the engine's harness.

**Cause.** An open recipient extends a default TTL by a day at a time, but the receipt in the history kept the first expiry time. A retry
after 7 days and an hour would add a second copy.

**Fix.** From format version 4 each extension writes a new receipt. Its content digest covers the number of consumers, which the message now stores.

**Cost.** One receipt per kept message and day. A message for several consumers forgets their number if its last holder gives it back; a retry
after the next extension then gets `conflict` instead of `duplicate`, and still adds no copy.

**Test.** `TestExtendedTTLExtendsDeduplication`.

**Still open.** The default TTL ends for a message whose key has no transaction ID (`TestKnownIssueDefaultTTLIgnoresOtherKeys`). Nothing tells which open transaction
will ask for that key. Keeping all such messages while any older transaction is open would let one long contract fill the message buffer. This was not attempted.
