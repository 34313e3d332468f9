# Searches for a message stopped a group

**Found by** independent checks of crashes and of transaction semantics, by models.

**Symptom.** 5,000 receivers with `From` and `Where` on a key with 200,000 messages, or ten receivers of 9,000 messages with several
consumers, stalled `Apply` on every replica, again after a restart.

**Cause.** The intersection of two terms needs one seek per message if the terms alternate, and a receiver skipped every message that it
already held. Each request repeated the whole search, without a budget.

**Fix** (`messagescan.go`).

- The searches of one entry share the ranges that they have skipped. This changes no result, so it also applies to entries of format
  version 3, and lets a stalled group continue.
- Under version 4 the seeks of an entry have a budget. A search that exceeds it continues from a replicated cursor. Later receivers of the key
  queue behind it, its timeout waits, and messages that expire meanwhile are kept for it.

**Rejected.** A cache that outlives the entry: it would differ after a restart, and so could not be combined with a replicated budget.
Handing the search to the wake-up queue: that visits every waiter for every message. An index of pairs of terms: up to 136 items per message, and
three terms would still alternate.

**Cost.** A waiting `Select` stores its start time, 8 bytes. Searches in different entries still repeat each other's seeks.

**Tests.** `TestApplyDoesLinearWork` (`interleaved terms` and `shared messages`, whose statements per element grew 27-fold and 20-fold for 16 times the
size), and `TestLongSearchesKeepTheOrderOfReceiversAndMessages`. The first attempt failed the former: a search that ended right after a skip replaced
the long range by its own short one.
