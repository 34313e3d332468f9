# An oversized body got a broken connection

**Found by** an independent test, by a model. A client that writes its whole body before it reads saw a broken connection, which means `outcome_unknown`, instead of the refusal.

**Cause:** a node read a refused body only within the limit.

**Fix:** it reads up to eight times the limit, unless the client awaits `100 Continue`. A larger body still ends the connection, because reading must have a bound.

**Test:** `TestOneRequestStaysWithinTheLimits`.
