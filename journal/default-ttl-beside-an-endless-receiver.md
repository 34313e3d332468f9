# The guarantees overstated the default TTL

**Found by** an independent test, by a model.

**Symptom.** A contract without a deadline began to wait on day 9 for a publication of day 0, whose key lacked its ID. It was gone, although the guarantees said that the default TTL lasts while a receiver is open.

**Cause.** That sentence dates from when every transaction had a deadline. The fourth release has the same rule as this one: a transaction without a deadline retains such messages for 7 days of each stage.

**Fix.** The sentence now has that rule, as the godoc of `WithTTL` does, and the README lists the limit. A deadline, an explicit TTL or the ID in the key keeps the message.

**Rejected.** Retention for the whole life of a transaction. The owner cannot know which keys a program will use, so one nightly job would keep every message that its deployment declares. The planted bug `retention-never-ends` is that change.
