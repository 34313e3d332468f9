# A replaced bridge served a revoked token

**Found by** `TestUpgradeCheck`, in one full run. It had passed more than ten times before.

**Symptom.** A stream delivered an outcome 3.2 s after the revocation of its token had returned. It had been opened in the moment of the conversion.

**Cause.** To fail no call, the bridge keeps its connections after it has passed its port to the successor. It no longer synchronizes its registry, but
relies on its last lease for up to 5 s. A revocation reached the successor at the node's address, and so did not wait for that lease.

| Option | Result |
|---|---|
| The bridge drops its lease when it passes the port. | Every delayed wait and stream fails, which the pause is meant to avoid. Not built. |
| The successor's answer tells the writer to wait. | A bridge that has not been replaced yet can be the writer, and ignores the field. Not built. |
| The successor delays its answer. | That also delays the repairs within a synchronization, and thereby its own first lease. Not built. |
| **The successor stores the entries, but answers with an error until that lease has ended.** | Every writer then treats the node as missed, and waits for a lease. |

All nodes are in that state together, so a successor begins its own writes 7.1 s after its takeover.

**Cost.** A write to the registry in the first seconds after an upgrade takes up to 7 s longer, or has to be repeated.

**Test.** `TestWriteOutlastsTheLeaseOfAReplacedBridge`.

**Still open.** A wait or stream that outlasts the bridge's lease ends with `unavailable`, which the clients retry.
