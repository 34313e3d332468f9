# More requests in flight than `max_concurrency`

Found by two independent tests, by models. A service saw 18 requests with a limit of 12 during a growth, and 8 with a limit of 4 after a pause of the leader.

## Causes

- A group got its share with its first shard, while the earlier groups still had their larger shares in flight.
- A new leader counted only its own attempts. Behind a backlog, it also learned of the inherited claims late.

## Fix

- Shares follow the groups of the shard map, so they shrink when groups are added. Each leader logs when it is within its new shares, and no shard moves before.
  Making the new group wait for the endpoint's timeout was rejected, because it would delay requests far below the limit.
- An inherited claim occupies a slot until its claimant reports the result, or for the endpoint's timeout. An index of claims puts all of them into the leader's first slice.

Requests to a `read_only` endpoint have no claim, so a new leader still cannot count those of its predecessor.

## Tests

`TestGrowthKeepsMaxConcurrency` and `TestNewLeaderCountsInheritedRequestsTowardsMaxConcurrency` (real processes), `TestFirstSliceOfALongBacklogHasEveryClaim`.

## Cost

A growth begins up to one tick later, and at a saturated endpoint up to one timeout. After the crash of a leader, a saturated idempotent endpoint gets no request from
that group until the timeout has passed. A group without shards keeps its share until it is removed.
