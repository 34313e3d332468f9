# One invalid input failed a whole JSON Submit

**Found by** an independent check of the clients, by a model.

**Symptom.** A `Submit` got HTTP 400 if one input had 33 levels, `1e999` or 1,001 digits. The new test showed the same for a duplicate key and a lone surrogate.

**Cause.** One decoder converted the whole request, and stopped at its first error.

**Fix.** A lenient decoder splits the request into writes, and a strict one decodes each. Its error, also for an unknown field, is that write's result.
Malformed JSON, and nesting beyond the library's 10,000 levels, still fail the request.

**Cost.** Each write is scanned twice; not measured.

**Test.** `TestUndecodableJSONWriteFailsAlone`.
