# `restore orphans` gave a retry's reply to the first attempt

**Found by** an independent test, by a model.

**Symptom.** A named request for 5 is throttled until its timeout, and the program retries it for 105. The orphan had the body for 5 and the reply for 105, so the release booked 5 without a complaint.

**Cause.** The list had one line per key, with the first body and the last reply. A retry keeps the key by design.

**Fix.** A retry with other content replaces a line that has certainly had no effect, and otherwise gets its own. The restored first attempt then matches nothing, and the release reports an orphan.
Two lines in every case would have sent the operator to ask the service about a key that it has processed, with the same wrong result.

**Wrong guess.** The first attempt looked for the failure among an entry's replies. A timeout is no reply: the engine records it by itself.

**Test.** `TestOrphansGiveTheReplyToTheRetryThatWasProcessed`, on real processes.
