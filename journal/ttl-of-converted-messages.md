# A converted message outlasted its TTL

**Found by** a review, by a model: [the proof](limits-without-a-fix.md) covered only the exported fields.

**Symptom.** A program of the first release sent a message with a TTL of 1 h. After the upgrade, it lasted as long as its receiver was open.

**Cause.** Format version 2 stored only the expiry, and a program's message has no receipt in the history. The bridge takes every TTL that may be the default for the default, because the opposite would lose messages.

**Fix.** Messages and transactions share one sequence, so each open transaction or message with a lower number bounds the time of the message. If the expiry is less than 7 days after that bound, the TTL was explicit, and the bound becomes its time.

**What remains.** Without such a row, a default TTL from six days ago and a TTL of a day from now have equal states, and need opposite answers. The same holds for a subscriber's copy, whose number follows no known order with its owner's rows, and for a restored cluster,
whose default TTLs can lack a time too. A message that may have the default TTL keeps no time: a lower bound would shorten its retention. It therefore still beats an `Until` from before the upgrade.
The sender's outcome in another group's history has the TTL, until it expires. A bridge that searches all histories for it was not built.

**Cost.** 24 bytes per such message during the import.

**Tests.** `TestEarlierTransactionProvesTheExplicitTTLOfAConvertedMessage` and `TestKnownIssueConvertedMessageOutlastsItsTTL`. They edit the rows of the present engine. The case was not run on the first release.
