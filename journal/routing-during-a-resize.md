# Routing and outcome streams during a resize

**Problem.** Routers, the transport, the registry and every consumer of outcomes took the number of groups from the topology file.

| Question | Chosen | Rejected by argument |
|---|---|---|
| Identity of a cluster | The initial number of groups stays in handshakes and headers. Later groups have `added = true`. | The present number differs between nodes during each change. |
| A stale router | A redirect names an epoch. The router fetches the map from that leader once, and keeps it as the leader. | Plain `unavailable` makes the router leave a healthy leader and pauses all writes of that class. A map in each refusal costs 8 KiB. |
| Writes to a frozen shard | A queue of their own in the same batcher, routed at each attempt | In the ordinary queue they block its head. Moving them between batchers needs two locks. |
| New streams | Each batch names the number of groups. A caller that does not declare that it follows them gets an error. | An earlier client would miss outcomes silently. |
| A removed group | It serves its stream up to a final batch, whose cursor any router answers, until the operator retires it. | Adoption of its chain by another group, as designed, needs a second history per replica. The cost of the choice is one more step for the operator. |

## The registry stays outside the logs

The design puts members and revocations into the log of group 0, with a cache on each node. A cache alone cannot keep both of these promises: a paused node
refuses a revoked token, and nodes serve while group 0 is down. That needs a copy in every group's log and the present lease. Tokens would then depend on
a serving leader, which a sealed or damaged cluster lacks when its operator needs them. That variant was not built.
Only the initial groups form the registry's quorums, because five new nodes would agree on an empty registry.

Two defects that the log was meant to fix occur before a node has one. A new machine now counts only peers that know a term as confirmations of its address.
The client port refuses a retired certificate after the handshake, and attaches the entry that retires it.
