# Work that bypassed admission stopped a group

Found by independent checks of overload and of the clients, by a model. The fourth row comes from the project's documents. Each test but the last failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After another group's return, proofs were refused and a local contract missed its deadline. | All incoming chunks were proposed at once, which exceeded twice `max_backlog`. | `chunk_pacer.go` proposes them up to 1.5 times `max_backlog` busy transactions, or a quarter of it behind a long queue. | `TestReturningGroupDelaysNoLocalContract` |
| A fan-out of child starts refused all writes. | All children entered admission at once. | At most 512 are in admission; the others wait as sequence numbers. | `TestChildStartsLeaveCapacityForMessages` |
| Conflicting starts of one ID overloaded the group. | Each needed an audit entry, one after another. | The successors share the first audit. That alone still failed the test, because they were compared in sequence; now they do not take the ID. | `TestConflictingStartsShareOneAudit` |
| An unreachable group made a healthy one refuse every start and publication. | The limit at eight times `max_outbox_bytes` applied to all. | It applies to the publications to which that group subscribes. The memory limit bounds the rest. | `TestFullOutboxAffectsNoLocalWork` |
| A mass deadline delayed an unrelated deadline by seconds. | Timers fired strictly in order. | From format version 4, deadlines of the last 400 ms get a quarter of the budget. | `TestBurstOfDeadlinesDelaysNoLaterDeadline` |
| Abandoned look-ups delayed all later ones. | The replica finished each, while the server had already freed its permit. | At most 65,536 IDs are in the replica, until it answers. Others wait with their caller's context. | `TestAbandonedLookupsDoNotAccumulate` |

**Cost.** Each chunk is scanned to count its messages. Queued chunks and children count towards `max_backlog`, so all starts are refused while a long queue drains
(`TestKnownIssueReturningGroupRefusesLocalStarts`). Without that, sustained load would grow the queue without bound.

**Failed attempt.** Removing that limit passes the test, but starves the queue. In its schedule, with 250 further starts of four steps per second, 360 of the 1,000 waiting transactions
had ended after 16 s, against all with the limit. Starts fill the group up to `max_backlog`, while a long queue is served only below a quarter of it.

**Limits.** The aborts of a mass deadline itself are still reported at the rate of the budget. An explicit deadline keeps its meaning, so a contract
still needs the time for its remaining steps.
