# A repeated resolution answered the next attempt

**Found by** an independent test, by a model, in four ways: the client's own retry of `tx resolve --failed`, a second run of a file, and a repetition
of `--reply` after a false `unavailable`, which paid twice or committed with an unpaid payee; and `unavailable` for a resolution that then took effect.

**Cause:** a resolution named only the key. `failed` and `send` let that key leave again, and `Apply` looked for a repetition only if nothing was pending.
Without `--key`, the command chose whichever request waited by then. The operators' calls reported a lost response as `unavailable`.

**Fix:** a request has an attempt ID: a hash of its key, its operation, the last `send` and the restore that holds it. It needs no new state.
A resolution that names one applies only to it, and its own ID derives from its content, so a repetition in any later call succeeds without an effect.
One that names none and would let the key leave again applies only to the first attempt. The command selects a key only in a transaction without resolutions.

Every operator's call that writes (resolve, extend, quarantine, placement, restore, registry, deleting messages) tracks its attempts, and ends in
`outcome_unknown` if one may have applied. Two of them had the node answer `not_leader` after proposing. `tx extend --by` no longer asks for a repetition after a partial effect.

An independent check of the fix found that a repetition without `--key` still answered the request of the next stage, because resolutions stayed in the outcome of their stage.
They now pass to the next one.

**Rejected:** counting every possibly processed attempt. An idempotent request retries every 5 s, so a file could never answer it. Counting the interventions:
only the latest 1,000 are kept, so the count can fall back.

**Found on the way:** `restore release` dropped `reply_headers`, because the client did not copy them.

**Cost:** a second `failed` or `send` under one key needs the attempt, and a second resolution in one transaction needs `--key`.
Two restores of one backup give equal attempt IDs, so a file of the first must not be applied to the second.

**Tests:** `TestRepeatedResolutionAnswersNoLaterAttempt`, `TestOperatorsCallHasTheEffectThatItReports`.
