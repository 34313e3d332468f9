# A new leader deferred a deadline after its fetch had ended

**Found by** the simulator's check of deadlines, in a random schedule with an outage. A transaction was undecided 5 entries and 26 ms after its deadline.

**Cause.** A new leader defers the deadlines of transactions with inherited fetches until its lease is exclusive. It kept a deadline in that list after the transaction's last inherited fetch had ended.

**Fix.** The deferral ends with that fetch. Safety does not depend on the list: the end of an inherited fetch still pauses confirmations until the lease is exclusive.

**Test.** `TestDeferralEndsWithTheLastInheritedFetch`.
