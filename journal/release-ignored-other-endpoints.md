# The release of one endpoint paid what the source had paid through another

**Found by** an independent test, by a model.

**Symptom.** A contract pays the carrier by wire on a proof, or refunds through the bank on a timeout. The source refunds after the backup. In the restored cluster the late proof wins, because timers stand.
`restore release wire` finds no orphan and pays. Only `restore release bank` then shows the refund as an orphan. With two contracts of opposite direction, no order of releases was safe.

**Cause.** An orphan is the only evidence that a transaction has taken another path in the source, and a release read only its own endpoint's list.

**Fix.** A release without orphans marks its endpoint as reconciled. The one that finds all endpoints marked ends all holds. Each release or booking first removes the mark, so a corrected list counts, and so does a further restore.

The first fix decided by the marks that it had read before the booking, so two concurrent releases each left the rest to the other. An independent test found that. Each now reads them after setting its own.
A bridge ignores the mark, so before the conversion the command fails instead of waiting for good. Its error names the equivalent steps, `--book-only` for all and then `--alone`.
Marks in the cluster registry would work there, but need a second protocol for a state that lasts until the conversion. `TestKnownIssueBridgeRefusesTheReleaseOfSeveralEndpoints` shows the refusal with a model of the bridge.

| Rejected | Reason |
|---|---|
| Refuse a release until the others are booked | A script that releases each endpoint in turn would fail. |
| Wait only for the endpoints in a transaction's manifest | One executable usually has them all, and a child can pay through any. |

**Cost.** The slowest service's list now delays all payments. `--alone` keeps the earlier behavior for an operator who knows that no transaction uses two endpoints. The promise check passes it, because it leaves one endpoint held on purpose.

**Test.** `TestReleaseSendsNothingWhileAnotherEndpointHasOrphans`, on real processes.
