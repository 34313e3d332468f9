# A deposed leader served the later pages of a list

**Found by** an independent test, by a model: a paused leader answered the second page from its old state, so lists omitted or repeated transactions.

**Cause:** only the first page confirmed the leadership. The list of reservations had the same mistake.

**Fix:** each page confirms it once. **Cost:** one round trip to a majority per page.

**Test:** `TestDeposedLeaderServesNoLaterPageOfAList`.
