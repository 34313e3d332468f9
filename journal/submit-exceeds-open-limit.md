# One Submit exceeded max_open_transactions

**Found by** an independent test, by a model: with a limit of 100, one request opened 10,000.

**Cause:** admission measured the load once per request.

**Fix:** it measures again when the unfinished starts reach the remaining count, so the rest of the request gets `overloaded`. The limits in bytes can still be exceeded by one request of 8 MiB.

**Test:** `TestOneRequestStaysWithinTheLimits`.
