# Sending a request at most once

This entry was written afterwards, from the commits and the entries that it names. Only its last section has measurements.

## Problem

A leader can fail between sending a request and logging the reply. Its successor cannot know whether the endpoint saw the request.

## Decision

Commit 76865a4 has both rules; no other was built.

| Endpoint | Rule | Price |
|---|---|---|
| Idempotent | Every leader repeats the request with the same key until a final reply is logged. | The service has to deduplicate. |
| Other | The request is claimed in the log first, and only the leader that proposed the claim sends it. A later leader that finds a claim records an unknown outcome. | One more log round, and an unknown outcome even if the request was never sent. |

The simulator catches both ways to break the second rule: the planted bugs `fetch-without-claim` and `resend-claimed-fetch`.
[fetch-client.md](fetch-client.md) explains why the HTTP client never resends by itself.

## What failed

| Failure | Change |
|---|---|
| A graceful stop gave every claimed request an unknown outcome. | The leader first waits for their replies ([bring-up-and-reload.md](bring-up-and-reload.md)). |
| A missing endpoint failed the fetch although nothing had been sent. | The request waits, unclaimed (05b56ee, [endpoint-misconfiguration.md](endpoint-misconfiguration.md)). |
| A claimed request that could not be sent, or got 401 or 429, was lost at a change of leader or failed. | The claim is released between attempts ([fetch-certainty.md](fetch-certainty.md)). |
| A paused leader sent its claimed requests after its successor had reported them as unknown. | A [lease](leader-lease.md) is checked before each write. |
| A backup lacks the claims that its source cluster logged later. | The operator chooses a policy ([restore-pause.md](restore-pause.md)). |

## Claims ahead of their slots

A claim occupied one of the `max_concurrency` slots for its whole log round. The leader now has further claims for the attempts that
end within such a round, by moving averages of both durations, and at most `max_concurrency` of them. A slow service gets none,
so a change of leader or a drain loses no more than before. For a fast one, up to twice as many requests get an unknown outcome.

One group, 6,000/s for 3 s, `--feed-no-deduplication --fetch-concurrency 64`, three alternating runs on a shared machine:

| | p50, ms | p99, ms | Steal time, s |
|---|---|---|---|
| Before | 149, 33, 30 | 373, 96, 76 | 6.9, 2.4, 0.5 |
| After | 30, 28, 25 | 49, 51, 71 | 4.7, 2.2, 0.3 |

The claim's log round itself remains. A claim in the entry of its step would save it, but would precede the request's attestation.
