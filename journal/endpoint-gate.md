# One gate per endpoint

## Problem

Each fetch had only its own backoff, and each group its own 2,048 connections. In earlier probes, a feed outage of 10 s at 8,000 contracts/s caused 260,000 failed requests,
twelve groups opened more than 20,000 connections, and 300 payouts against a limit of 10/s got 2,400 refusals.

## Decision

One pure component decides whether an attempt may start. Its window is the breaker: zero is open, a success adds one, and a 429 subtracts one.

| Question | Options | Choice |
|---|---|---|
| Limits of the whole cluster | A group that lends capacity would use an idle group's share, but needs messages and is a point of failure. | Fixed shares, because transaction IDs are hashed. |
| The rate | With a token bucket per group, twelve groups can send twelve requests at once against a limit of ten. | Groups own alternating slots of the wall clock. A slot may be used 50 ms late, which costs 5% of the rate. |
| Where it applies | Slots alone were the first version. With a limit of 20/s and a token service that took 1.5 s, the waiting attempts then left together: 45 in 0.9 s. | The check before each write also counts the group's writes of the last second. |
| Which failures count | With all, a few fetches that always fail would keep the breaker open. | The first of each fetch. Every other probe is the newest untried fetch. |
| `Retry-After` | A pause of the whole endpoint would let one account's hour stop all others. | It binds its fetch, and delays the probes of an open breaker by at most 5 s. |
| Cancellation | The leader could tell `Apply` that the breaker is open. | No new state. A request with effects is unclaimed, and a read-only one gets the update of a first failure. |

The threshold of 20 and the probe intervals are those of the study; no others were tried.

## Result

`freight bench --case NAME --rate 8000 --suspended 100000`, one run each on a shared machine with a load average near 100. Both passed the check.

| Case | Requests during the outage, of the arrival rate | Backlog of 79,000 drained in |
|---|---|---|
| `feed-outage` | 0.2% | 4.8 s |
| `feed-429` | 0.4% | 6.7 s |
