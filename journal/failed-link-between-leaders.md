# One failed link between two leaders stopped all commits across their groups

Found by an independent check of clients' histories, by a model.

**Symptom.** With only the link between two leaders cut, no transaction with keys in both groups committed for 45 s, and the status was `healthy`.

**Cause.** Frames between groups used only the direct connection.

**First attempt** (commit `56ce737d`, undone). `peers.Router` selects a route for each node of another group. A stream or a read without an answer starts pings to that group's leader,
every 200 ms. After one unanswered ping, the next also travels through each of the eight other nodes of both groups, and the first relay that returns
the echo carries the frames. A node that gets a relayed frame tests its own route back. The first direct echo ends the relaying. The relay
does not read the frame, and the receiver handles it like a direct one, so neither the log nor the protocols change.

On real processes, the longest time without a commit across the groups was then 1.3 s, in one run.

**Rejected.** A handover makes a healthy group pay for a fault that may be the other's, and can repeat without end. Answering on the route of the last
received frame fails when a link is cut in one direction only. Neither was built.

**Cost.** One more hop while the link is down, and up to nine small pings per 200 ms to a leader that does not answer. Nodes of the previous release ignore the
packets, so both leaders and one further node need this release. No alarm names the failed link.

**Why it was undone.** An independent check, by a model, gave all connections between two groups one shared link of 20 Mbit/s at half load. After a stall of 3 s,
nothing committed across the groups for the remaining 55 s, in three of three runs. The parent commit recovered in about 7 s. A ping waits behind the chunks of the
present route, and one on an idle connection returns at once, so a route that was merely busy was replaced. Each change then repeated the window of 4 MiB.
The test had one queue for all connections.

**Fix.** The relays returned with another rule. Each echo states how many bytes the destination has received from the sender, and a route is replaced only
if that count stays constant for 2 s during which a relay answers. A stall of all links, or a group that is down, returns no echo and changes nothing.

- The transport counts the bytes of incomplete messages too, because one frame of 1 MiB takes 4 s at 2 Mbit/s. For the same reason, relayed frames travel in fragments of 16 KiB.
- The count is the destination's. The sender's own transport keeps receiving while only its outgoing direction is dead.
- A node that sends only acknowledgments never has a timeout, so a relayed ping asks it to test its own route. That test asks for none in return: with a round
  trip above 200 ms, the two nodes would restart each other's tests without end.
- A destination that returns to the previous release ignores all packets. The first version left the relay once direct bytes arrived, but an idle destination sends none.
  After 5 s without an echo, the sender now probes it directly.

Real processes behind a proxy, two groups on three busy cores, one run each. The figures are the longest time without a commit across the groups. A limited link is shared by
all connections between the groups, and carries map values at 50 to 60% of its rate. "Before" also lacks [the gap reports](duplicates-on-slow-links.md).

| Fault | Before | After |
|---|---|---|
| The link between the leaders is dead | until the end of the run | 3.8 s |
| Only one direction is dead, either one | not run | 3.4 s |
| Dead, and 300 ms of latency in each direction | not run | 5.8 s |
| Dead, at 2 Mbit/s | not run | 3.4 s, 6.3 MB sent for 6.0 MB of values |
| Dead for 5 s, at 20 Mbit/s | not run | 3.4 s, 49.6 MB for 48.0 |
| All links stall for 3 s, at 20 Mbit/s | 3.3 s, 55.9 MB for 48.0 | 3.6 s, 48.2 MB for 48.0 |
| All links stall for 3 s, at 2 Mbit/s | 4.1 s, 135 of 400 commits | 3.1 s, 398 of 400 commits |

**Cost of the fix.** That of the first attempt, and a dead link stops commits for about 4 s instead of 1.3 s. A link that delivers a few bytes every 2 s is never replaced.
A client's request that a node forwards to another group's leader uses no relay.

**Tests.** `TestGroupsCommitDespiteAFailedLinkBetweenTheirLeaders`, `TestPartitionOfDistantGroupsChangesNoRoute`, `TestRelayingEndsIfTheDestinationIgnoresPackets`,
and `TestBusyRouteIsNotReplaced`, which has one queue per connection and fails if the router ignores the counts.
