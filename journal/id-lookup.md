# ID look-up on every replica, or on the leader only

`history-outside-snapshots.md` has the design. This is the measurement.

Commit 540b8df made each follower repeat the leader's look-ups, and c54a528 removed that. It is a lower bound for the real alternative, because `Apply` did not
wait for the answers. One group, 15,000 contracts/s for 4 s, three alternating runs:

| Look-up | CPU per contract, µs | p99, ms |
|---|---|---|
| Leader only | 379, 377, 390 | 85, 76, 90 |
| Every replica | 391, 400, 384 | 78, 113, 73 |

The medians differ by 11 µs, which is inside the noise, and the history was small. With 50 million outcomes the leader's share of the store costs 5 µs per contract more than
a follower's (`history-layout.md`), so four more replicas would add about 20 µs. I had expected this to be the largest row of the cost, as the starting design did; the
hash index made it small. The reason to keep the leader-only design is therefore not CPU, but that a replica can apply entries before it has the history.
