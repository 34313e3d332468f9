# A slow leader kept leading while it claimed requests

Found in the project's own documents, by a model.

**Symptom.** With one non-idempotent request per second, a leader with a slow disk still led after 30 s.

**Cause.** A claim within the last 5 s suppressed the handover, which would give it an unknown outcome.

**Fix.** The leader pauses new claims, as before a shutdown, and offers leadership once the replies are in the log. A pause ends after 5 s, so that one slow request
cannot hold back all others. The interval between such failed attempts doubles.

**Cost.** Each attempt delays non-idempotent requests by up to about 5 s.

**Tests.** `TestLeaderWithSlowDiskHandsOverBetweenClaimedRequests`. `TestLeaderWithStealTimeFinishesClaimedFetchesFirst` required the defect: no handover during 200
requests. It now requires one, and still a reply to each request.

**Still open.** Overlapping requests that outlast the pause prevent the handover (`TestKnownIssueLongClaimedRequestsPreventHandover`).
A handover without an unknown outcome needs a moment with no claimed request in flight, so new requests must wait as long as the slowest one takes. A longer pause was
therefore examined and not built: it would end other transactions' fetches by their timeouts, whereas the slow leader only delays them. The fix is that a former leader
passes its replies to its successor, which is a new protocol.
