# A graceful stop lost the replies to payments

Found by independent checks of fetches and of suspected defects, by models, on real processes.

| Trigger | Effect | Cause |
|---|---|---|
| SIGTERM to all nodes | 20 of 20 processed requests gave `outcome_unknown` | The followers exited at once, so the leader could not log the replies. |
| SIGTERM to the leader just after a saturated endpoint slowed down | It sent requests 7 s later and abandoned them | It had claimed more requests than it had slots. |
| A crash at that moment | Requests that were never sent gave `outcome_unknown` | The same |

The drain also ended after 12 s, whatever the endpoint's `timeout`.

## Fix

- A request is claimed only for a free slot. Releasing the surplus claims at SIGTERM would not have covered the crash, so the
  optimization is removed.
- A stopping follower says so in its status and stays until the leader releases it. The leader does so at once if a majority
  remains. Otherwise it first pauses its claims and logs their replies. This also covers followers that are stopped before their
  leader. The pause ends if the majority returns.
- A stopping node avoids leadership, and claims nothing if it is elected all the same.
- The limit of the drain follows the longest `timeout` of an endpoint that is not idempotent.

## Cost

Each slot of a saturated endpoint that is not idempotent is empty for one log round per request; this was not measured. A follower
stops up to one status interval (200 ms) later. With a `timeout` above 10 s, a stop can take that much longer. A crash between the
commit of a claim and the write still gives an unknown outcome, since the next leader cannot tell it from a crash after the write.

Tests: `TestShutdownOfAMajorityLosesNoReply`, and `TestRequestIsClaimedOnlyForAFreeSlot`, which replaces the test of the optimization.
