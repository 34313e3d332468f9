# The console rounded decimal amounts

**Found by** an independent check of the clients, by a model.

**How it showed.** The API returned 99999999999999.99 and 19.90, and the console showed 99999999999999.98 and 19.9. The stored values were right.

**Cause.** `parseExactJSON` kept the source text only of large integers.

**Fix.** Any other number whose text JavaScript would change becomes `JSON.rawJSON`. The API has no floating-point field, so this affects only payloads.

**Test.** `TestConsoleKeepsTheDigitsOfNumbers`, which failed before the fix. It also showed `1e400` as `null`, and `-0` as `0`.
