# A claim for every attempt with effects, and an operator for lost replies

## Problem

`Apply` treated a request to an idempotent endpoint as sent from the moment it was issued, and learned of a failed attempt only in some
cases. It could therefore neither wait for a payment in flight nor tell an unsent one from a processed one. A lost reply reached the
program as `ErrOutcomeUnknown`, which most programs return, so a failover refunded escrows whose payments had left.

## Decision

Each attempt with effects lies between a claim and a reply or an update. "In flight" and "may have been processed" are then two bits of
replicated state, and the leader's private history of a job (unlogged attempts, conditional releases, unconfirmed refusals) is gone.
An idempotent request costs one more log round, and two commands per retry. A successful read-only request costs no command more.

| Question | Options | Choice |
|---|---|---|
| How a cancellation learns that a fetch is blocked | The initial design had the leader log it for each pending cancellation. | An unclaimed request with effects is blocked by definition, and the leader always logs the first failure of a read-only one. The leader knows nothing of cancellations, for one small command per failing fetch. |
| A 2xx reply of the wrong type | Check only that it is JSON. That was the first version; `{"price":"7"}` still aborted a paid transaction. | A worker decodes it before it is logged, only if an unusable reply would be held. The same task checks an operator's reply. It first lacked the rule for `null`, which a model's test on real processes found. |
| Several reply types under one endpoint name | Accept a reply that any type decodes. That was the first version; beside `struct{}` it accepted everything, and a paid transaction aborted. A type ID in the operation would be stale after a migration. | Unless every type accepts the reply, the worker replays the transaction to find the type of that fetch. |
| A repeated `tx resolve` | Refuse it. The client repeats calls after a change of leader, so a success could be reported as a refusal, and `send` could send twice. | An equal answer succeeds while the transaction is open, and `send` carries an ID of the call. |
| An operator's reply in an audit | Accept it. Anyone could then replace a signed price in a file by an "operator's". | It verifies with the trusted hash, or if the endpoint is declared unsigned. |

## Handover

A leader used to stop claiming and wait for its attempts before it handed over. Overlapping slow requests prevented that for good, and a
deposed leader lost its replies. Now a node keeps the results of its attempts beyond its term, and the next leader asks for them. Asking,
unlike the initial design's unsolicited report, needs no acknowledgments and works across several changes of leader. A restarted node answers at
once that it knows nothing. A silent one is given the endpoint's timeout, or 0.5 s if a retry can replace the attempt.

A process that stops still pauses its claims and waits. It has to stay for its attempts anyway, and if a whole group stops, no successor exists.
