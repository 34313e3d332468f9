# `restore orphans` altered the recorded replies

**Found by** an independent test, by a model.

**Symptoms.** After `orphans` and `release`, a program got the text of a 402 in quotes, and took another path than in the source. An HTML page, Latin-1 or a duplicate member made `release` refuse the file, also if the source had committed.

**Cause.** The list had room only for a JSON value. `orphans` quoted any other body, and nothing reversed that.

**Fix.** Such a body, and a refusal with white space, is a string with `reply_encoding`. The release marks it as verbatim, so the node skips its check for JSON. The program's own check remains.
A reply that the source could not use gets no `reply`, so the operator asks the service. No resolution gives `ErrUndecodableReply` again; `unknown` is the nearest.

Unquoting every string of a 4xx needs no new member, but is wrong for a service that answers with a JSON string. A separate member for the bytes would hide the line from the rule "without a `reply`".

**Test.** `TestOrphansGiveEachProgramTheRecordedReply`, on real processes. An unusable reply has only the finder's case.
