# One failed link between two leaders stopped all commits across their groups

Found by an independent check of clients' histories, by a model.

**Symptom.** With only the link between two leaders cut, no transaction with keys in both groups committed for 45 s, and the status was `healthy`.

**Cause.** Frames between groups used only the direct connection.

**Attempt** (commit `56ce737d`, undone). `peers.Router` selects a route for each node of another group. A stream or a read without an answer starts pings to that group's leader,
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
The test had one queue for all connections. A next attempt should leave a route only if it delivers no bytes at all.

**Test.** `TestKnownIssueFailedLinkBetweenLeadersStopsCommitsAcrossGroups`.
