# Diagnostics reached tokens without the scope inspect

**Found by** two independent tests, by models. The audit of a follow-up that called `GetParentAbort` had its parent's panic. The error of `WaitForArchive` had the archive's path.

**Cause:** the filter knew only rejected messages as diagnostics in a record. The wait returned the alarm's text.

**Fix:** one function gives the public form of an abort's message, for outcomes and for the aborts in a record. The wait names `cluster status` instead of the cause.
It stays open to every token, because any writer needs it before it forgets a write; the manual now says so.

**Test:** `TestOnlyAdministratorsReceiveDiagnostics`. The text of the wait has none.
