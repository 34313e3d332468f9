# An alarm outlived the resolution of its request

**Found by** a model, which read the tests for other uses of [the stale report](status-misses-skipped-replica.md).

**How it showed.** Directly after `reprise tx resolve`, `reprise cluster status` still had the alarm `unresolved_request` and failed, in 3 of 3 runs.
`TestOneAddressIsEnoughBehindNginx` runs those two commands in a row if the order of a map puts the status first.

**Cause.** The count of such requests came from a report that was up to 200 ms old, as did that of the requests that a restore holds.

**Fix.** The dispatcher publishes a report in the batch that changes either count. The other parts of the report follow timeouts or gauges, and no answer.
Two tests of scopes now call `cluster status --wait`, because one status of a busy machine can also miss a node's answer.

**Cost.** One report per change.

**Test.** `TestAlarmEndsWithTheResolution`.
