# The default TTL lost a message whose key had no transaction ID

**Found by** an independent check of the defaults, by a model.

**Symptom.** A transaction slept for 20 days and then waited on a key without its ID. The message had expired after the default 7 days.

**Cause.** [The extension](default-ttl.md) asked only whether a key part is the ID of an open transaction.

**Fix.** The owner then asks each group for an open transaction that started before the original expiry, to the day, and whose deployment declares
the channel or topic. Later transactions extend nothing, so every message still expires.

**Cost.** Up to one exchange per group, surplus message and day. One transaction that lasts a year keeps the surplus messages of its deployment's
channels and topics for that year, and a full buffer refuses senders. That is visible and an explicit TTL avoids it, whereas the loss was silent.

**Later.** Such messages are now [evicted](retained-messages-cause-refusals.md) before a sender is refused.

**Tests.** `TestDefaultTTLOutlastsATransactionThatWaitsOnAnyKey` and `TestLaterTransactionDoesNotExtendTheDefaultTTL`.
`TestDefaultTTLOutlastsOpenRecipient` and `TestDefaultTTLLastsWhileRecipientIsOpen` had required the loss.
